# The lab's own share of the gap, and of the machine

**The problem.** A trace of 0.7.0 put about 5 ms of the standard storm's gap in the lab. A busy crowd takes a turn every 2 ms, and a handover has five steps in it: the command's arrival, the air, the retune, the air again, and the first frame's crossing. Each was rounded up to a turn.
The crowds also took 61 to 68 processor-seconds of that storm, where the edges took 83. None of the gains here is the product's.

## Exact timers

| option | why not, or why |
|---|---|
| Turns of 0.5 ms | It would leave about 1 ms, by arithmetic. It changes how N3 is batched, and so what the edges cost, so no figure could be held against 0.7.0's. |
| Subtract the rounding in the report | Nothing is ever subtracted. |
| **Play each turn's events in the order of their times, and at those times** | Chosen. Packets still leave every 2 ms. |

Nothing is dated back by more than a turn and 0.5 ms, so a crowd that is behind still shows. What a gNB sends cannot be dated back at all, so the crowd also wakes between turns when signalling reaches a gNB.
A command can still overtake a packet that the crowd has yet to read, as at a real gNB. An N2 message still waits up to a turn for its answer.

With 1,012 calls on four shared processors, the median gap went from 27.8 and 26.8 ms to 23.2, and the p99.9 from 56 and 54 to 48.

The first storm of `standard-storm` was then played three times each way, in turn, on 32 processors. The host stalled so much in the first three runs that they dropped 1,780 to 2,519 calls, two of them without these changes. So only one pair counts.

| quiet runs | gap p50; p99.9, ms | the lab's processor time, s |
|---|---|---|
| Without exact timers and fetching ahead, seed 7803 | 39.9; 86 | 19.9 |
| With them, seed 7803 | 23.1; 49 | 20.1 |
| With them, seed 7802 | 27.3; 77 | 18.4 |

Runs of one build differ by more than the timers can explain, so take the 4 ms of the smaller runs as their gain. At full size the two changes together saved no processor time that could be measured.

## Cheaper crowds

The profile is flat. System calls are 14%, the SCTP goroutines' wake-ups 6%, and cache misses on a packet's way from UE to gNB about 20%. The checker takes under a second, after the run.

| change | by itself |
|---|---|
| A UE is fetched ahead of its packets | 4.9 processor-seconds became 4.4, in one pair of runs with 1,400 calls |
| A crowd whose gNBs do not batch takes half as many calls | It saves nothing. In `quick-storm` each of two crowds' loops had been 75% busy, and up to 18 ms late. There are now four. |
