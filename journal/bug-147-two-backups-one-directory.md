# Bug 147: two backups in one directory spoiled each other

**Found by.** A model that tried other products' public bug reports on Baton.

**How it showed.** Two started together, both exited 0, and 34 of 150 such directories did not open.

**Cause.** Each saw the directory empty before the other had written to it.

**Fix.** A backup first creates `.unfinished`, exclusively, and only then looks whether the directory has anything else. It removes that after the manifest.

**Tried or weighed, and left.** A lock on the directory leaves no file, but does not reach another machine on a network volume.

**Test.** `TestOneDirectoryTakesOneBackup`, in internal/operator/backup.
