# Pairs in the lab and the audit

**The problem.** The lab's gNB kept its UEs through an edge's restart, which none of four real gNBs does, and its checker excused every outage of an edge. So the lab passed what a carrier would have seen fail.

Now each edge has two members, a gNB drops its UEs with its association, and only a fault of both members excuses an outage.

## The notes

No 3GPP message names an epoch, so an edge in the lab sends its crowds notes on N3. A takeover can keep a turn's records and lose its output. The checker would then miss a commit, and call a UE stranded that is not.

| option | why not, or why |
|---|---|
| Send notes ahead of the gate. | They would tell of turns that the successor never had. |
| The crowd asks for what it has missed. | It cannot know that the last ones are missing, and an answer would come behind later packets. |
| The successor describes every UE afresh. | 25,000 datagrams in the very takeover that is being timed |
| **Keep the last 150 ms of events as records, which the successor sends again.** | Chosen. Each has its first sender's serial, so it counts once, also if a paused member wakes and sends it a third time. |

Notes of packets' stamps are not kept, since a successor notes each UE's afresh. A woken member's are ignored.

## Three things that the lab had to learn

- The process that holds an edge's sockets outlives the edge by 10 s, and is no child of the runner's. It kept the next run from its ports. It now waits on a lock that the runner holds, which the kernel frees even after SIGKILL.
- A mirror's packet loop does not run, so its recorder looked dead, and "explained" every silence (2266).
- The first audit with pairs also wiped both members' disks where the old schedule had wiped only memory. An idle UE was then paged by nobody for 8 s. That is another fault than `edge_lost` names, so the schedule keeps the disks.

## What the lab does not show

Both members are on one host and share their sockets, so datagrams wait for the successor and are not lost. No address moves; `test/operator` has that, across namespaces.
The lab delays a datagram inside the process that receives it, so a member that yields takes 3 ms of downlink with it.

## The first runs

They had eight processors of a machine that others kept at a load of 40 to 140, so they find faults and measure nothing. Each had a later build than the one before.

| `edge-deaths` | UEs | result |
|---|---|---|
| Seed 61 | 6,000 | 22 of 630 calls dropped, all as they moved to an edge that was being taken over. Handovers were not yet records. |
| Seed 63 | 6,000 | Passed. The longest silence was 224 ms, and 176 bytes were unbilled. |
| Seed 64 | 12,000 | 1,245 of 1,260 calls dropped, with the processors full. No promise was broken, and no association lost. |
| Seed 65 | 8,000 | Passed. The longest silence was 209 ms. |
| Seed 66 | 12,000 | With calls in intervals, 54 of 1,260 dropped. The longest silences were between two UEs (bug 2204). No promise was broken. |
| Seed 67 | 12,000 | 59 dropped, and the lab was the limit. No promise was broken. |
| Seed 9412, on 15 processors | 25,000 | It collapsed in the first storm, and 2,624 of 2,625 dropped. One bill was wrong: bug 2270. |

With 25,000 UEs at rest, a successor's first turn came after 180 to 220 ms, and 956 of 1,000 calls dropped. That led to [its cheap index](resuming-an-edge.md).

| the audit's seed | `edges` | `edge_cores` |
|---|---|---|
| 201 | Silences of up to 436 ms, and the UE of the wiped disks | [Bug 2267](bug-2267-credit-was-held-after-a-restart-under-another-edge.md); time was not judged |
| 202 | Passed | Bug 2268, before any fault |
| 203 | Time was not judged. UEs waited 15 s after `edge_lost`, as at 204. | Time was not judged. One attach took 15 s. |
| 204 | UEs waited 15 s after `edge_lost`: the test gNB lost a first message that came before its NG Setup Response. | Passed |
| 205 | One UE waited 17 s after `edge_lost`, as at 204. | Bug 2269 |
| 206 | Passed | Two UEs that were switched on 18 ms into the run took 16 s to attach. That fits bug 2205, whose fix this build lacked. |

## Bug 2270: a local call's uplink was 1,408 bytes short

It was seen in 1 of 32,183 bills. A prepaid UE called another UE of its edge. The receiver's downlink was billed to the byte.
The sender's uplink matched it, record for record, until the edge's planned restart, and was 1,408 bytes short from then on. So receipts were lost, and the count of downlink was not.

The receiver had been handed over 5 s before. Just 1,408 bytes of its old epoch were booked after that handover, and it heard nothing in the last 2 s before the restart.

**The cause,** found by reading and then reproduced on one phone. When a source's verdict is 2 s late, the target takes a checkpoint that leaves the listed bytes out. If the verdict then proves them, only the books were written again. Those always have the downlink's count, but a saved receipt only if its sender has been heard since the checkpoint. This receiver heard nothing from 39.3 to 45.5 s. So the successor went on from the checkpoint's receipt, and the home keeps the greater reading. Such a verdict now has a checkpoint taken. That the run took this way is inferred from its figures; it was not played again.
