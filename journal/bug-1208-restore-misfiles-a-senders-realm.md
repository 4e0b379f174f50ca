# Bug 1208: a restore gave waiting texts the wrong realm, and their reports were lost

**Found by** a model that tested the operator's tools under load, from outside.

**How it showed.** A sender's text waited through a restore, and the sender then changed homes. The text was delivered, and its report never came: 62 in one run.

**Cause.** A restore asked each realm's home whether it had the sender. A home of two realms said yes for both, and the last answer won.

**Fix.** The question names the realm.

**Runs.** Its case was right three times on real processes, and so was its control.

**Cost.** None.

**Test.** `TestAHomeOfTwoRealmsFindsASubscriberOnlyInItsOwn`.
