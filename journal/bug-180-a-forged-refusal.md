# Bug 180: one forged refusal ended a session

**Found by** a model reviewing the guards.

**How it showed.** A phone in a fade was sent "the session has ended" by somebody with no key. It gave up its session and its address.

**Cause.** The refusal was in the clear, because a home that has forgotten a session has no key in common with its phone.

**Fix.** The home still has the home network's key, and the phone its public half. A phone that is told of the end goes on asking, and adds a public key that it derives from the session's.
The home answers with a tag under the secret that those two keys agree, as in a SUCI. Only that ends the session. Nobody can fetch the tag early: the phone's key is secret until it has had a session, and an ended session never returns.
Only the session's own home gives it, or any home if that one does not exist.

| other way | why not |
|---|---|
| Keep a key for each ended session | It is lost in a restore, which is when most sessions end. |
| A signature | Every federation file would need a new public key. |
| Attach afresh, and keep the old session until that succeeds | The attach is what ends the old one. |

**Cost.** One more round trip before a phone whose session has ended attaches again, and a scalar multiplication at the home, which waits in the SUCIs' fair queue.

**Test.** `TestNobodyWithoutAKeyEndsASession`.

## A forged request to resume

**Cause.** A core that holds a call's grant sends for its voice as soon as the phone asks to resume, which saves a radio round trip. Only the home could check that request. A forged answer to a challenge did the same.

**Fix.** The request of a call bears a short tag under each of the next six epochs' keys, and a number that rises. The core checks the one for its grant, and takes each number once.

| other way | why not |
|---|---|
| Wait for the phone's first sealed record | With a 25 ms radio and a 100 ms retune, 265 ms of silence become 315. |
| A key for the whole session, in every grant | It changes what logs and snapshots store. |
| Take each *attempt* once | Tried. The anchor ignores the request while it copies to the owner's own target, so the repeats are needed. |

**Cost.** About 30 bytes and twelve hashes for each request of a call. A grant that is more than six epochs ahead gets its voice a radio round trip later.

**Test.** `TestAForgedRequestToResumeHasNoVoiceCopied`.
