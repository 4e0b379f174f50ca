# Bug 951: a text from a forgotten run was delivered and billed twice

**Found by** a model that tested the core from outside.

**How it showed.** A cut-off plane saved a text, and the phone's next core delivered it. The phone then lost its power 16 times. When the plane came back, the text came again.

**Cause.** A home kept a sender's last 16 runs, whether or not a core could still have parts of an older one.

**Fix.** A run notes the session of its last part, and stays while the home has that session. That lasts until a week after every core has emptied its counts stream. Keeping more runs for everybody would have cost that memory for ever, for each sensor that registers anew to send one text.

**What is left.** The home still forgets a run beyond 1,024 later ones: `TestARunIsRememberedBehindAnyNumberOfOthers`.

No home with bounded memory can close that. A cut-off core may hold a part of any of a sender's runs. Whether it must be delivered depends on whether another core has passed the same run on, and runs have random names. So the home needs the set of names, and a sender can add to that for as long as the cut lasts.

| past the bound | what goes wrong instead |
|---|---|
| Keep every run | One phone can grow its account until no backup's page or parcel holds it. |
| Drop every unknown run of an epoch that had a forgotten one | A text that no other core had is lost, with no report. |
| Report it as `overtaken` | That is false if it was delivered, and loses it if not. |
| **Deliver it** | It may come twice. Kept, since nothing is lost. |

**Cost.** Up to 64 bytes for each run of about the last week, where a sender had 16 at most. Level 5.

**Test.** `TestARunIsRememberedWhileACoreMayHaveItsParts`.

**Not tried.** A second reader proposed refusing a sender's texts while it has 1,024 such runs. The core that acknowledges would have to hear that from the home, and a cut-off one cannot. Forgetting first the runs whose cores have all reckoned would leave only a sender with 1,024 runs at cut-off cores.
