# Bug 929: phones that had spoken at another core passed the budget

**Found by** a model that tested calls from outside. Twelve phones talked, fell silent, moved to a full shard, and talked again. It carried 16 calls on 4 places.

**Cause.** A phone marks its call as established for a minute after its last packet, wherever that went. The shard believed the mark from a second after the handover.

**Fix.** A replica that has had the phone's first leg ever since the phone came knows whether it gave a place. If it did not, the call is new.

| option | verdict |
|---|---|
| The phone drops the mark when it moves | Released phones do not. |
| Tell the siblings of every place | A lost word would drop an established call at a failover, and a storm would send two more frames for each call. |
| Doubt a call only where the replica would have seen it | Chosen. It sends nothing. |

**What is left.** A phone that changes replicas between its move and its next word is still believed, as is any at a replica that has restarted. That errs towards keeping a call.

**Test.** `TestOnlyACallThatPausedAtThisShardIsSureOfItsPlace`.
