# Bug 242: a request from before the backup ran again after the restore

**Found by** a model testing the operator's tools.

**How it showed.** A keyed unbar and a later bar were in a backup. After the restore the unbar was repeated with its key and age, and lifted the bar.

**Cause.** A restored shard has no answers, and had forgotten none, so every request looked new.

**Fix.** A change of subscribers whose stated age reaches back past the end of its home's restore gets 503. The home logs that time, by the wall clock. A repeat with no age cannot be told from a new request, but a restore that takes over 10 minutes outlasts it.

**A first try** took the time from the federation's generation. That is cut to the second, and the case backs up and begins its restore within one.

**Cost.** None.

**Test.** `TestARequestFromBeforeTheRestoreIsInDoubt`.
