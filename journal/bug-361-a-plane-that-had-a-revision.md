# Bug 361: a plane that had once had a revision was never offered it again

**Found by** a model that wrote spec/revisions.pml, for the fix of bug 318.

**How it showed.** A plane's leader has a new federation file, tells the ground so, and dies before its followers have it. They went by the old file until it came back, or another ground node led.
With real processes, a plane whose nodes had lost the file still lacked it after 40 s.

**Cause.** A ground shard's leader kept each shard's answer for as long as its process ran.

**Fix.** An answer holds for 10 s.

**Not chosen.** A plane's new leader could ask the ground, but planes may not call a ground shard, and that is worth keeping.

**Cost.** Once a federation has had an `apply`, each ground shard's leader makes one small request of every other shard in 10 s.

**Tests.** `TestAPlaneThatNoLongerHasARevisionGetsItAgain`, and `spec/run revisions ASK_AGAIN`.
