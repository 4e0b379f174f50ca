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

**Still open.** A forged request to resume still has a call's voice copied for 1.5 s to a core that holds its grant.

**Test.** `TestNobodyWithoutAKeyEndsASession`.
