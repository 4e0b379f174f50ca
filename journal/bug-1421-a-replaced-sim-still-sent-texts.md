# Bug 1421: a SIM whose keys were replaced still sent texts

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A phone was off while its subscriber's keys were replaced. It then failed authentication, and was given a text. During its plane's next cut it handed that in sealed. The home delivered it from the subscriber's number, and billed it.

**Cause.** A sealed part opens under the key of the subscriber's last session, whatever has become of the SIM.

**Fix.** A replacement notes that session, and the home drops what is sealed under it. Such a text is only carried, and never said to be saved.

**Cost.** An account of texts for each subscriber whose keys are replaced. Level 5: no home knows of a replacement from before `finalise`.

**Test.** `TestAReplacedSIMSealsNoMoreTexts`. Without the fix it printed `has ["from the old SIM"]`.

**Runs.** Its case was right three times on real processes, and so was its control.

The old SIM could still text at a cut-off core: [bug 1564](bug-1564-a-replaced-sim-texts-in-a-cut.md).
