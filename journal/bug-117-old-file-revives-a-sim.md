# Bug 117: an old file brought back a lost SIM

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** A SIM got new keys, and the vendor's first file was imported again. The lost SIM attached.

**Cause.** Any import could change keys.

**Fix.** Other keys are refused without `--replace-keys`, or `replace_keys` in the API. Scripts that replace SIMs need it. No failed try was recorded.

**Test.** `TestARequestIsAppliedAsWrittenOrRefused`.
