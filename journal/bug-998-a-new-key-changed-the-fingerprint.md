# Bug 998: a new key changed every federation's fingerprint

Never released. The fix of bug 875 caused it.

**Found by** `TestTheLastReleaseGoesForwardBackForwardAndIsFinalisedUnderCalls`, in three runs of three.

**How it showed.** The first node to be upgraded from 0.6.0 never heard its siblings, and `baton upgrade` waited for it.

**Cause.** Nodes shake hands under a hash of the federation's identity. That hash took `restore` as Go prints the whole struct, so a new field changed it, even at zero.

**Fix.** The identity names its three fields. It costs nothing.

**Test.** `TestAFileHasTheFingerprintThatTheLastReleaseGaveIt` has the value that 0.6.0 computes, and takes no processes.
