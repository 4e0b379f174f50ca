# Bug 384: a renewal that was redone from another directory locked a disk later

**Found by** a model that tested the operator's tools, by reading. A model that fixed bugs showed it on real processes.

**How it showed.** `credentials renew` was killed after it had written `nodes/NAME` and before it had published. It was redone from a second directory. Later the first, with the file in force, renewed that node again.
The node then did not start: "a record is damaged" (1 of 1). Without the killed run, the first directory is refused as out of date.

**Cause.** Both directories had issued serial 1, each with a random storage key. A serial is all that tells whether held credentials are those in force ([bug 134](bug-134-enrol-locks-the-disks.md)),
so the first renewed its own, which had never been used. Keys that are made from nothing by `--empty-disk` or a repair keep their serial too, and another directory's older copy then did the same harm.

**Fix.** Every storage key but a node's first is derived from the authority's key, the node, the serial and the occasion: a renewal, or lost keys. So two renewals to one serial agree.
A renewal also keeps the key that another directory would have made from nothing.

| other way | why not |
|---|---|
| Put a fingerprint of the credentials in the federation file | It changes that format, and `enrol` would have to publish. |
| Ask the node which credentials it runs with | A node that is renewed has often been revoked, and is asked nothing. |
| Publish first, and write the credentials afterwards | A kill in between leaves a node shut out with nothing to start on. |
| Derive the first key too | Released nodes have random ones, so the refusals would stay. |

**Cost.** Whoever has `secrets/` and a node's disk can read what it has written since its first renewal. They could already take a backup and open it. Each renewal adds two keys to `node.key`, not one.
Keys that are lost twice at one serial are the same both times: renew a node whose credentials may have been stolen.

**What is left.** The killed run's certificate stays good until the next renewal. Random keys that an earlier release issued in this way are not covered.

**Test.** `TestARenewalOpensWhatAnotherDirectorysCredentialsSealed`. `TestARenewalEndsWhatAKilledOneIssued` expects the further key. The case on real processes starts the node now (1 of 1).
