# Judging standard UEs in the lab

The checker judges a phone by its *stamps*: the core, epoch and profile version on every answer. No 3GPP message has an epoch or a version, and an idle UE changes core with no message at all.
Yet its move is to be timed by its commit.

## Where the evidence comes from

| option | for | against | |
|---|---|---|---|
| Only what UEs and gNBs see | Trusts nothing | Cannot time an idle move. `when: {moved: 50%}` never fires. `profile_order` has no case, and overspending has no balance to be judged under. | Reasoned |
| Each edge writes its own record, judged as phones' are | No change to the checker | The edge would judge itself: a move that it only claims would count. A killed edge leaves half a gzip file. On many hosts the record is on the wrong one, under another clock. | Reasoned |
| Edges send the crowds notes over TCP | One record, and one clock | A note and the packet that it stamps travel apart, so a packet can be judged under the wrong version. | Reasoned |
| **Notes on N3, among the packets** | The same, and in order. No goroutine in the edge. | A lost note leaves a gap, so they are numbered and a gap fails the run. | Built |

The UE decides when a session begins and ends, its address, and when it leaves a cell. A gNB decides when a packet came and from which core. Notes add only what those cannot see, and complete no move: the UE must then get a packet.
So all the old judges run unchanged, and two rules are stricter. [The checker](../internal/verify/lab/check/doc.go) lists them.

The order on N3 is easy to break. When voice was given DSCP 46, the socket sent it in a run of its own, ahead of the notes, and runs failed with "served under epoch 0".

With leases or revocation broken, a run with standard UEs names the right promise, and the tests keep that. The `fencing` flaw changes nothing that a UE sees: a replay goes to the old edge, which no longer has the UE.
So no broken safeguard yet shows `single_owner` or `stale_rejected` failing for them.

## What the gNBs and UEs decide

| choice | why |
|---|---|
| Voice is not forwarded, and waits for no end marker | Real voice bearers use RLC's unacknowledged mode. The marker crosses between the edges twice, which is 32 to 52 ms by the link delays. |
| Calls are handed over in the first 30% of a window, and other connected UEs in 90% | At first all went in 30%: 6,552 handovers in 3 s, and Handover Notify waited up to 259 ms at the target. Baton's own phones move calls first too. |
| Idle UEs reselect at any time in 90% | So some speak before their context has moved, and some after. Both happen: 343 fetches at the target, and 54 moves back, in one storm. |
| A UE is released after 2 s | With a real gNB's 10 s, those that were paged after one window are still connected in the next. |
| UEs dial 300 µs apart | With 2,625 calls dialled in one instant, each needing a service request and a voice flow, about 20 were silent for up to 2 s and counted as dropped. |
| A tunnel outlasts its release by 60 ms | The crowd can read a release on N2 before the last packet on N3. Two frames of 3.7 million were then billed and not delivered. |

## Cost

The gNBs code NGAP on their associations' goroutines, and not on the crowd's loop. At 12,500 UEs and 1,312 calls the loop took 7.4 s of a 34 s run, and the collector 3.9 s.
Packets on the air are now reused, and collections wait for 64 MB. The two were not measured apart. At twice the size the crowds take 57.5 s, against 33.4 s at half before. About a third is SCTP and NGAP.
