# An edge that loses most of its time

**Problem.** The peak's machines lose 10 to 45% of their time. `bench/thief.py --pause 10-40` stands in for that. With a share of 0.6, `standard-storm` dropped 2,546 of 2,625 calls and stranded 7,047 UEs. With 0.3, the p99.9 of 0.8.0's gap was 131 to 163 ms. The targets were no drop and nobody stranded, and 100 ms.

**Both are missed.** All builds below are without PGO. "One storm" is the scenario's first, with its killed leader.

| share | processors | calls dropped | stranded | gap's p99.9, ms |
|---|---|---|---|---|
| **As it is:** a slow mirror is done without only while packets are shed | | | | |
| 0.3 | 16 | 0, 0 | 0, 0 | 236, 251 |
| 0.3, one storm | 16 | 0, 0 | 0, 0 | 142, 166 |
| 0.6 | 16 | 237, 188 | 0, 6,412 | 2,564, 787 |
| **[Refused](bug-4340-a-robbed-pair-waited-for-both.md):** also in every storm | | | | |
| 0.3 | 32, quiet | 0, 0, 0 | 0, 0, 0 | 130, 107, 89 |
| 0.3, one storm, before 4343 | 16 | 0, 0 | 0, 6,878 | 132, 126 |
| 0.6, one storm, before 4343 | 32 | 48, 0, 0, 0 | 3,650 to 7,935 | 422, 208, 186, 163 |
| 0.6, before 4343 | 16 | 5 | 2,543 | 225 |

The design as it is was [played on 32 processors](the-quicker-edge-in-turn.md) only afterwards. Two more runs of the last row but one met a host that withheld 289 and 347 s. One dropped 2,316 calls, and the other did not end in 68 s. No run broke a promise, where that was read.

## What each change gained

Other work on calls, lanes and moves landed meanwhile, so only figures within a row compare. All were taken with the refused rule.

| change | by itself |
|---|---|
| [Do without a slow mirror](bug-4340-a-robbed-pair-waited-for-both.md) | At 0.6 the gap's median fell from 921 to 174 ms, and drops from 2,546 to 1,568. Those are one run each, the second of one storm on 16 processors. A storm has no partings, where it had two a second. |
| No word of each piece while alone | Not timed. It removes the late turns' pieces, which were 0.8% of a robbed edge's time. |
| One frame of each call in the turn after a stall | After a stall of over 30 ms the first packets left after 12 ms, and not 17. The oldest packet of a storm was 88 ms old, and not 135. One run each, at 0.3. |
| Helpers linger after a stall | At 0.6, three runs of one storm each on 32 quiet processors: the gap's median fell from 102 to 131 ms to 68 to 78, and lost frames from 835,000 to 1,212,000 to 82,000 to 241,000. The edges took 45 to 50 s, and not 30 to 32. Those lingered after any wait of 10 ms. It takes 30 now, so that an ordinary storm pays nothing. |
| [The window between edges](bug-4341-late-acks-passed-for-a-policer.md) | Four runs had storms of 17 to 27 s. What the fixes gain in real runs is not known. |
| No waking of the gate for an empty turn | 26% of 57,000 turns changed nothing and sent nothing. Not timed. |
| No allocation or look-up for each status, no new HMAC for each question, no map for pieces | They were about 2 s of the edges' 119, by the profile. Not timed. |

## Wrong guesses

- **That the fixes of level 7 had made it worse.** The collapsed run had no takeover.
- **That an edge's memory grew.** 4.9 GB is the sum of eight members, which have 4.6 with no thief.
- **That something spins around a stop.** A profile of the kernel showed only the switching of threads.

## Not built

| idea | why not |
|---|---|
| Sort a late turn, so that each piece has one frame of every call | A death would leave more calls with an unbilled frame. An edge that is alone now has no pieces. |
| Tell the mirror what has left by a socket that does not wake it | About 1% of the edges' time, for a second order of datagrams. |
| Have the loop seal and send the stream | About 2%, and it lengthens the one thread that is short. |
| Send a turn that only changes records with the next | It is 8% of turns, and a takeover would lose more answers to Echo Requests. |

In the ordinary storm the gates and mirrors had 26.6 s of 118.6. The turns' own output was 8.0 of those, the members' system calls 8.6, and applying 3.7. So the pair's cost is its number of turns. With 10,000 calls in a collapse, the gate's thread was a quarter busy and the mirror a ninth. More calls were not tried.

## What stands in the way

**The wait for the mirror.** A robbed pair that sheds nothing still parts and pairs twice a second, and each turn waits for both members. To end that gives up the takeover, and the two halves of the first table are its price.

**At 0.3, the thief itself.** With only 1,000 UEs, 250 of them in calls with each other, the worst gap was 100 ms. Such a call passes two edges, and each may stall for 40 ms around a retune of 20. In three traced runs of the full size, those calls had 67 to 100% of the slowest 0.1%.

**At 0.6, the loop's time.** With 2,750 calls and no storm it was busy for over four fifths of the two fifths that it had, by `paths/time-the-loop.py`. Calls go first, so 19,000 pages in 4 s wait for seconds, and a UE that waits for one counts as stranded.

**The thief stops whole processes.** A hypervisor takes one processor at a time, and may charge for a helper that lingers. That was not measured.
