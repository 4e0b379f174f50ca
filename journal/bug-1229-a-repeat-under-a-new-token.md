# Bug 1229: a keyed text with no age was saved again after a restore

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A text was in a backup. Its request came again two seconds after the restore, with its `Idempotency-Key` and no `Idempotency-Age`, and was saved again. With an age it gets 503.

**Cause.** A restored federation has new tokens, and a key is a repeat's only under the same token. So this is a new request, as the API's reference says.

**Tried.** Putting the last ten minutes' answers in the backup ([the patch](paths/keys-of-texts-in-a-backup.patch)) passed its own test, and failed the real case three times of three: a request's name covers its token's hash, so that an application's next holder learns nothing of the last one's.
Refusing every key with no age for ten minutes after a restore would stop all programs that send none, just after an outage.

**State.** Open: `TestAKeyWithNoAgeIsNotTakenForNewJustAfterARestore`. The reference now says that only a request with an age is safe to repeat across a restore.
