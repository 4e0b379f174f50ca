# What the gap waits for

**The problem.** In `standard-storm` the gap's median was 22 to 33 ms and its p99.9 54 to 66, on a machine that was three quarters idle. Half of the slowest 1% were calls between two UEs.

**How it was traced.** The edge's rig was given the lab's shape and delays, with 1 ms for N2 and N3 and no turn to wait for. That leaves only the protocol's own waits, and takes seconds:

    go test ./internal/edge -run EachKindOfCall -v -args -gapcalls 40

## What each change gained

Median and worst gap of 40 calls in that rig, in ms. Each row adds one change. The source's feeders are cut, as in the second storm.

| change | both ends to a plane | both to the ground | an end to each | the same, with no cut |
|---|---|---|---|---|
| None | 21; 50 | 36; 54 | 36; 50 | 28; 38 |
| Both ends are commanded at one instant (2950) | 25; 29 | 30; 34 | | |
| The shortcuts are ready for the second end (2951) | | | 33; 39 | 27; 37 |
| An end that goes apart favours its uplink | | | 32; 37 | 27; 34 |

## Idle moves

**A late UE was forgotten (2954).** In the third run of `standard-peak` two homes' leaders were slow for 36 s, and 92,722 idle UEs never moved, though those homes then fell idle. A core tells of a move only until 15 s after it closes, and the edge dropped the UE's window with it. The edge now keeps that for 5 minutes, while the target is heard. A longer memory at the core would also outlast a takeover, but closed moves would crowd open ones out of its 8,192 cells.

**They are now due from 35 to 70% of the window, and not 85 (2955).** A pilot's storm took 10.65 s of its 10. That leaves twice the time to catch up in, for a rate that is 43% higher. It would not have saved that run: its late pod moved no idle UE until 7.5 s, and then worked off a backlog. Its connected UEs were as late, which points to the mesh between its edges (2794).
