# Bug 242: a request from before the backup ran again after the restore

**Found by** a model testing the operator's tools.

**How it showed.** A keyed unbar and a later bar were in a backup. After the restore the unbar was repeated with its key and age, and lifted the bar.

**Cause.** A restored shard has no answers, and had forgotten none, so every request looked new.

**Fix.** A change of subscribers whose stated age reaches back past the making of a restored federation gets 503. The time is the federation's generation, by the wall clock. A repeat with no age cannot be told from a new request, but a restore that takes over 10 minutes outlasts it.

**Cost.** None.

**Test.** `TestARequestFromBeforeTheRestoreIsInDoubt`.
