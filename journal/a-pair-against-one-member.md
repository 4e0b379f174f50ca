# A pair against one member

[4030](bug-4030-an-empty-member-outranked-a-stalled-one.md) showed that a mirror could make an edge worse. The older test of chaos allowed records to be given up, and so could not see that.

`TestAPairKeepsWhatOneMemberKeeps` plays each schedule against both. A schedule has two bursts of up to six overlapping faults, which last from 50 ms to 12 s: pauses, kills, stops, yields, reboots, cuts, splits, deafness, lost carriers and loss of up to 90% at either member, and pauses, cuts, restarts and reboots of one to three witnesses. The single member has each fault of whichever member has the edge, or has claimed it. The pair must keep its records if that one does, must never fork or lose a turn that has left, and must pair again after each burst.

CI plays 300. This plays more, at about 15 a second on each processor:

    go test ./internal/edge/pair -run KeepsWhatOne -schedules 20000 -v

Its first 3,000 found [4133](bug-4133-a-paused-member-took-its-loop-for-hung.md) and [4134](bug-4134-a-pairing-that-never-arrived.md). With those fixed, 20,000 pass:

| | schedules |
|---|--:|
| One member kept its session | 12,249 |
| Of those, the pair lost it to [its limit](bug-4132-witnesses-forgot-at-a-restart.md): the standby and most witnesses all rebooted | 294 |
| Only the pair kept it | 4,220 |

So the rule is not met in full. The test excuses that one class, and counts it.

**What it does not show.** Its edge is a toy with records and no UEs. No burst lasts beyond the 15 s after which an empty member begins.
