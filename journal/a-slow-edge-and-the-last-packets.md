# A slow edge, and a handover's last packets

**The problem.** `standard-staging` overbilled a few UEs by a frame (2547). The peak's edges fell behind, and broke `single_owner`, `stale_rejected`, `atomic_handover` and 1,573 bills (204). Starved runs left downlink unbilled (2524, 2650, 792). None was traced, and the peak's files have no events of single UEs.

## How they were reproduced

The lab printed each *stray*, which is a packet that reaches a gNB after its UE has left, and what became of it. The edges printed every byte that they took off a count, and why. Three kinds of run showed the faults:

| run | showed |
|---|---|
| `standard-staging`, seed 8302, on five processors | 2547, for two UEs |
| *Pauses:* 1,400 UEs with 1,190 calls, half of them conditional, moved four times. Both members of each edge were stopped at random, for up to 350 ms or up to 2.5 s. | 2546, 2731 |
| *Starved:* `standard-staging` at full size on two processors | 2730, 2732, 2650 |

## Bills

A stray is billed at the source, and two edges must bring it to the target gNB. Each fault was a timer that ran ahead of it.

| fault | cause | fix |
|---|---|---|
| 2547 | The last state goes in frames, and a stray among the edges' messages. After a cut those took up to 1.2 s. The target spent the rest of the credit meanwhile, and released the PDU session. | It releases none until the end marker has come, or the source can pass nothing more on, for at most 10 s. A starved source seems dead, so asking the mesh was not enough. |
| 2730 | The source gave up on the end marker after 500 ms, and closed its forwarding tunnels. The marker and the strays were waiting in its own socket. | It first reads N3 as far as the answer to one more Echo Request. |
| 2731 | A target gNB closes its forwarding tunnel after 100 ms, and refused late data. | Each Error Indication stands for one more of the last packets, which goes on the ordinary tunnel. A clock would have left a pause between its reading and the send. |
| 2732 | The lab's. A UE lost its radio link in a handover, and its target gNB had taken its strays. The lab asked that the UE hear them. | A gNB's taking is delivery, as for any other packet. |

**Wrong guesses.** Commit 7877671f is of the edge's rig and of direct forwarding, so it had no part in 2547: the product was wrong. And 586 strays of conditional UEs with little credit were all heard, which seemed to clear the end of the credit. That needs a slow link too.

**Unbilled downlink (2650, 2524, 792).** In the starved run 45,922 bytes were unbilled. That is to the byte what one successor had taken back, at a takeover that no fault had caused. Twelve UEs lacked 1 to 11 packets. Three lacked 52 to 170, and 170 frames are the 15 kB of 2650. A member asked whether it might send once for each turn, and a turn with a backlog has many pieces. One that was paused in the first sent all the others after its mirror had taken them off the bills. It now asks before each piece. That cause is from the code, and the run has no record of the pause itself.

A seed of the pairs' faults showed one more cause (2733). A packet for a gNB that is slow to answer brings an Echo Request, and that had the packet's label. If the turn never left, the packet came off the bill twice.

A takeover that starvation causes still leaves its one piece. That is a stated limit, but the lab allows it only for takeovers that a scenario orders. The peak had twelve others. With the fixes, a run with pauses of single members had nine, and exact bills. The starved run broke no promise. A starved audit, seed 151, lacked 1.3 kB for one UE, where it had lacked 2 to 18 kB for three.

| pauses of up to 350 ms | bills wrong | `single_owner` | `stale_rejected` |
|---|---|---|---|
| Before | 5 | 28 | 41 |
| With 2547, 2730, 2731 and the first rule below | 0 | 12 | 16 |
| With the second too, beside other load on its five processors | 0 | 81 | 96 |

With pauses of up to 2.5 s, the second rule took `single_owner` from 190 to 0. These are single runs. A pause that strikes a waiting turn gives dozens at once.

## Packets under the old epoch (2546)

A target goes on 100 ms after its UE has come, with no word from the source, or a dead source would drop the call. A source that has stalled must therefore not deliver as if nothing had happened. It had three ways to.

