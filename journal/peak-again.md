# The peak again

**Problem.** At 26866c5, `quarter-faults` dropped 536 and 787 calls on 88 machines, and `tidewater-peak` dropped 8,618 on 272. 765f78d dropped none in either.
Lateness made work: spreading sent 1.55 times the datagrams, a late gateway cloned packets, a quick shedder latched, and calls fled healthy cores.

## How it was traced

Two throwaway tools did most of it. One listed every gap over 45 ms by quarter second, with its crowd, its cores, its direction and how it lay to the move. The other made each packet loop print, every 100 ms,
its turns, datagrams, time by phase and longest queue. A gap in one crowd is that machine's; one in a whole plane at a fault is a missing second leg; one that follows a queue is cost.

`quarter-faults`, as the changes came. Each row has other machines, so only large steps mean anything.

| commit | what had been added | dropped | gap p99.9, ms | what the tail was |
|---|---|---|---|---|
| About 2558c36 | One loop, one anchor, a gateway that is calm when late, leg 0 kept off a dead replica | 0, 0 | 81, 200 | No second leg at the feeder cut. Survivors' loops full, with queues of 40 to 70 ms. Moves that began inside a silence. |
| 3c70c15 | Beacons, one gate, a level by count | 0, 0 | 158, 125 | The same three. A plane's loop went from 35% busy to 75% in a storm with no fault. |
| c3e07ea | Batches, calls spread over 60% of the window, second legs at a pace, [running first](running-first.md) | 0, 0 | 60, 100 | Loops half full. Reordered datagrams counted as loss, which shed leg 1 on the way down. |
| f8ab6a2 | A gate that allows for jitter | 0 in five | 102, 62, 105, 53, 75 | Mostly one crowd or one plane at a time, away from the three faults. 765f78d in turn: 117, 102, 112. |

## What is still wrong

- **At full size calls drop:** 62 to 392 with faults, and 0 to 254 without. Where they were traced they are in one to three crowds of a run, and the crowds' lag reached 112 to 497 ms.
  The first three runs with faults had 120 crowds on 80 machines, by a mistake in the scenario. With 80 the lag fell to 144 ms, and 249 calls still dropped, so lag alone does not explain it.
  The lab's gateway now sheds as a real one does, and may turn a stall into a drop; that is a guess. 765f78d was not run beside it. Run that and `lab echo` beside the next attempt, and keep the crowds' logs.
- **The p99.9 is the worst hundred calls, and a crowd has 1,250.** So one stall of any of 80 machines, within a second of a storm, sets the headline. Smaller crowds would not help; machines that do not stall would.
- **Overload still collapses.** With half as many calls again the quarter drops 387, and `tidewater-uneven` dropped 31,609. The tunnels' limit is in datagrams, which the level does not see.
- **Phones can still send over 1.1 times their steady records** when an anchor has five times its work. Of 12 simulated seeds, 8 did. A beacon now says "full" while an anchor sheds, and 3 do, in the time before the level rises. The test's own seed passes.

## Guessed wrong, or done badly

- **That the crowds' own pauses were the tail.** On 27 machines they were 10 to 30 ms, and the survivors' queues were the cause. On 272 they probably are the tail.
- **The first full-size run never began.** A new check refuses pools that hold a node's address, and the lab's pools were in 10.0.0.0/8 with the machines. It cost ten minutes of 286 machines. Try a new build on three hosts with the large run's pools first.
- **The second hung after its verdict,** since the first host closed its board 3 s after posting a report that 285 others had to fetch. Most of its logs were lost with that.
- **A gateway that woke from a pause said that it was not ready,** as a replica does whose lease may have ended, and its data then left it. The test passed when written, and failed in 9 runs of 12 after a change to the mesh's timing.
