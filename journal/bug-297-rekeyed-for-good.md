# Bug 297: one repair with new keys refuses every later return

**Found by** a model testing the operator's tools, once.

**How it showed.** A site was repaired with new keys, and returned. After a second, ordinary repair, `repair --return` said that the keys "do not open the disk that it left behind", though they did.

**Cause.** The mark `rekeyed` of [bug 252](bug-252-keys-after-a-repair.md) says that some disk of the node is locked, and not which. Nothing removes it.

**It is open,** and no fix has been tried. The mark could go once the node has returned to an empty disk. Until then the refusal errs on the safe side, and names the way on: `--empty-disk`, which costs a refill.

**Test.** None yet.
