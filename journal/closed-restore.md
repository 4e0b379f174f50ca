# A backup that always restores, into a closed federation

## The problem

Tried from outside, with real processes:

- A backup taken while subscribers moved between homes exited 0. Its restore met one IMSI twice, gave up, and left 195,000 of 400,000 missing.
- A second `restore`, which the manual called safe, brought back a SIM that had been deleted as stolen. An import before the restore made prepaid subscribers postpaid. Phones that attached during it took 8 of 20 fixed addresses.
- Phones that had stayed on named session ids that the new homes had given to others, and were told "authentication failed" for 30 minutes.

The cause of the first two was one: a restore was ordinary provisioning, with all its checks, of a federation that was open to everybody.

## Reading homes that change

| option | verdict |
|---|---|
| Freeze the operator's writes during a backup | A bar would wait for it, and a killed backup would need a timer to thaw. |
| A snapshot of each shard at one instant | Two shards' instants still differ, and the leader would have to keep a second copy of its table. |
| One pass, and drop the doubles at restore | It restores, but a subscriber that moves from a stretch not yet read to one already read is in neither. |
| Pass again over what was edited | Chosen. Each row has the number of the last operation that edited it. |

That number is in no snapshot, so no stored format depends on it. A replica that started later than the pass cannot tell, and sends every row.

A move is a delete and then a create, so at any instant some subscribers exist nowhere, and no cut is whole. The backup therefore keeps the last living copy of each IMSI, even if it was deleted later, and repeats
its pass for up to 3 s while it knows of a delete, during it or in the 3 s before, with no living copy. The wait can only add subscribers. A balance and its top-up keys always come from one copy, so repeating every payment since the backup began is exact.

## Closed until loaded

| option | verdict |
|---|---|
| A lock file on the operator's machine | It stops neither phones nor other desks. |
| The restore closes the homes when it starts | Whatever came between `up` and `restore` has already happened. |
| The homes start closed, by a line in the federation file | Chosen. Federations that were restored before lack the line, and stay open. |

The restore opens no home until it has loaded all. So one open home proves that the load is complete, and no third state or coordinator is needed. The merge is sequential and has no choice that depends on timing:
with parallel readers, a rerun could have chosen the other copy of an IMSI and left it at two homes.

A reading on paper found three holes before it was built. The plan `default` always exists, so "load what is absent" lost its edits, while "overwrite" let a slow second run undo a later change: a load writes plans only until the first is set.
The count of operations must be the least over a pass's pages, since a deposed leader may answer for one. And a copy that loses must still raise the floors.

The first version let an epoch saturate so that no row could fail a restore. Its next issue would have wrapped to zero, so that row is barred and named.

## Session ids

A random start would collide rarely but give no bound. The homes start above the backup's last serial, by 4,000 for each lost second; a larger rate would use up the 40 bits within the 3.4 years that a backup may be old.
Older backups do not have the serial, and stand for 2^36.

## What it cost

With 4 million subscribers, three runs each, in turn, on an idle 32-core machine:

| | before, s | after, s |
|---|---|---|
| import | 26.7, 25.3, 22.2 | 21.2, 21.5, 22.1 |
| backup | 12.3, 11.8, 11.3 | 12.4, 10.4, 11.4 |
| restore | 13.8, 13.9, 12.5 | 13.5, 12.5, 12.6 |

The machine drifts by as much as these differ. A first version imported in 23.9 to 25.2 s beside 20.4, 21.7 and 27.5: checking a file's numbers for duplicates had added a second table of 4 million.
Neither table is now built while a file is in order. A file that is not still pays for both.

A backup of 400,000 subscribers, taken among top-ups, changes of plan and about 10,000 moves, restored whole in ten runs of ten, and in ten more in which each home's leader was killed during both commands.
Phones that had stayed on, and were sending, had new sessions 2.2 to 3.4 s after the restore. That was on 3 processors, by `go test ./test/operator -run BackupTaken -count 10 -timeout 20m -args -backed-up 400000`.