1. **It read its packets before N2.** It now counts none for a lent UE unless it has acted on every status transfer that came 40 ms before.
2. **An empty socket did not mean that it had heard all.** A gNB's SCTP stops in the stall, and the rest took 100 ms to come. After a stall of 100 ms those UEs now wait for fresh uplink, or for half as long as the stall lasted.
3. **The packet had been counted before the stall, and leaves after it.** A frame that comes back from the old gNB over 50 ms after the last was counted is now dropped, and written off. Nobody could play it. That is exact, since the Echo Response that would prove it comes behind it. Data is left: to drop it would turn a late packet into a lost one.

Side by side, on two processors each and with 160 pauses, the third rule took `single_owner` from 23 to 5, and `stale_rejected` from 28 to 5. It wrote off 4,724 frames, and every bill was exact. The five were not traced to data one by one.

**No core can close the third for every gNB.** Take a source that has passed its last check, however late that is, and is paused before its write. The target cannot tell it from a dead one, and must go on. N3 has no fence: a gNB takes any packet for a tunnel that it has, and only the paused source can release that tunnel. If the gNBs forward directly, no edge sees the packet again. A slow N3 or a lost status transfer has the same effect with no pause at all.

**The bound.** It takes a UE that is still served 40 ms after its command, and a source whose output or N2 is then held up for over 60 ms. It concerns only the turns that were counted and had not left: at most 45 ms of them while there is a mirror. The core carried each packet while its epoch was valid, within the source's slice of the credit. The UE gets it late and once, and pays once. No run doubled a packet or a byte.

| option | why not |
|---|---|
| Look again just before the write, and drop and take back what is late | It narrows the window from some turns to one system call. But an edge whose turns all take 90 ms would then silence every call that has its command, and those are heard today. |
| A target that has gone on drops the strays, and the source takes them off its count | Exact where the gNBs forward through the edges. But a stray can come back before the source has frozen, and its bytes may be reported by then. Freezing at a stray would drop the calls of gNBs that forward early. |
| The target counts strays, and not the source | It cures that, but the same bytes can then be spent twice. It needs a model. |

## `standard-staging` since

Five new seeds, 9751 to 9755, ran at full size on five processors of a crowded machine. All kept every promise, with exact bills. Three passed. Two dropped 2 and 4 calls of the first group just after the cut, where the lab itself was 16 and 18 ms late. A sixth, before the last fix, ran 1.3 s late and collapsed. Its bills were exact, and it broke `revocation` 7 times and `stale_rejected` twice.

## The wrong bills that are left

[Most have since been fixed](late-proof.md).

Beside busy loops, a scaled `quick-storm` broke `usage_exactly_once` for 18 to 116 UEs, and for 841 with the lanes' helpers off. Those records were not kept, nor was that of the collapsed `standard-staging`, seed 9741. The one kept record had 24 UEs overbilled by a frame or so. Its five examples had left a stalled source, and it was older than the fixes above.

So they were played again, once each, with a print for every stray and for bytes that came off a count. `bench/thief.py` made the pauses. The first run lacked the fix of 3040.

| run | pauses | wrong bills | kind |
|---|---|---|---|
| `quick-storm`, 12,000 UEs, four shared processors | Edges: 30%, 5 to 70 ms | 12 over, by 1 or 2 frames | Overflow |
| `quick-storm`, 4,000 UEs, two | Edges: 20%, 5 to 110 ms | 1 over, by 2 frames | Lost radio |
| `quick-storm`, 2,000 UEs and 810 calls, two | Edges: 15%, 20 to 130 ms | 216 under, by a packet | Takeover |
| `starved-edge`, two | Edges: 70%, 10 to 60 ms | None | |
| `standard-staging`, seed 9741, two | None; the lab ran 0.4 s late | 1 over, by 3 frames | Lost radio |
| The same with 5,500 UEs, two | Edges, nodes and gNBs: 35%, 0.2 to 1.3 s | 861 under, by 988 kB of 150 MB | 110 takeovers, silent gNBs and a lost answer |
| The same, five | Edges and nodes only | 579 under, by 370 kB | 88 takeovers and a lost answer |

