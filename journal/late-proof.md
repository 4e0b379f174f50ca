# Late proof, and room for it

**The problem.** [A slow edge](a-slow-edge-and-the-last-packets.md#the-wrong-bills-that-are-left) left two kinds of wrong bill. Its full N3 socket lost forwarded packets that stayed billed (3041). And it wrote off downlink that had been delivered (2524), once for a whole gNB, about 2 s after a takeover.

The edges printed each request, answer, forwarded packet and byte that came off a count. `bench/thief.py` paused them. All figures are of single runs on a crowded machine.

## Each write-off, and whose lateness it was

| write-off | whose | now |
|---|---|---|
| A request is unanswered, just after a takeover | The edge's. A member that was paused in a turn read N3 when it woke, and took its successor's answer. | It asks its gate before each read. |
| A takeover's last piece | The edge's | The deposed member says whether it left. |
| A UE leaves a gNB that has been silent for 600 ms (3101) | Nobody knew | The verdict waits for the gNB, as the UEs that stay do. |
| A takeover while a gNB is that silent (3103) | Nobody knew | The successor takes over the doubt, with the rounds and their requests. |
| A gNB refuses a packet, skips a request or is silent for 10 s | Not the edge's | Unchanged |

**The whole gNB.** On one machine both members have the socket. In a run with 164 takeovers, a deposed member read it 17 times after its successor had begun, but never an answer. Three more runs, with 392 takeovers, had no such write-off either. So it was forced: the active member was stopped for 1.8 s just before it read N3, and its successor for 0.5 s just after a request.

| 600 UEs, 300 calls | write-off | wrong bills | unbilled |
|---|---|---|---|
| Without the check | Two rounds, 2.3 s after the takeover | 311 | 565 kB |
| With it | None | 0 | 0 |

That has the marks of the first sighting, whose own record is gone. A round that spans a pause has its whole backlog, which explains more than 40 ms. A pause between the check and the system call can still do it.

**A wrong guess, and another bug (3100).** Each process numbered its requests from 1, so a stalled gNB's answers to the last one looked like answers out of order. We took that for the cause, but a successor's first trial puts off any write-off. The fault goes the other way: those answers proved packets that a cut had lost, and the rig billed 1,056 bytes for 176. The numbers now go on from the predecessor's.

## The last piece

| option | verdict |
|---|---|
| An Echo Request behind each piece | A thousand a second to each gNB, and the answer may go to the deposed member. |
| Take the piece back, and count it again at that member's word | Its credit may have been spent, and a sender told that it was lost. |
| **Keep it unproven, on a path that is in doubt** | Chosen. No record and no report has such bytes, so any further fault loses them as before. `spec/lastpiece.pml` is the model. |

A member that was paused just before its write sends the piece when it wakes. So a UE loses its part at a Handover Command, or when its tunnel closes. With 170 takeovers, four successors held a piece. One was told that it had left, three that it had not, and every bill was exact. Before, 164 takeovers left one bill short.

## A UE that leaves a silent gNB

It was written off at once, since lost packets may hold a UE's last credit. That is now done only if its credit is under 16 times its unproven bytes, which is what it would use in the 10 s for which a path stays in doubt.

## A takeover beside a silent gNB

The records left out all bytes that were in doubt, since a successor bills what it inherits once the gNB answers. They now have them, and the gNB's record says how many rounds were in doubt. The successor begins with that path down, and waits for the same answers. Before it writes such a round off it restores every UE, or one that was restored later would pay. That can stall a full edge for half a second, if N3 comes back from a cut within 3 s of a takeover. A gNB that is taken out of the federation's file during such a restart has its doubtful bytes billed.

| `standard-staging` with 2,800 UEs; edges, nodes and gNBs paused for 30% of the time, 0.2 to 1.3 s at once | short bills | unbilled | overbilled |
|---|---|---|---|
| Without this, on two processors | 403 | 109 kB | 0 |
| With it, on six | 274 | 84 kB | 0 |
| Again, with prints | 0 | 0 | 0 |
| And again, on two | 10 | 11 kB | 0 |

The first and the last also broke `atomic_handover`, 32 times and twice, with the lab over a second late.

The 11 kB were to the byte what Handover Required wrote off for UEs with little credit. A gNB that wakes sends that just ahead of its answers, so the write-off now waits until the UE has left.

The first two runs had no prints, and are not traced. Their bills lacked a few frames each, which fits a stolen answer. Reading the code gave a way (3104): the gate was asked before N3's first queue was read, and not again before the second, which has the answers.

## Forwarded packets (3041)

| option | verdict |
|---|---|
| Write off each leaver's unproven packets at any overflow | Nothing tells which were handed back, and most were delivered. It is kept only for an overflow of the second queue. |
| Hold downlink and commands while N3 has a backlog | Calls would lose their cover meanwhile. |
| A second queue that is read first | A run goes to one queue whole, so its uplink would overtake the backlog. |
| **A second queue, merged with the first by the kernel's times of arrival** | Chosen. Nothing changes but what is dropped. |

That had been rejected because the kernel steers a run by its first datagram. But the steering program is given the whole run, and can walk it by GTP-U's lengths. A forwarding tunnel's TEID now has its top bit set. Answers and Error Indications go there too: a lost refusal had left its packet billed. End markers do not, since in a storm most runs have one.

`BenchmarkN3` sends and reads a packet in 149 to 175 ns in runs of 44, and in 172 to 218 with the second queue. Single datagrams take about 2.9 µs either way.

| `quick-storm`, edges paused for 5 to 70 ms | strays | read by the source | wrong bills |
|---|---|---|---|
| Before: 12,000 UEs, 30% of the time | 105 | 91 | 1, over by 5 frames |
| After, the same | 108 | 108 | 0 |
| After: 25,000 UEs, 15% | 187 | 187 | 0 |
| After: 25,000 UEs, 35%, and 6,300 stranded | 746 | 746 | 0 |
| After: 4,000 UEs, 30%, up to 150 ms, three seeds | 974 | 974 | 0 |

The five frames came back while the source's socket was full, 0.2 s before it reported so. An unpaused `quick-storm` of the old code had 211 wrong bills on the same day. It had no prints, so neither those nor the earlier 5 to 31 were traced one by one. The two that were read were over by one and three frames, which fits.

**The release of an inactive UE** waited only until the source had answered the commit, since the target did not know whether the gNBs forward directly. The source now says so, and the release waits for the end marker.

**A packet that the source cannot pass on (3102)** stayed billed: after a UE had lost its radio and been fetched by another edge, or when it was read over 2 s late. The answer that would prove it is behind it in the queue, so it now comes off the bill. The lab takes an ordinary handover's data for delivered at the old gNB, so it would call that unbilled, and it misses such data when it is lost. No run has shown the first.

## What is left of 2546

Nothing was changed. A source that has passed its last check can be paused before its write. Its target cannot tell that from a death, and must go on within 100 ms. N3 has no fence, and only the source can release the old tunnel. So no core can keep a late packet from the *old gNB*. What becomes of it there depends on the gNBs:

| they forward | the UE | could a core prevent that? |
|---|---|---|
| Nothing | Never hears it | There is nothing to prevent, though the lab counts it. |
| Voice, through the edges | Never hears it, and does not pay | It is prevented. |
| Data, through the edges | Hears it from the new edge, unless that has ended the session | Yes: drop it as voice is dropped. But any gNB that reads N3 50 ms late would then lose data in a handover. Or have the target count it anew, which needs a model and another rule in the lab. |
| Directly | Hears it late | Only by refusing direct forwarding, which a core may do. |

So the earlier claim holds for the old gNB, and not for the UE. The bug stays open. [Its bound](a-slow-edge-and-the-last-packets.md#packets-under-the-old-epoch-2546) is unchanged for a handover.

One collapsed run broke `single_owner` 133 times, `stale_rejected` 302 times and `profile_order` 9 times, by up to 0.9 s. It had 3,000 UEs and 1,500 calls on two busy processors, seed 81, and its edges were paused for 150 to 500 ms. It had no stray. So the two UEs that were read seem to have lost their cover and come up at the other edge, after which the old gNB took a packet that nobody could hear. The rest were not traced. The old code broke none of those three in its one run.

## Checks

`standard-staging` passed on seeds 13101 to 13105, on six processors. The audit's `edges` passed on two, with seed 151.
