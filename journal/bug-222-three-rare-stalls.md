# Bug 222: three stalls that were each seen once (open)

**Found by** the lab and the audit. No log of any of them was kept, so what follows are likely causes, and not proofs.

| stall | what is known |
|---|---|
| An uplink was silent for 350 ms at a gateway node's death, on shared processors. | The audit later found 70 calls silent for 335 to 357 ms at the same fault, whenever the anchors had just stalled three times: see [audit.md](audit.md). The length, the fault and the busy machine all match. That cause is fixed, and `TestANodeThatHasJustStalledStillSoonFindsAPeerDead` holds it. |
| A replica knew no leader for 90 s after an overload. | Two faults of the mesh that would look like it are fixed: see [mesh-wedges.md](mesh-wedges.md). Seven more overloads of 42 nodes or fewer on 8 processors were each over within 10 s of their load. The same words came once more, from 192 idle nodes on 8 processors: these never had a moment to spare, and 32 had known no leader after 90 s. |
| Four phones of a million were stranded at the peak, whose phones' processes ran late. | A phone counts as stranded after a second with no service. None was in those seven overloads, 13 s after the load had left. `ring-node-dies.yaml` on half of its processors stranded 10,810 while the overload lasted, and all of its 100,000 handovers then completed. So a late process is enough to explain the count. |

## The first stall, in the simulation

Each anchor replica runs for 30 ms between stalls, and the gateway node dies. A replica that has stalled gives a silent peer one more round trip, since the whole machine may have stalled. That grace runs into its next stall.
The longest silence of the uplink, over four seeds:

| each stall | no death | the death | tried: no grace for a gateway | and no patience for its lateness |
|---|---|---|---|---|
| 40 ms | 49 ms | 247 ms | 180 ms | 180 ms |
| 70 ms | 71 ms | 330 ms | 230 ms | 230 ms |
| 100 ms | 94 ms | 430 ms | 300 ms | 300 ms |
| 100 ms, and the plane and the gateways stall too | 130 ms | 825 ms | 695 ms | 565 ms |

Neither is in the code. Without the grace, every stall of a machine that has both an anchor and a gateway would move all its calls to another node, and so to another translated address. And the call still drops when more than the anchor is starved:
the verdict, the invitation and the next frame each wait out a stall at every hop.

### A witness

The grace is for a machine that has stalled whole. Another gateway node that has been heard since the stall shows that not everything has. The longest silence over eight seeds, with the anchors' queues now allowed for (bug 368):

| each stall | today | no grace once another gateway node is heard | no grace for a node unheard since the stall before |
|---|---|---|---|
| 40 ms | 199 to 277 ms | 140 to 205 ms | 197 to 266 ms |
| 70 ms | 278 to 362 ms | 178 to 262 ms | 278 to 362 ms |
| 100 ms | 393 to 497 ms | 260 to 367 ms | 354 to 484 ms |

The witness saves calls at 70 ms, and not in the marked test. It also has the cost above: a node on another machine is heard in every stall of the one that an anchor shares with a gateway. The federation file cannot tell which share one, since containers have addresses of their own.
That would move calls and their translated addresses at a common fault, to save some at a rare pair of them, so it is not in the code.

## Idle phones that a run calls stranded

`source-dies-under-slow-phones.yaml` reported one or two stranded phones on three seeds of six, with processor time to spare. Their histories show that none was stuck.

Each was idle, so it did not know that its core had died. It sent a record in the run's last 1.1 s, and took the usual steps: 250 ms for an answer, a round trip and 450 ms of probes, a retune, and the offer. It was served 0.97 to 1.22 s after it had sent, where 2 s is promised.
The lab counts as stranded any wait of over 1 s that spans the end of the run, however soon it is over. Other idle phones of the same runs waited as long, earlier, and are not counted. The four of a million may have been such phones too.

**Test.** `TestAGatewaysDeathDropsNoCallWhileItsAnchorIsStarved` shows the first. None shows the second or the third, since neither has come again with processor time to spare.
