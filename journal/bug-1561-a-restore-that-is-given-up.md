# Bug 1561: a restore that is given up strands native phones

**Found by** a model that tested the fix of [bug 1448](bug-1448-phones-did-not-hear-of-a-restore.md) from outside.

**How it showed.** Restore into a new pool while two phones are on, and go back to the old disks. Give each phone the old federation's bundle, and restart it. 0 of 20 pings passed between them.

**Cause.** A heard file of a later generation outranked the machine's file, however lately that was written.

**Fix.** Across generations, a phone starts with the file that was written last. If an old file is merely copied again, the phone hears of the restore again.

**The rest, fixed later.** With no new bundle and restart, a phone kept the successor's file. We thought that it could not tell a return from a replay of the old file. But it need not go by a file: an attach is authenticated, and the two federations share no pool. So a phone keeps the file that it had before a restore, and takes that up again when it is given one of its addresses. The end of `TestAPhoneHearsOfARestoreByRadio` shows that.

**Test.** Without the fix, `TestAFreshBundleTakesAPhoneBackFromARestore` printed "it does not start with generation 0". The case passed 3 times of 3, and its control once.
