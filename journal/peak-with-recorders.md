# The peak on many machines, with flight recorders

## The first question

One machine cannot carry Tidewater's peak, and its hosts do not stall one by one. On 272 machines cd0bc24 dropped 812 calls with no fault injected, and
`sick-anchor`, the one guess that fits on one machine, passes. So: **what takes both legs of a call at the peak?** The [recorders](flight-recorder.md) should now say.

The 812 came in one run of three, and never at a quarter of the size, so the smallest cluster that can answer is the whole one: 80 crowds and 192 nodes.
Forty more machines run the gateways in one run, to tell how much of the tail is the lab's own layout.

## What the first cluster showed

Commit ffef11f, on machines of 3 processors with an MTU of 1,500.

| in turn | calls dropped | gap p50; p99.9, ms | silences over 100 ms | those over 300 ms |
|---|---|---|---|---|
| `tidewater-peak` | 0 | 18; 123 | 20,248 | None |
| `tidewater-peak` | 1,304 | 18; 438 | 153,027 | 10,409 in one crowd, whose own loop stalled for up to 1.9 s; 68 in another; 1 in a third |
| `tidewater-faults`, gateways apart | 2,537 | p99.9 554 | 118,464 | 9,770 in the same crowd; 1,307 in two more that stalled |

The third run's bills were lost by the lab: [bug 720](bug-720-bills-sent-to-a-gateways-host.md). The first two kept every promise.
Nearly all the drops were on one machine, where plain echoes also stalled 1,178 times. It played the phones, so nothing in a core could have covered it.

The one drop in the third crowd was the useful one. The host of ground-4.3.0 held its datagrams for up to 320 ms, again and again, and thousands of calls heard that for 200 to 314 ms,
although each has a second leg by another replica. The recorders showed why:

- **The second legs were being shed.** The crowd's host was busy, with queues of 30 to 70 ms that grew by degrees and lost nothing. To the gate that is a thin link. One gate shut 131 times in 32 s, and never stayed open.
  The phones took their radio for thin too, and each kept to one replica: a third of them to the one that leads to the sick anchor replica.
- **The sick replica was awaited longest.** Lateness lengthens the wait for a verdict. Its peers gave it up after 205 to 327 ms, and its sound siblings after 50 to 100.
- **It was used again as soon as it answered,** so every stall was heard afresh.

That fits the 812: a third of a crowd's calls, the uplink, just after silences of 200 ms, beside one stalling anchor host. `sick-anchor` passes because it has only the sick host, and no busy one.
Those runs had no recorders, so it is a fit and no proof.

## A case that fails at cd0bc24

`TestCallsOutliveAHostThatKeepsStallingBesideABusyOne` gives one host lossless queues of up to 70 ms, and another of up to 350 ms. The second alone drops no call.
Together they drop calls at cd0bc24, two times in three by the uplink, with silences of up to **726 ms**. The 812 had 580 to 765.

Each row is 120 seeds of nine calls for 10 s: a sick anchor or plane replica, beside a busy anchor replica or a busy host of phones and gateway.

| each change by itself | silences over 100 ms | over 300 ms | seeds that drop a call |
|---|---|---|---|
| cd0bc24 | 6,383 | 84 | 38 |
| ffef11f | 6,963 | 109 | 45 |
| 1. Transient queues do not shut the gate | 1,892 | 44 | 21 |
| 2. A replica that keeps stalling is not used | 1,847 | 26 | 14 |
| 3. A replica is awaited no longer than its siblings | 5,185 | 47 | 25 |
| 4. Phones keep off a replica whose beacons keep coming late | 4,964 | 95 | 34 |
| All four | 485 | 1 | 1 |
| **All four, where 1 to 3 wait for proof that a queue is transient** | **677** | **5** | **3** |

The single changes were measured in their first form, without that proof. So a call can still drop, above all in the first second or two of a host's sickness.

**Telling a host's queue from a link's.** At first sight they are alike, so the first one shuts the gate. But leg 0 fitted, and leg 1 is as large, so leg 1 cannot have built a queue longer than all of itself that has been let through since.
The gate opens slowly, so that sum is under 15 ms for its first 294 ms. A longer queue is somebody else's.

