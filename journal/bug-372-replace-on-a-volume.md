# Bug 372: `replace` failed on a mount point, and left a linked volume

**Found by** a model that fixed bugs, trying a lead from reading the code.

**How it showed.** With a volume mounted at `data/NAME`, `baton replace` stopped the node, exited 2 with "device or resource busy", and left it down.
With a link there, it exited 0, and the node ran on the disk of the federation's directory from then on.

**Cause.** It set the disk aside by renaming `data/NAME`. A mount point cannot be renamed, and of a link only the link moves.

**Fix.** In those two cases the files move to a directory within the volume. That directory and `lost+found` do not count as a node's data, so a new volume is also seen to be empty.

**Cost.** The move takes several renames. A node refuses a disk that has lost its log or its snapshot alone, and `replace` can be run again. The old data takes room on the volume until it is deleted.

**Test.** `TestADiskThatIsAVolumeIsSetAsideWithinIt`.
