# Bug 1443: a restart after `apply --remove` raised a lasting false alarm

**Found by** a model that tested the operator's tools from outside. 0.6.0 has it too.

**How it showed.** A ground core was removed, and a plane's node restarted. `status` exited 1 with "no lease from ground-2.0", and `BatonCutOffFromHome` fired until the next revision. The restart took 2.2 s, not 0.35.

**Cause.** A replica forgets a removed home's lease when it takes a file. At a start it then replayed the old sessions of that home, and wanted the lease again.

**Fix.** No session wants a lease from a shard that has gone. That costs nothing.

**Test.** `TestAReplayedSessionWantsNoLeaseFromARemovedHome`. Its first form passed without the fix, since it removed the only home.
The finder's case was right three times of three, and so was its control.
