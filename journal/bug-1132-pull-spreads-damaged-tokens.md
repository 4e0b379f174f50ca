# Bug 1132: `pull` spread a disk's damaged copy of the tokens

**Found by** a model that tried to break recent fixes from outside.

**How it showed.** One bit of a hash flipped on a node's disk. After `pull` and `apply` on that machine, every node refused the token.

**Cause.** The fix of bug 879 had only the node check the checksum. Commands read the same file.

**Fix.** Both read it through `access.Remembered`, which checks it.

A copy that 0.6.0 wrote has no checksum. It now yields to the signed list on the same disk, or else to the machine's own file, if that is of the same revision or a later one. Its revocations are kept. A node replaces it as it starts. Only rewriting it would have put a checksum on the damage.

A copy that is later than both is still believed: nothing else has that revision. 0.6.0 keeps the signed list of each that it is offered.

**Cost.** None.

**Tests.** `TestPullTakesNoDamagedTokensAndEndsATieWithAPlane`, `TestACopyWithNoChecksumYieldsToASoundListAndIsReplaced`. The first case was right three times on real processes, and so was its control.
