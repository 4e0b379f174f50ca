# Bug 1132: `pull` spread a disk's damaged copy of the tokens

**Found by** a model that tried to break recent fixes from outside.

**How it showed.** One bit of a hash flipped on a node's disk. After `pull` and `apply` on that machine, every node refused the token.

**Cause.** The fix of bug 879 had only the node check the checksum. Commands read the same file.

**Fix.** Both read it through `access.Remembered`, which checks it.

**What is left.** A copy that 0.6.0 wrote has no checksum until the tokens next change.

**Cost.** None.

**Test.** `TestPullTakesNoDamagedTokensAndEndsATieWithAPlane`.
