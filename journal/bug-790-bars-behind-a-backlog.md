# Bugs 790 to 792: what waited behind an edge's backlog

[bug-650](bug-650-a-full-edge.md) names the two machines. Both share their hosts, so a single run shows a cause and no more.

## 790: a bar took 6 s

In `standard-storm`, seed 302, 114 of 250 bars took over 5 s. The packets stopped at once, since a core's signal is never queued. But an idle UE has to be paged to be told.
The lab had just sent all 25,000 UEs a packet, the edge had paged every one, and the barred UE's answer joined the end of their answers. Those go after handovers, and the second storm began 3 s later.

| option | why, or why not |
|---|---|
| Take first messages before handovers | The calls would wait instead, as they did before 650. |
| Only pace the pages | UEs also wake by themselves, and a barred one may have answered an earlier page. |
| Queue first messages in the `Edge`, by the name that they claim, and take those that are sought first | Chosen, with the pages paced too (`edge/openings.go`). |

The name is read from the NAS message. A first try used NGAP's optional 5G-S-TMSI, which the lab's gNB does not send, and its test failed.
No bar has taken over 0.34 s in any run since, edges with half a processor included.

Pacing does not make pages faster. It leaves a UE idle for as long as the edge has no time for it, and an idle UE moves for a fraction of the cost.

## 791: a UE was rescued from an edge that was only behind

With an edge kept to one processor of the EPYC, the lab counted 1,393 violations of `single_owner`. A target rescues a stranger after a second of its holder's silence. A holder that is seconds behind is silent too, and then delivers its backlog under the old epoch.
This cause is from reading the code, and a scripted run then showed the rescue. A holder that the mesh still reaches is now waited for. The overloaded runs since have had no such violation.
An edge that is both behind and cut off from the others can still do it.

## 792: work multiplied under a backlog

This is what was left of [671](bug-670-holder-that-is-behind.md). We kept each edge to one processor, shared that with busy loops, and printed every queue's length each second. The guess in 671 was only one of five causes.

| cause | how it showed | change |
|---|---|---|
| A repeated fetch restarted the move that the first had begun | From the code. With both edges 700 ms behind, a scripted move began again and again. | Only a question from another connection does. |
| A target paged every UE that was late, and its source those with packets | 12,000 first messages waited within 4 s of the window's end. Each became a fetch, and most a challenge too. | Neither pages while the moves are still coming. |
| A target with long turns always said that it was busy | 35 idle moves a second, of the 4,000 that were due | A line may have one move under way for each eight UEs in it. |
| Every stranger asked every edge again each second | 8,192 strangers, and 7,843 handovers that timed out behind their questions | Questions queue apart from handovers. A repeat goes only to the edge that has claimed the UE, and to a silent one at doubling intervals. |
| A turn spent its 5 ms at a socket on dropping | 220,000 packets dropped and 2,000 carried in a second, for 5 s | The 5 ms begin after the last stale batch. |

`bad-day` with `access: nr`, one run each. The changes were not run one at a time.

| build | edges had | promises broken | sessions lost | stranded | longest storm |
|---|---|---|---|---|---|
| 790, and the [budget](edge-budget.md) | A share of 12 processors of the EPYC | `single_owner` 819, `stale_rejected` 1,276, `atomic_handover` 1 | 0 | 19,977 | 44 s |
| And 791, and the first and last rows | Half a processor of the Xeon | `atomic_handover` 2,025 | 3,873 | 22,271 | 90 s |
| All | One processor of the Xeon | None | 0 | 5,155 | 24 s |
| All | A share of 32 of the EPYC | None | 0 | 12,350 | 14 s |

In the last two every handover completed. The lab calls a UE stranded if a packet has waited a second for it when the run ends, and in the last run these were waiting for their pages.
The third dropped 2,592 calls, and had no backlog left 3 s after the run's end. The fourth dropped none.

## An edge with several times its calls

`test/known/testdata/starved-edge.yaml`: an edge shares one processor with five busy loops, and carries 600 to 900 calls when it has nothing else to do. It has 200. It is handed 2,000 more within 3 s, and 2,000 other UEs. Ten emergency calls begin, and 100 subscribers are barred.
Each measure of its budget was printed. Before the changes it had admitted 1,300 calls when it first acted, 2.3 s after it had begun to drop every call's packets.

