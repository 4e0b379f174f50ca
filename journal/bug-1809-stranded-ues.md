# Bug 1809: the standard storm strands UEs, and sometimes collapses

**The problem.** With five seeds in turn on 32 processors, 0.6.0 (f761cafe) passed `standard-storm` three times and 0.7.0 (53e0348e) never. Three of eight runs of 0.7.0 stranded 726 to 2,618 UEs.
"Stranded" is a UE that has waited over a second for its page's packet when the run ends. Some runs also [lose a third of their calls](bug-1511-the-standard-storm-collapses.md).

**The answer.** Those are two faults. The collapse was a feedback that 0.7.0 brought in, which is mended. UEs are stranded because the loop has next to no time to spare, and that is only a little better.

## The first search found no single cause

| 0.6.0 against 0.7.0 | 0.6.0 | 0.7.0 |
|---|---|---|
| Stranded, with three storms at once on 10 processors each; nine runs | 997 to 13,895, median 3,065 | 9,763 to 19,217, median 14,173 |
| Stranded of 8,000 UEs, with the loop slowed fourfold by spinning | 0, 0, 1,207 | 10, 3,048, 4,884 |
| The loop's time, by profiles | | 7 to 20% more |
| Its statements, counted exactly | | 4% more; 7.5% for the work after it |

0.7.0 codes a phone's state 31% more often, its states are larger, and it runs 13% more timers. Its `default.pgo` was 0.6.0's. It also waits 3 s before it ends calls, where 0.6.0 waited 0.8; that was not ablated.
Once packets are late, signalling gets an eighth of the loop, and pages an eighth of that. UEs that are still connected from the first wave of pages then take N2 handovers in the second storm, 14,000 against 11,700.

**A wrong guess.** With seeds 8100 to 8102 on a quiet machine, 0.7.0 dropped and stranded none, with gaps of 78, 64 and 76 ms. c7f2dfd7 had 84, 82 and 4,063 ms: one run lost 7,467 frames, and one dropped 820 calls and stranded 3,246 UEs.
The loops took 50 s in both. So seven commits since 0.7.0 were suspected: the priority queue, the check of a target, the Echo's verdicts, credit slices, reports in histories, location reports and the new SCTP.
They were not ablated, because all of them together are no worse: in the first table below their edges took 79 to 81 processor-seconds, against 0.7.0's 84 to 87. And 0.7.0 later collapsed on the quiet machine too.

## What a trace showed

[A patch](paths/slow-edge-trace.patch) prints each second of the loop, and can slow its work by spinning. Two storms ran at once on an EPYC, with 16 processors each: one as it is, and one slowed by 30%.

| seeds 8102 to 8104 | calls dropped | stranded | slowed: calls dropped | slowed: stranded |
|---|---|---|---|---|
| 0.7.0 | 0, 0, 0 | 0, 0, 0 | 1,839; 1,654; 1,536 | 9,345; 7,548; 9,787 |
| The work after it, in turn | 0, 0, 0 | 0, 0, 0 | 1,474; 1,068; 1,910 | 8,705; 8,390; 10,160 |

Before any move, 2,625 calls already take 64 to 76% of the loop for packets, and 11 to 16% for timers. In a storm it is full.

Every collapse had the same shape. The slowed loop held for seconds with 80% in packets, which waited 30 to 80 ms. Then one wait passed 80 ms.
From then on packets took 86 to 100%, and waited 200 ms, though the loop now dropped 20,000 to 85,000 a second. **It did less work in more time.** It stayed there until its budget ended half of the calls.

**The cause** is 88f9bb0e, which spares older calls. 0.6.0 dropped every stale packet, so its code for those had no prefetch. That commit sent the spared ones through the same code, and in this scenario nearly all calls are spared.
So any stall of 80 ms put the whole load on a path that waits for each cache line in turn. Counts of statements could not show that, nor could profiles of runs that passed.

