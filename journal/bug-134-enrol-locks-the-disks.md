# Bug 134: new credentials locked every disk

**Found by** a model testing the operator's tools.

**How it showed.** With no fault. `nodes/` had been handed to the machines, as the manual says. `baton enrol` then wrote credentials for every node, and once they were copied out, 6 of 6 disks never opened again. `renew` did the same to one node, and every `apply` left such credentials lying ready.

**Cause.** `Enrol` took a missing directory for a new node, and drew a new storage key. The old one existed only in the directory that the copy overwrote. A copy from before another desk's renewal did the same harm: it was renewed, without the key in force.

**Fix.** `Enrol` is given the step from the file in force to the next (`deploy.Change`). It makes credentials from nothing only for a node that the step adds, a gateway, or one that `--empty-disk` or a repair names. A renewal or a new certificate needs the credentials in force, and `apply` checks that before it changes anything. All other nodes are passed over.

For "the step adds it" to be true, a plane must not be in force before it is enrolled. So running processes no longer adopt a plane from an edit by hand. That deleted `neverRan`, which guessed that a plane was new if it had no credentials here and did not answer.

**Other ways.** Storage keys derived from the authority would make every reissue harmless, but released nodes have random keys, so the refusal would be needed beside it. A register in `secrets/` is stale in the safe's copy, and absent in released federations. A mark in the federation file would have `enrol` rewrite that file. One file for each key survives `cp -r`, and not `rsync --delete`. None was built.

**Cost.** An operator who keeps no `nodes/` copies one back to renew a node or move its API. `enrol` exits 1 there. A plane that is added by hand needs `baton apply`.

**Test.** `TestAMissingDirectoryIsNotANewNode`, `TestAnOldCopyOfCredentialsIsNotRenewed`, and with real processes `TestNoCommandIssuesKeysThatLockADisk`.
