# Bug 202: sparse frames between two shards were lost while an anchor was down

**Found by** a model testing owners and bills.

**How it showed.** Phones sent a frame every 450 ms to a phone in another shard of their plane, whose anchor was dead. A third to a half were lost.

**Cause.** A shard forgets where a receiver is after a short silence, and then seeks it for only 60 ms in each second, so that calls to other cores cost little. Frames outside that time
went by the anchors alone. The exception for a dead anchor looked at the sender's, since a plane knows nothing of the receiver's.

**Fix.** Only a search that found nobody is rationed. One that found the receiver may be repeated at once. It costs a sparse sender a copy to each shard of its core.

**Test.** `TestSparseFramesCrossShardsWhileTheirReceiversAnchorIsDown`.
