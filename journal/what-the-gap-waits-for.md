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
