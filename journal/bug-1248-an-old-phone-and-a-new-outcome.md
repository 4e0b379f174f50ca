# Bug 1248: a phone of 0.6.0 reports a rejected text as `outcome_12`

**Found by** a model that tested upgrades from outside. The fix of 871 caused it.

**How it shows.** After `finalise`, an application rejects a text from a phone of 0.6.0. The phone stores `outcome_12`.

**Cause.** The new outcome goes to a phone that does not know it.

**Why no fix is possible.** That program's words are fixed, and none of its eleven says that the receiver refused. `outcome_12` is true, and the reference explains it. `receiver_gone` or `malformed` would be a false reason.

**Test.** `TestAPhoneOfTheLastReleaseHasANameForEveryReport`.
