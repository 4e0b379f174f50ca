# Bug 297: one repair with new keys refuses every later return

**Found by** a model testing the operator's tools, once.

**How it showed.** A site was repaired with new keys, and returned. After a second, ordinary repair, `repair --return` said that the keys "do not open the disk that it left behind", though they did.

**Cause.** The mark `rekeyed` of [bug 252](bug-252-keys-after-a-repair.md) says that some disk of the node is locked, and not which. Nothing removes it.

**Fix.** The mark now speaks of one disk: the one that a repair left behind. It is made only while the node is away, and goes when it returns, which takes the operator's word that this disk has gone.
Keys that were lost at home left the mark for good too, and no longer make one.

**Cost.** A `--return --empty-disk` that is killed may have removed the mark, and its second run then does not ask for the flag. If the old disk is still there, the node says that it cannot open it.

**Test.** `TestNewKeysRefuseOnlyTheReturnToADiskThatTheyDoNotOpen`.
