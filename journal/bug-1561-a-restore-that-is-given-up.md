# Bug 1561: a restore that is given up strands native phones (open in part)

**Found by** a model that tested the fix of [bug 1448](bug-1448-phones-did-not-hear-of-a-restore.md) from outside.

**How it showed.** Restore into a new pool while two phones are on, and go back to the old disks. Give each phone the old federation's bundle, and restart it. 0 of 20 pings passed between them.

**Cause.** A heard file of a later generation outranked the machine's file, however lately that was written.

**Fix.** Across generations, a phone starts with the file that was written last. If an old file is merely copied again, the phone hears of the restore again.

**Left.** With no new bundle and restart, a phone keeps the successor's file. By radio it cannot tell a return from a replay of the old file. `TestAPhoneGoesBackFromARestoreWithNoNewBundle` is expected to fail.

**Test.** Without the fix, `TestAFreshBundleTakesAPhoneBackFromARestore` printed "it does not start with generation 0". The case passed 3 times of 3, and its control once.
