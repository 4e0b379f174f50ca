# A second reading of the release

A reader who wrote none of the code looked for counter-examples to the changes from 0db2a7e5 to f6874468, and to a few later ones. Two were found. A verdict rests on reading alone unless it names a run.

## Checks that accept more

| Change | Verdict |
|---|---|
| 28a8e138, 46b99f6d: the simulation waits up to 38 s after an edge's loss for spares | **Stands.** A target does keep a UE for 30 s (`stagedPatience`). All else must have been at rest once within the old 20 s, and everything must be at the end, so a leak still fails. It now misses any staged grant that goes between 20 and 38 s after such a loss, also one that has nothing to do with that edge. |
| 7fa5396f: a write-off is allowed when an edge learns of an association's end from the next | **Stands.** Both ways end in `dropAssociation`, which doubts the path. The allowance is that of the other way, from the request before to the request after, and excuses no overbilling. The limits named only a gNB's death, and now name this too. |
| cdc072af: `late_owner.yaml` stalls the old owner, where it delayed its links | **Stands.** The flaw and both assertions are the same. The run with the fence no longer meets a delay of 600 ms. |

## Checks that changed without a word

Every line that the range removes from a test, a checker or a scenario was read. Those of 68692f42, which moves 1,112, were compared as a set: all that is missing went into shared helpers.

- **790895a4** gave a UE one more second to lose its session in `TestAUEHearsItsForwardedFrameThoughItsCreditEndsFirst`. All three cases pass with the old bound, which is back.
- **4750fffc** narrowed the test of 2870, which was minutes old, from any delayed beats to a paused leader. The product was narrowed with it, and [the fault's row](faults.md) says why. Beats that a link delays are not covered.
- **d0848ff9** leaves the simulation's edge without `HeardN2`, so only the edge's rig tests the hold of 2546.
- **293dbcdd** has the rig expect a bill for a packet that a gNB refused and was then sent again. The comparison is as exact as before.

## The product

| Change | Verdict |
|---|---|
| abd47791, 6b9af837: sealed copies | **Sound.** The copy's key, the claim and the pad have labels that nothing else uses, and the claim leads to neither the key nor an epoch. AES-GCM draws its nonces, and each epoch has its own key. The pad comes from a K_AMF that only RES* unlocks, and a fresh RAND makes it new each time. The clear head is not authenticated, but a wrong epoch gets a key that opens nothing. A keeper that is asked about a stranger can challenge it, and so open that copy, as the security page says. |
| `peer.KeeperVector` | **Gated.** It goes only to an edge that has shown a claim, and the home's replicated level decides whether a claim counts. Before level 6 a new replica refuses one just as 0.7.0 does, so their logs agree. Until then no keeper can rescue a UE. |
| `admission.Report.Proof` | **Gated.** It is a trailing field, written only at level 6, so 0.7.0 never sees it. See 3021. |
| c151dbc2: an anchor's `Full` note from any far end | **Gated,** though not where it is sent. A 0.7.0 node would pass it to the phone, which would give up even an established call. But it needs `transit_calls`, which the federation file refuses before level 6. |
| 9eb99e51: bars and new keys go to withdrawn grants | **Stands.** Both are gated, and the log ignores a recall of every epoch. A snapshot restores the grants in another order, but each goes to its own shard's feed. |
| 77284803: all downlink is held after a late cancel | **Right for the bill, and it can drop a call.** See 3020. |
| 67c3968c: a request has no packet's label | **Stands.** Nothing else goes on N3 within a delivery. |
| 2790, 2791: waits at the gate | **Stand.** Every turn leaves by the courier, also without a mirror, so its record has no holes. |
| 2792: a stalling mirror waits 150 ms | **Stands.** A longer wait weakens no fence. But it adds 100 ms to the 200 that a full edge's calls already hear, so a real death can then drop them. The limits now say so. |
| 6f01fb12: turns of 4 ms | **Stands.** Its test follows the new rule, is as exact, and has one more case. No test covers the threshold of 2,000 UEs. A UE that leaves over 1 s after its command may meet long turns, until it has arrived. |
| 2793, 2794 | **Stand.** Voice either way counts as a call. Lost segments are still sent again, and count against the window while reports show loss. |
| 2950, 2951, 2953 | **Stand.** A timer ends each wait for a frame, after 60 ms. 2951 sends only frames that 0.7.0 knows. |
| 2952: frames also try a link on probation | **Stands.** Frames between edges already went on both legs, so each is taken any number of times. |
| 2954, 2955: idle moves | **Stand.** The target of a late UE may now take it unchallenged for 5 minutes after its window, not 15 s. It has that UE's checkpoint in the clear anyway. |
| 3040: an inactive UE waits for its forwarded packets | **Stands.** That wait ends within 10 s. This reading missed that its first form held up releases where gNBs forward directly; the package's tests found that. The second form does not cover a first packet that a source reads only after it has answered the commit. |
| ebe4a270 (2873): an RP-ACK outlasts a takeover | **Stands.** Only edges' records change, under a new format. A successor's acknowledgement names no home, which level 6 does not need. Before level 6 the core drops it, so 2873 remains until an upgrade is finalised. |
| 9d867ace (3002): one replica's queue ends no call | **Stands.** A lone queue is forgotten slowly, so a link that turns thin just after one has its calls thinned for longer before any is ended. |

## A UE that comes back from a dead target (3020)

A gNB sends its status transfer, the UE fails at its target and comes back, and the gNB cancels. Since 77284803 the source holds all downlink until the target says that it has given up, or the UE speaks. A dead target never says so, and its death is a likely reason for the UE's return.

In the rig, with a postpaid UE and a frame every 20 ms from the data network:

| The UE's uplink | First downlink after the cancel, without that commit's condition | With it |
|---|---|---|
| Every 20 ms | 20 ms | 80 ms |
| Every 160 ms | 20 ms | 200 ms |
| None | 20 ms | None in 2 minutes |

The doubt ends after 60 s, but nothing then takes what was kept. A UE that goes idle is reached again, in 5 s, without those packets. By the code, prepaid UEs and calls between phones were already held so.

It stays open. To take the condition out, or to bound the hold, brings back 2915, a packet that is delivered and billed twice. A fix needs a proof that the UE is there which does not wait for its uplink.

## A budget that never ended (3021)

A replica offers its proof for half of a budget's life, so that siblings cannot keep each other's alive. But one that took a budget over offered it as if it had just reached it. Two restarts 4 s apart put three replicas out of step. Whenever one's budget ended, another was offering its own.

With the calls at two thirds of the budget, all three still had it a minute after the shortage. Meanwhile every call since the old surge counted as part of it. A replica now offers only a budget that it has itself seen reached.

## The outside check's allowances

Another reader took 3ad8f42e and ffd6efab, by reading only. The allowances for strangers' 4 kB, the gNB's 20 ms and the BYE stand. These were wider than their reasons, and have since been [narrowed](outside-check-of-the-release.md#narrower-rules):

- One stall of the recorder excuses a silence of any length. It should excuse only its own length. The full run excused none by it.
- Any gap of 200 ms near a drop in a history justifies that drop, however long, though a drop needs 300. A silence that begins in a call's first second need not be listed, which the manual does not say.
- A move may be listed late if its source was severed too, and not only if its target was dead.

The allowance of 4 s for a retry was not read, and the judge of credit [only later](second-reading-of-the-last-changes.md#the-judge-of-credit). 045e8eb1 and b6856ca7 stand. So does ea6e7985's limit, though its case of a bar is known only from the code. 395c30e4 leaves the gap that is noted above.