- **Takeover: a stated limit.** A successor had taken back a packet for each of the 216 bills. The lab allows that only where a scenario orders the takeover. We left it so, since a takeover that nothing ordered should fail a run.
- **Silent gNB: a stated limit.** A gNB that is paused for 600 ms seems cut off. Its unproven packets come off the bill if their UE leaves or the edge is taken over, though it delivers them when it wakes. The prints show the first. They do not cover the second, and 150 of the 861 bills had no print of a loss. One of those was read, and fits it. With no gNB paused, every wrong bill had a print.
- **Lost answer: a stated limit, with a cause that is not traced.** Once in each of the last two runs, an edge wrote off a whole path, about 2 s after it had taken over. Neither end reported an overflow. That explains most of the 579: three or four frames as a rule, and up to 16 kB, which is more than the stated 40 ms unless a backlog left in them. We guess that the deposed member read an Echo Response. It is the first thing to trace next.
- **Lost radio: a stated limit.** The UE lost its cover before a late Handover Command, and came up at the other edge by itself. The old gNB forwarded its frames to a tunnel that was closed by then. They had reached that gNB, so they are billed, but the lab counts a stray only at the target.
- **Overflow: bug 3041, open.** All 14 frames were handed back within 3 ms. The source never read them, and reported an overflow of its socket 12 ms later.
- **Inactive UE: bug 3040, fixed.** It was found by reading, and shown in the edge's rig. The lab's gNBs release a UE after 2 s, and a target can be further behind than that. No run was traced to it. The first fix waited for the end marker, which never passes an edge if the gNBs forward directly. So the release now waits only until the source has answered the commit, unless something has been forwarded.

| option for 3041 | why not |
|---|---|
| After an overflow, write off what is unproven for each UE that has its command | The edge cannot tell which packets were handed back. Most were delivered, so it would make more bills wrong than right. |
| A socket of their own for forwarding tunnels | The kernel steers a run of datagrams by its first, and the Echo Response could overtake them. |
| Count a stray at the target | It needs a model: see above. |

**Seed 9741.** The plain replay broke neither `revocation` nor `stale_rejected`. The two with long pauses broke both, and the second broke `single_owner` once. Of the first's 21 cases of `revocation`, 18 were UEs that passed a balance, by 1,073 bytes in all, which fits unbilled downlink that was spent again. Three were balances that took 5.2 to 6.0 s (bug 89). Its three cases of `stale_rejected` were up to 6.5 ms late, which fits 2546. Whether the original run's were of these kinds is not known.

**The fourth peak** had no report. Its bills ended 39,072 bytes short of 52.5 GB, which is exactly 444 frames. Its logs have four takeovers, of about 830 calls each, so that fits the limit. It is a net figure, and could hide bills that are too high.

## Outboxes that do not drain

The third peak ended with 4,300 records in outboxes, and bills that were 2.3 MB short and had long stood still. A run with pauses ends likewise, for 40 s after its bills are exact. There 98% of the records are phones' reports of silences, for their histories, which share the counts' stream. So that figure is no sign of lost usage. The peak's own records were not kept. It had at least 18 takeovers and lacked the fix of 2650, which may explain its 2.3 MB. That is not shown.

## `atomic_handover`

The lab fails it if a UE is unserved for 5 s. The peak's five examples begin as their window closes, as do the starved run's 17. Those 17 had lost their cover before a slow edge had moved them, and were served 6 to 8 s later. That is lost time: no handover was half committed.

## 2523's rest is no fault of its own

A phone states its spend, and is switched off before it has handed in its last downlink. If more of its open uplink arrived than that, its bill passes its spend, and nothing shows the home that any is missing. It can spend that downlink again, and no more. Those bytes are never billed, so the promises allow just that of any phone that is switched off. A count of downlink in its word would close this one case, and leave the common one.
