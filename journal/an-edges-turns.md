# What an edge's turns cost

**Problem.** In `standard-storm` edges took 98 to 105 processor-seconds, and the aim was 27. **That is missed.**

With 2,000 UEs they still took 22. A turn wakes six threads of the two members, and a nearly idle edge took 400 to 900 turns a second. It took its shortest for 2 s after any UE's handover, which is all through a window.

## What was tried

Three builds ran side by side, on ten processors each. That filled the machine, so every run dropped calls, and only the costs compare.

| seeds 7201 to 7203 | edges' processor-seconds | against the first |
|---|---|---|
| f67fcc4f | 102.9; 97.9; 99.4 | |
| With the changes below. Kept. | 99.2; 95.0; 94.4 | −3 to −5% |
| And four lanes | 95.5; 91.4; 89.8 | −7 to −10% |

The changes were not timed apart.

- An edge with 200 calls or 2,000 UEs waits 4 ms between turns, where it waited 2 or 1. Only a *call's* handover shortens them, for a second. By calculation that adds 1 ms to a frame's mean delay.
- A mirror does not answer word that a turn has left. That was one wake-up of the six.
- A record's block is fetched ahead of its settling or erasing. That store had 1.1% of the profile.
- Helpers sleep on a futex each, and keep to the same lanes. In one pair of runs `quick-storm` took 8.2 s against 9.0.
- A long turn flushes the mesh up to five times. One flush has 128 kB.

| `quick-storm`, side by side | longest storm, s | stranded | edges' processor-seconds |
|---|---|---|---|
| Eight lanes. Kept. | 7.3; 7.9; 4.3 | 5,632; 216; 0 | 38; 41; 35 |
| Four | 9.2; 9.9; 9.9 | 13,963; 8,047; 6,234 | 34; 36; 34 |

Only the third pair had a quiet host. Four lanes save 4% in an ordinary storm, and lose the margin that a hard one needs.
[Helpers that spin](paths/helpers-that-linger.patch) between steps were tried again, once: 58 processor-seconds against 38, and a longer storm.

## What stands in the way

**The profile is flat.** By `perf`, no function has over 3% of the edges' time. The gates' threads, the mirrors' included, have 30%, and system calls 13% in all. The rest is the phone's and the procedures' own logic. A third of today's cost needs a call and an idle UE that are not whole phones.

**`quick-storm` waits for the loop's own thread.** The target's loop is full, with 23 to 37% in the step that reads N3, and 10 to 14% in the commit. A second thread could read, as a node's [pump](pumping-the-socket.md) does. That was not built.

Eight later runs, two at a time, took 4.0 to 8.3 s. Five dropped 8 to 487 calls, and two broke 5 and 31 bills. Four more, on a host that withheld most of its time, gave no report.
Two of the twelve runs before those had dropped every call, and each stranded exactly 6,234 UEs, which is about one of the lab's four crowds. Both had the new helpers. Their records were not kept, and **the cause is not known.**

**`standard-disaster` was not run again.** It has nine times the calls, and nothing here gains that much.