| cause | change |
|---|---|
| Stale packets were dropped alike. | Those of the calls from before the shortage may wait twice as long, so the queue settles below that. |
| The budget waited for eight measures. | The calls that came with the shortage were ended after three in which the older ones lost packets. That caused [bug 1315](bug-1315-an-edge-ends-a-storms-calls.md), and was taken out after the runs below. |
| A gateway had to be told for 300 ms, and a refused call whose packets were dropped unread was never reported to it. | An edge's note is final. It goes at the refusal, and one stale packet in 400 ms is read so that it goes again. |
| Refused calls' uplink counted as a shortage, so the budget was halved again and again. | It does not count. The older calls are ended only if they are late themselves. |

| build, one run each | settled calls dropped | emergency calls clear | slowest bar | stranded | the lab ran late by |
|---|---|---|---|---|---|
| Before | 200 | 10 | 1.3 s | 790 | 86 ms |
| The first row, and a final note | 200 | 10 | 1.2 s | 0 | 49 ms |
| The first two and the last, but by a mistake no final note | 200 | 0 | 1.2 s | 0 | 106 ms |
| All | 200 | 0 | 2.4 s | 1,191 | 58 ms |
| The same, ended 3 s after the window | **0** | 10 | 1.0 s | 124 | 28 ms |
| Nearly the same, with four busy loops, while other work starved the whole lab | 200 | 0 | 5.8 s | 1,664 | 496 ms |
| The last build, in the marked test on 7 processors: three runs of one seed | 72; 51; 140 | 10 | 1.2 to 1.5 s | 0 | 8 to 26 ms |

No run lost a session, or broke `single_owner`. The first found [bug 1301](bug-1301-kept-packets-passed-a-bar.md), and 20 packets on a voice flow whose removal had overtaken them: a refused call's downlink now takes the default flow.
The last billed 149 UEs for a few frames of downlink that did not reach them. The lab's gNBs were reading 672 ms late, and it was not traced.

### A second trace

A model printed each measure again, beside the settled calls' silences.

| cause | change |
|---|---|
| With only its own 201 calls left, the edge ended 51 of them. They were a tenth of its uplink, and the rest was refused calls'. | Older calls that send under a quarter of the uplink are not ended, and their packets may wait 320 ms. |
| 644 calls counted as older, where 200 were, since the surge had lasted over 2 s. | It is followed back to its start, as at [a shard](bug-095-overload.md#the-trace-of-the-starved-shard). |
| Gateways tried 800 refused calls a second, and each sent until the edge had reached it in its queue. | The edge's note renews a gateway's hold, which outlasts the edge's own. The first frame that the edge admits ends it. |
| Turns of over 100 ms never counted as pressure. | [Bug 1500](bug-1500-long-turns-are-no-pressure.md) |
| A budget that had grown too far was halved only every 1.1 s. | While most packets are dropped, three measures are enough. That needs a budget already, unlike the rule of bug 1315. It has no test, and its gain was not measured by itself. |

| each adds to the one before | settled calls dropped, of 200 | emergency calls clear, of 10 | stranded |
|---|---|---|---|
| Before | 0; 51 | 10; 10 | 0; 0 |
| The first row, at half of the uplink | 200; 20; 0 | 0; 0; 10 | 1,335; 1,704; 0 |
| The third | 0; 0; 200; 199 | 0; 10; 0; 3 | 778; 0; 2,255; 0 |
| The second, and a quarter | 0; 200 | 10; 0 | 0; 0 |
| The fourth | 0; 0; 0 | 10; 0; 10 | 0; 0; 0 |
| The last, beside compilers | 0; 57; 91 | 10; 0; 0 | 1,610; 1,806; 924 |

**The runs do not show a gain.** The edge first fell behind at anything from 450 to 1,200 calls, by the host's speed in that minute, and that decides a run.
What the traces show is that the edge no longer ends its own calls. Those that drop now have one gap of 300 to 400 ms in their downlink. No emergency call dropped but in the run of bug 1500, and no bar took over 2.4 s.

**Cost.** A refused call whose UE sends nothing gets its downlink back after 3 to 4 s, and not 1 to 3.

**Tests.** `TestBudget`, "an edge that refused calls keep far behind" (it printed "uplink packet 422 of 572 came 0 times") and "a full edge is sent no downlink" ("the refused call has had 1 frames in a second").

## Still open

- **That is no cure.** A UE cannot be told that its call is refused, so it goes on sending. Merely to read and drop 2,000 such uplinks takes about half of this edge, and the handovers and pages take the rest. Whether the settled calls survive depends on the host's speed in that minute.
- A first message that has waited longer than its UE does is still answered.
