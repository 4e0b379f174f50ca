# Bug 1248: a phone of 0.6.0 reports a rejected text as `outcome_12`

**Found by** a model that tested upgrades from outside. The fix of 871 caused it.

**How it shows.** After `finalise`, an application rejects a text from a phone of 0.6.0. The phone stores `outcome_12`.

**Cause.** The new outcome goes to a phone that does not know it.

**Not fixed, and nothing was tried.** The reference explains the name. It has no test.
