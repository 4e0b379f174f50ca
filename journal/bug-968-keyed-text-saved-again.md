# Bug 968: a keyed text was saved again after a restore

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** The repeat of a request that the backup included got 200, and a second copy.

**Cause.** Only batches and plans asked whether a request was first sent before the restore.

**Fix.** Every change of texts and applications does, and answers 503 if so.

**Cost.** One more read for each such request, in a federation that was restored.

**Test.** `TestATextThatWasFirstSentBeforeARestoreIsNotSavedAgain`.
