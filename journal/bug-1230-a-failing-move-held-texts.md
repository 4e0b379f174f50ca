# Bug 1230: a failing idle move held texts back until they expired

**Found by** a model that tested the edges from outside.

**How it showed.** Announce a move whose target's edge is down, and send each of twenty idle UEs a code that is valid for 15 s. Six or seven expired.

**Cause.** Bug 901's fix let a packet page a UE that is only offered to another edge. A text still waited for the 500 ms between two tries.

**Fix.** Texts go by the same rule as packets.

**Test.** `TestATextPagesAUEWhoseIdleMoveKeepsFailing`.
