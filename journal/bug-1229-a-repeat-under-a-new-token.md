# Bug 1229: a keyed text with no age was saved again after a restore

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A text was in a backup. Its request came again two seconds after the restore, with its `Idempotency-Key` and no `Idempotency-Age`, and was saved again. With an age it gets 503.

**Cause.** A restored federation has new tokens, and a key is a repeat's only under the same token. So this is a new request, as the API's reference says.

**Tried.** Putting the last ten minutes' answers in the backup ([the patch](paths/keys-of-texts-in-a-backup.patch)) passed its own test, and failed the real case three times of three: a request's name covers its token's hash, so that an application's next holder learns nothing of the last one's.

**Fix.** A request with no age may be ten minutes old. So for that long after a restore, `POST /texts` answers one with 503, as 0.6.0's reference says that it does.

**Runs.** Its case was right three times on real processes, and so was its control.

**Cost.** New texts with a key and no age are refused too: [bug 1475](bug-1475-keys-with-no-age-wait-after-a-restore.md).

**Test.** `TestAKeyWithNoAgeIsNotTakenForNewJustAfterARestore`. Without the fix it printed "got 200".