**What failed,** first of all in change 2, by the mesh's tests of thin links over six sets of seeds. A thin link's queue follows the calls, so leaving its replica only swings them to and fro.

| a replica is left for | result |
|---|---|
| Any rise of 100 ms beyond its siblings' | The fewest silences among stalling hosts. But with a link that fits one leg, two legs fared worse than one in 6 sets of 6. [This patch](paths/leave-any-late-replica.patch) is close to it. |
| Any rise of 150 ms, forgotten on loss | Lossy siblings then looked steady. A flooded link kept a median of 29 to 127 calls, where it had kept 76 to 132. |
| Overdue answers alone, which needs no new state | A flooded link kept 2 to 105. |
| A rise only once it has drained | The gate's own trials drain too: 3 sets of 6 failed. |
| A rise that has not shut the gate, or whose queue is transient | Replicas that pause in turn were each avoided after their pause, just as the next paused: 802 frames lost in place of 543. A path that had grown longer counted as a stall. |
| **A rise in a transient queue** | As before on thin links and among pauses |

Changes 1 and 3 also stirred on thin links at first. A detour that has only probes, or a route that has just come back, shows no loss because it has carried next to nothing, and its queue passed for transient.
And change 3 gave up a flooded replica sooner, which swung its calls. One or two of the thin-link tests failed after each adjustment, and never the same ones.
Printing when each change acted showed that at once, where three rounds of adjusting had not. Now nothing acts until a route is shown to lose nothing.
Admission fills a thin link so nearly that leg 0 has lossless queues of its own, which cost up to 2 emergency calls of 9. So a flood is remembered for 30 s.

Two tests of the mesh fail by luck without any of this: `TestLegOneIsWholeASecondAfterTheFeedersHaveRoom/10ms` in 3 sets of seeds of 6, and one case of `TestTheSecondLegCausesNoOverload` in 2.

## The second question

The simulation's hosts are a guess at real ones. **Do calls still hear a stalling replica on real hosts, and does the peak now keep its calls?** That takes three runs each of
`tidewater-peak` and `tidewater-faults` on 272 machines, and one with gateways apart on 40 more. Standard UEs have never run on separate machines, and one machine carries two of their planes at most:
a quarter of `tidewater-faults` takes 78.

## The third question

The second cluster's one native run dropped 19,627 calls. Its checking then outlasted the time that the script allowed, it kept its port, and the next six runs never began.
**Were those machines slower, or has a change made the peak worse?** Keeping second legs on a busy host adds to its load, so that change is a suspect.
Only runs in turn on the same machines can tell: the new build, ffef11f, and the new build with transient queues switched off.

The second cluster's echoes answered half of that: they stalled 25,956 times in that run, against 1,272 in the same run on the first cluster.

| third cluster, in turn | calls dropped | gap p99.9, ms | echoes' stalls | where the drops were |
|---|---|---|---|---|
| `tidewater-faults`, cf372a3 | 17 | 160 | 687 | One crowd, all on a stall of its own host |
| ffef11f | 298, and 3,437 phones stranded | 378 | 1,716 | Plane 31, beside the paused node's plane; not traced |
| cf372a3 without the four changes | 407 | 123 | 2,342 | One crowd whose host did not stall, behind one replica whose host did |
| `tidewater-peak`, cf372a3 | 257 | 282 | 1,187 | One crowd, all on a stall of its own host |

So the build without the changes showed the 812's pattern once more, and the two runs with them dropped only calls whose own phones' host had stalled.
That is one run of each, and the hosts' stalls differed threefold between runs, so it supports the cure and does not prove it. The goal of no dropped call is still missed.

Two things got worse, and are not traced. The crowds took 1,536 and 1,574 s of processor time where ffef11f's took 1,318, although they are cheaper on one machine. And the run with the changes
had twice the silences of over 100 ms, most of them at crowds' own hosts. Keeping second legs on a busy host may be part of that.

Standard UEs, on the second cluster, filled their edges before the storm began, and every call dropped: see [bug 671](bug-670-holder-that-is-behind.md).

**Done badly.** The limit on the first run was shorter than the run's own, so the run lived on and held its port. That wasted most of a cluster. Give each run one limit, which ends its processes.