A smaller feedback was found by reading. A call's books are written for each frame, with 48 bytes for each round that the gNB has not answered. A late loop reads those answers late, and from about 160 ms the books no longer fitted their ring.

## What each change gained

Times are from one profile before and one after, on a busy Xeon, of a loop of 39 s. The second was scaled by 1/1.17, which is how much slower the cipher, N2 and the nodes were in it. So they are rough.

| change | by itself |
|---|---|
| Stale packets are fetched ahead (2030) | Slowed by 30% on a quiet host, it dropped no call, where six runs of six had. Its waits stayed near 100 ms. But that is one run: in two more, whose processors waited 37 and 136 s for their host, it dropped 1,722 and 1,580. |
| A further unproven round takes 8 bytes (2031) | Not timed. Ten rounds take 120 bytes, and not 480. |
| A connection's Xn switch is among its first fields | 0.55 s. Every uplink packet had missed it. |
| A call's unproven rounds are fetched ahead | 0.5 s in counting, and 0.3 s in the books |
| Timers over 2 s off go to the far heap | 0.25 s |
| The proxy's timers do not allocate | 0.2 s |
| A state is written into a buffer of its usual size | 0.25 s less in growing slices; about half of that shows in its caller |
| A report's counts and sources are fetched ahead of its timer | Within the noise |
| One checkpoint for a stranger's first packet, and not two | Not timed. The second had taken 0.2 s. |
| A new `default.pgo` | Nothing measurable, in a trial with a profile of `standard-storm` alone: 80.4 processor-seconds against 80.3 in the one quiet pair |

Together that is about 5% of the loop. The rest of the profile is flat: but for system calls and prefetching, no function has 4%.

## The result

One storm at a time, on 32 quiet processors of the EPYC, in turn. All promises that the scenario tests held in every run.

| | seeds | calls dropped | stranded | gap p99.9, ms | frames lost | longest outage, s | edges' processor time, s |
|---|---|---|---|---|---|---|---|
| 0.7.0 | 9300 to 9308, the even ones | 0, **962**, 0, 0, 0 | None | 72, 4,071, 62, 68, 58 | 19 to 34, and 166,347 | 3.8 to 4.8 | 78 to 84 |
| All the changes | 9300 to 9309 | None | None | 100, 78, 78, 58, 58, 82, 79, 59, 54, 74 | 24 to 58, and 148 | 3.2 to 4.6 | 75 to 80 |

Four of the ten met every bound. Six missed that on the gap, and one of those also the bound of 100 lost frames.
**The gap and the lost frames are no better than in 0.7.0's runs that did not collapse, and may be worse:** medians of 76 ms against 65, and 39 frames against 23. That was not traced.

Then two storms ran at once, both slowed, on a host that was busier. The builds took turns, with seeds 9400 to 9402.

| slowed by | before: calls dropped | after | before: stranded | after |
|---|---|---|---|---|
| 15% | 2,614; 1,861; 1,252 | 0; 0; 2,596 | 12,747; 12,122; 2,624 | 5,554; 2,012; 18,083 |
| 30% | 2,619; 1,699; 1,628 | 2,600; 0; 844 | 11,988; 11,025; 6,933 | 22,140; 9,821; 12,911 |

Three runs before and two after also broke `revocation` or `atomic_handover`, in up to 339 cases. All five had dropped most of their calls. Which rules they broke was not looked at.

## What is left

The margin is thin. With most of the changes and no slowing, three runs on a busy host stranded 611, 1,154 and 12,741 UEs, though they dropped no call.
The loop is about 95% busy while it pages, so no other order of work can clear pages much sooner. A call must cost less, or an edge must have several loops.

Two slowed runs after the changes dropped nearly every call, with a silence of 5.0 s. That is as long as the killed leader stays away, and was [bug 2206](resuming-an-edge.md#a-slow-edge-kept-its-calls-on-a-dead-replica-bug-2206).
