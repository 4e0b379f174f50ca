# Bug 1640: an earlier holder's mark goes with the histories

**Found by** the model that tested the operator's tools.

**How it showed.** A attaches and is deleted, and B gets the IMSI. `who-had` marks A's session as an earlier holder's. After a restore, or `apply --remove` of that home, the mark is gone, and a history by that address gives B's number.
That was so in two runs of two, each way. A restart keeps the mark.

**Cause.** `lastCreations` takes an IMSI's creation from the histories. Backups lack those, a removal deletes them, and they last seven days. Assignments outlive all three.

**Fix.** From level 6 a subscriber's row has a `session.Holder`: the first epoch that it can be given, and when it was created. Each record of the register has one of its session's epochs. A record is an earlier holder's if its epoch is below the highest first epoch at any home. The row travels in parcels and backups like the other floors.

| option | against it |
|---|---|
| Creations as records of the register | They would expire before the earlier holder's last record, since its parked session ends after the creation. |
| A holder's id, copied into each record | A late emergency comes when the row already has the next id, and perhaps at a home that knows only the deleted one. The home would need the id of a session that it may have forgotten. The bill has its epoch already. |
| Only the creation's time in the row | A cut-off core serves the earlier holder after that time (bug 1366), and two homes' clocks would decide. |
| The session's id | Ids are in order only under one prefix. |

**Found on the way.** A parcel of format 6 raised its taker only to level 5, whose snapshots would then have lacked the new field. `checkReadable` now goes by the fragment's format (1930).

**Cost.** 16 bytes of memory for each row, about 8 in a snapshot, and 1 to 3 for each record. Each answer asks every home once more, and names one that is silent.

**Left.** Records from below level 6 have no epoch, and rows from then no holder. So for an IMSI that was last given out before `finalise`, `api/old_holders.go` still goes by the histories, until its earlier holder's records expire. Where those do not reach back to a record, the answer says that its holder is not known, and a history by its address is refused. A migration at `finalise` was not built: it would copy the histories' creations into rows, and still not help a backup of 0.7.0.

**Tests.** `TestAnEarlierHolderStaysMarkedThroughARemovalAndARestore`, on real processes, and `TestAnEarlierHolderIsMarkedWithNoHistory`.
