# Bug 740: a backup lost or doubled the texts of a subscriber that changed homes

**Found by** a model that [read rehoming against texts](review-of-rehoming-and-texts.md). Each was right alone.

**Cause.** A backup read the homes' texts once, in the file's order. A mailbox that went from a home not yet read to one that had been was in no page. One that went the other way was in two, and a restore appended both, so its numbers no longer rose.
A sender's count was lost in the same way, so its phone's repeats could be billed again.

| option | verdict |
|---|---|
| Refuse backups during a round | A killed `baton apply` leaves the round open for any time. |
| Repeat until nothing has moved during a pass | Ten million subscribers take minutes, and each pass may write 256 MiB for each home. |
| Read a mailbox with its subscriber's row, which backups already follow | The stages must be read in the texts' order across all homes, or a text in transit is missed. |
| **Read the takers last, once the givers' parcels have arrived** | Chosen. No shard both gives and takes in a round. Letters keep their numbers, so a restore drops the second copy. |

The order holds only for the round that the backup's file lists. If a home has seen a later one open, the backup fails and says so.

**Tests.** `TestABackupHasAMailboxWheneverThatChangesHomes` tries every moment of departure and arrival. `TestAMailboxThatABackupHasReadAtTwoHomesIsLoadedOnce`. `TestSubscribersChangeHomesInMidCall` counts 1,000 letters through a backup of running processes.
