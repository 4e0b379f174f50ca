# Bug 376: `up` and `replace` failed on a node with a volume of its own

**Found by** a model that tested the operator's tools.

**How it showed.** With a new volume at `data/NAME`, `up --first-start` said that the shard had run there before. And `replace` left the node stopped when it could not move its disk.

**Cause.** The volume's `lost+found` counted as data. `replace` started a node again only if its shard turned out to need it.

**Fix.** [Bug 372](bug-372-replace-on-a-volume.md) has the volumes. `replace` also starts the node again if it cannot set the disk aside.

**Cost.** None.

**Test.** `TestReplaceStartsANodeAgainWhoseDiskItCannotSetAside`, `TestADiskThatIsAVolumeIsSetAsideWithinIt`.
