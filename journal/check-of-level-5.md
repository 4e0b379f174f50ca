# What was run against level 5

Each bug's entry has its own runs. Models that wrote none of the code tested from outside, with the programs as separate processes.

## Before the fixes

| part | what ran | found |
|---|---|---|
| The core | Six recorded runs, with 215 faults, 2,868 moves, 25,232 requests and 1.2 million packets. The faults included hung, full and damaged disks. 73 promises were judged. | 950 to 954. Twelve silences in two runs on full processors were not traced. |
| Clients and connectors | Five runs with 60 UEs and 37 faults; two with SMPP and PostgreSQL, and 64 faults | 965 to 979. Two UEs missed downlink just after an edge's restart, and one stuck in a handover; not traced. |
| The operator's tools | 102 applies and 34 restores, under faults | 980 to 991 |

## Against the fixes

| fixes of | caused | were only partial |
|---|---|---|
| Edges and emergencies | 1103 | 1100, 1101, 1102, 1104 |
| Credit and texts | 998, 1115, 1116, 1119, 1120, 1122 | 1117, 1118 |
| The operator's tools and admission | 1130, 1131, 1133, 1134, 1135 | 1132 |

All are fixed but 1102 and 1116. [A second reading](review-of-level-5.md) added 1145 to 1147, which are open.
Those testers aimed at under half of the fixes, and nobody has tried to break the fixes of their finds.

141 cases of faults that 0.6.0 had fixed were played again, and were right. One more, of fault 101, could not be set up on busy processors. The others were not played.
The upgrade from 0.6.0 under calls passed 20 times of 20, with a longest loss of 100 ms, before most fixes.

## What the fixes cost

`baton lab run scenarios/one-storm.yaml`, three runs each in turn, on 32 idle AMD EPYC processors, before the fixes of 1100 and later:

| | 0.6.0 | level 5 |
|---|---|---|
| Calls dropped, of 2,500 | 0 | 0 |
| Longest silence, ms | 29 to 32 | 30 to 32 |
| Processor time, s | 91 to 96 | 92 to 98 |

## Failures that are not traced

- The case of bug 925 failed one run of five on shared processors: all 12 calls were silent for over a second.
- One deal of `TestTextingUESeeds` billed 9,200 bytes on a balance of 8,000, at seed 280: since traced, as [bug 1260](bug-1260-open-uplink-spent-again.md). Another delivered a text twice at seed 10, probably by the first fix of 873.
- An emergency call was silent for 350 ms when its anchor's only replica was killed, on busy processors.
- Idle UEs that were barred during a cut of N2 had not been told 25 s after it.
- [Four tests of thin links](bug-1043-thin-links-still-overflow.md) fail on some other deals of their seeds, and so can `TestLoadedSeeds` and `TestTroubleMakesNoWork`.
- [The audit's `edges` and `edge_cores`](bug-947-what-the-audit-still-fails.md).

## Not run

20,000 seeds; most of the audit's schedules; UERANSIM and PacketRusher; the scenarios of overload, `single-faults` and the peak; and debts and holds that 0.6.0 stored, with real processes.
