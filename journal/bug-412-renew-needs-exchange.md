# Bug 412: `credentials renew` fails on a file system without `RENAME_EXCHANGE`

**Found by** a model that ran the command under a filter which answers as NFS and FUSE do.

**Cause.** A node's directory was replaced in one step, by a flag that those lack. Its certificate was kept by a hard link, which some lack too.

**Fix.** Two plain renames on every file system, and a copy. A fallback beside the exchange would have been a second path that few ever run. After a crash between the renames the credentials are in `nodes/NAME.former`, where nodes and commands find them, and the next enrolment puts them back.

**Test.** `TestARenewalThatIsCutShortBetweenItsRenamesLosesNoKey`.
