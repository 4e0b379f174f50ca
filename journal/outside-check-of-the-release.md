# The outside check of the release

A model that wrote none of the product listed what the brief and the manual promise, recorded what clients sent and got while things failed, and judged the record. Every verdict here is model-labelled.

**[The last run](#the-last-run) flagged only histories.** The tables before it are of the first full run, **of 546f4464,** for 629 s, with 2.3 million packets and 10,789 handovers. It flagged no dropped call, and no wrong bill, credit, text, address or bar. The model agreed in all 1,441 rounds of credit, and in 1,320 to the byte.
It flagged two histories, 2872 and 2874, so the check exits 1. Fixes landed after it began, among them 2873, 3002, 3021 and 3040. After them there was time only for 120 s, on 045e8eb1, with 14 faults and no restore (`--seed 8 --seconds 90 --no-restore`). That too flagged only histories: 2872 for two calls, and 2875.

The run took 12.5 minutes, of which 1.5 were the build. Its processors were 42% busy, and stalled in 7 of its seconds, which excused no call's silence.

    sudo test/outside/run out --seed 7

## The record

Two ground cores and four planes have three nodes each, behind links with delay. There are two gateway nodes, Kamailio, and a roaming partner, all on five processors. Three edges are pairs, with a network namespace for each member, and their UEs fill four lanes. The fourth has no mirror, and its plane a budget of 9 calls.

167 standard UEs call, text, download, buy credit, are barred, roam, dial the emergency centre, and call by SIPp. Their cells change core every 10 to 20 s, by ordinary and conditional handovers, and a quarter of those moves are not announced. Another 8,600 are idle, change core about every two minutes, and are paged ten a second.
An application texts, a job exports the bills, and another posts the webhooks. A month ends after four minutes. After six comes a planned restore, with traffic until the edges stop.

Two seeded schedules of faults run at once, and strike just as a cell's calls move.

There were 106 faults: crosslink 3, feeder 2, gateway-cut 3, gateway-kill 3, gateway-pause 3, gateway-reboot 3, isolate 3, leader-cut 2, leader-empty 2, leader-kill 4, leader-old 3, leader-pause 4, lossy 2, member-cut 3, member-empty 4, member-kill 8, member-old 3, member-pause 9, member-reboot 4, member-restart 4, member-stop 4, mirror-cut 4, mirror-kill 5, mirror-pause 4, node-empty 1, node-kill 2, node-old 1, node-one-way 2, notify-kill 3, pair-kill 3, plane-kill 2, small-kill 3.
A `member` is an edge's active one, and `small` the fourth plane's leader. `empty` and `old` bring a process back with such a disk. `isolate` cuts a plane off with its edge for 6 to 9 s.

The judge shares no code with the product, and reads none of its counters or logs. It takes two things from an account as excuses: held credit, and whether a plan is slowed, which another rule checks. The gNBs and UEs are the project's test ones, which share its libraries (945).

## The promises that were judged

| promise | rule | cases | flagged |
|---|---|--:|--:|
| Packets | No packet of a flow arrives twice | 21,464 | 0 |
| | Each reaches whom it was for, whole and from its sender's address | 21,464 | 0 |
| | No RTP frame arrives twice | 178 | 0 |
| Calls | A call is heard within 3 s | 694 | 0 |
| | A call is never silent for 300 ms | 326 | 0 |
| | A severed call is back within 15 s of the fault's end | 147 | 0 |
| | An IMS call is never silent for 300 ms | 174 | 0 |
| | An IMS call by number is heard within 5 s, each way | 150 | 0 |
| | An IMS registration takes at most four tries | 24 | 0 |
| | With no fault it is ended by its BYE | 23 | 0 |
| `atomic_handover` | A handover comes about within its window | 963 | 0 |
| `identity_and_address` | A UE keeps its session and address | 16,127 | 0 |
| | No two UEs hold one address | 18,861 | 0 |
| | With no fault, an idle UE is paged and gets its packet | 2,711 | 0 |
| | At the end a UE is reached, each way | 3,078 | 0 |
| Faults | No process ends unasked | 2 | 0 |
| | After a fault its nodes are ready, and its pair is whole, within 45 s | 106 | 0 |
| | No fault ends a gNB's association | 106 | 0 |
| | gNBs and UEs find nothing against the standards | 1 | 0 |
| `revocation` | A bar stops all but emergency traffic within 5 s | 190 | 0 |
| `cut_off` | A cut-off core refuses attaches | 5 | 0 |
| | A cut-off core refuses handovers | 1,164 | 0 |
| | A cut-off core acknowledges no text | 22 | 0 |
| | A cut-off core goes on with calls between its UEs | 4 | 0 |
| Emergencies | An emergency call is never silent for 300 ms | 336 | 0 |
| | An emergency call reaches the centre within 8 s, whatever the bar, credit or SIM | 140 | 0 |
| | An emergency session reaches nothing else | 145 | 0 |
| | It is listed, with its caller and address | 164 | 0 |
| | A caller with no SIM is billed nothing | 1 | 0 |
| Admission | A shard carries its budget of calls, and at most one more for each replica | 435 | 0 |
| | It does not leave half of its budget unused for 4 s | 415 | 0 |
| | An admitted call gives way only to an emergency | 357 | 0 |
| Bills | A charging record comes once | 21,592 | 0 |
| | A ledger has no gap | 4 | 0 |
| | An epoch has one owner, address and subscriber | 19,813 | 0 |
| | Nothing is billed that was not delivered, nor any emergency | 17,530 | 0 |
| | All that was delivered is billed, but for the limits | 17,530 | 0 |
| | An IMS call's seconds are billed, to one for each call and takeover | 8 | 0 |
| Roaming | A partner gets just its roamers' records | 1 | 0 |
| Credit | An account begins with its balance and its allowance | 64 | 0 |
| | An account says `slowed` just when nothing is left | 610 | 0 |
| | Each part of the credit is the model's, to the byte | 1,320 | 0 |
| | Each part of the credit is the model's, within its bounds where a change races | 121 | 0 |
| | Prepaid service stops at the credit, and leaves no debt | 811 | 0 |
| | Credit can be used at full speed | 67 | 0 |
| | Most of it can beside a fault | 527 | 0 |
| | A month is renewed once, at its midnight | 636 | 0 |
| | With nothing left a plan is slowed, and goes on | 96 | 0 |
| Webhooks | A webhook is signed, and a repeat is the same | 422 | 0 |
| | A notice is posted until it is taken | 358 | 0 |
| | A share of an allowance makes one notice, once it is used | 112 | 0 |
| | A balance that falls low makes one notice | 775 | 0 |
| Texts | A repeated request gets the first answer | 165 | 0 |
| | A text comes as it was sent, to its number, and not if it was refused | 4,529 | 0 |
| | It comes once, unless its acknowledgement was lost | 4,529 | 0 |
| | It comes after its sender's earlier ones | 4,529 | 0 |
| | It does not come after its validity | 330 | 0 |
| | A saved text is delivered, or its sender is told why not | 4,874 | 0 |
| | It has one report, if that was asked for | 4,030 | 0 |
| | A report is true | 4,030 | 0 |
| | Each saved SMS is billed once | 58 | 0 |
| Histories | A history has each attach, with its address | 1,171 | 0 |
| | It has each handover to another core | 4,087 | 0 |
| | It has each drop of over a second | 96 | **2** |
| | It has each sale once | 193 | 0 |
| | It has no drop that nobody heard | 161 | **1** |
| | It has no move of a connected UE to a core that it did not reach | 939 | 0 |
| | Its usage adds up to the bill | 660 | 0 |
| | `who-had` names an address's holder alone, also after the restore | 300 | 0 |

A call's cases are its ways. A call is *severed* if its plane is cut off or killed whole, or both members of its edge are killed. The bounds of 3, 5, 8, 15 and 45 s are the judge's, but for a bar's.
The model of credit replays each subscriber's delivered packets, sales, expiries and renewal, from one reading of its account to the next. Where a change races the traffic, it tries that both early and late.

Each of the 70 rules flags a record that is damaged for it. Of the bills, 19 were short within the limits, and three texts came again after an acknowledgement that may have been lost.

## Findings

| bug | what a client saw | state |
|---|---|---|
| 2870 | A takeover just as the plane's leader was paused put a drop of about a second in the history of every call. They had heard 80 ms. | Fixed |
| 2871 | So did a takeover 2 s after a gateway node's pause, for the calls that had gone back to that node. | Fixed |
| 2872 | A dropped call between two UEs was missing from one history, or both. In the full run the far UE's plane was cut off for 6 s, and this one's edge had a takeover meanwhile. | **Open** in part |
| 2873 | A UE got an SMS twice. It had acknowledged that during a takeover, and deregistered 200 ms later. | Fixed after the full run began |
| 2874 | Both members of a handover's target edge were killed 0.1 s after the request. The call went on at its source, and its history has a drop of 3.2 s. | **Open.** It was seen once, and has no short case. |
| 2875 | A history had a drop of 7 s, dated 1.3 s after its plane's leader was killed. The call had no silence then. | **Open.** It was seen once, and is not traced. |

## The repeat that failed

The whole check was played again on 1a09c4aa, for 630 s with 111 faults. **It failed,** and its record was not kept. No bill, credit, text, address or bar was wrong.

| bug | what a client saw |
|---|---|
| 3060 | Two IMS calls were silent for 0.56 to 0.64 s, both ways: 4 cases of 196. One's active member was killed beside a lossy link. The other's was paused for 0.7 s. |
| 2872 | Two drops were missing from histories. |
| 3061 | A history had a drop of 310 ms that nobody heard, at a gateway's pause beside a takeover. |

## The earlier runs

| seed | commit | time | faults | rounds of credit flagged | other flags |
|--:|---|--:|--:|---|---|
| 1 | 0db2a7e5 | 230 s | 22 | 0 of 449 | Only the check's own |
| 2 | 0db2a7e5 | 641 s | 106 | 0 of 1,470 | Two calls, and a prepaid UE: see below |
| 3 | 08bf6823 | 631 s | 104 | 0 | 2870 to 2872. Other work took its processors, and many calls dropped. |
| 4 | d0848ff9 | 631 s | 95 | 0 | The same. The recorder stalled for 13 s in all. |
| 5 | 6f01fb12 | 631 s | 106 | 0 | 2871 and 2872 |
| 6 | 3ad8f42e | 506 s | 83 | 0 of 1,171 | 2873 |

Three things were seen and not traced.

- Three calls were silent for 0.35, 0.42 and 0.39 s as an active member lost its link or its machine: in seed 2, an emergency call just as it arrived, and an IMS call in a conditional handover; in seed 4, a call between two edges. The recorder did not stall then. Twenty takeovers aimed at those moments gave at most 173 ms, and seeds 5 and 6 had no such silence.
- In seed 2 a prepaid UE could not use its last 13 kB for 4.5 s, beginning 5.5 s after a cut that met its handover. It used them at its next try. That fits the 15 s for credit in flight, but nothing had been sent for 8 s.
- In seed 6 a history had a move from plane-2 to plane-2, when the handover's target was dead.

## What was the check's own

Each of these changes lets the judge accept more, or changes the load. Nobody else has read them.

| flag | why it was no finding | change |
|---|---|---|
| 14 calls on a budget of 9 | A call that ends a pause of under a minute is always admitted. | The diallers register afresh between calls. |
| Half the budget unused for a second | Four calls had just ended, and a refused one waits 3 s. | It must last 4 s. |
| 41.5 kB unbilled | That UE had passed 1 MB from strangers, whose first 4 kB are then free. | Its plan has a higher limit. |
| Handovers that never came, and a UE that could not be paged | The gNB asked for a handover or a release before its Handover Notify, or kept a UE with no bearer until that lost its radio. | It waits 20 ms, and releases such a UE. |
| IMS calls that SIPp did not finish | SIPp ends at its first answer to a BYE, or at a stray one. | A call is judged by its RTP, and its BYE only with no fault. |
| Drops in a history between two calls; none for a call's first second | The pause is a silence, and a call that has just begun has no witness yet. | Both pass. |
| A move that was listed 6 s late | Its target was dead. | Then 15 s pass. |
| Six moves to a core whose gNBs the UEs had not reached | Their own core had been killed during an announced move, so their edge used the other, as the manual says. | Just that passes. |
| Silences in seeds 3 and 4 | The machine stalled. | Time is not judged for 2 s after a stall of 60 ms, or a tenth stolen. Those silences are counted. |

## Narrower rules

These came after the runs above, from [a second reading](second-reading-of-the-release.md#the-outside-checks-allowances).

| was | is |
|---|---|
| A stall excused any silence that began within 2 s of it. | It excuses its own length. |
| Any gap of 200 ms near a listed drop justified it, and so did a pause between calls. | One way of a call must have been silent for 280 ms, from at most 300 ms after the drop's date. IMS calls are judged too. |
| A drop had to be listed from 1.2 s on, but not in a call's first second, nor for a UE that lost its radio. | It must from 0.5 s on, once the call has been heard, unless both UEs lost their radio. That now holds for IMS callers too, but not for SIPp's callees, which only echo. |
| A move could be listed 15 s late if either core was severed. | Only if its target was. |

## Runs with the narrower rules

Each took about 635 s, with 98 to 111 faults. None flagged a bill, credit, a text, an address or a bar.

| seed | build | false drops | ways of calls whose drop is missing | other flags |
|--:|---|--:|--:|---|
| 21 | 1a09c4aa | 90 of 183 | 16 of 179 | 3060 for one call, and 3180 for three |
| 22 | The first half of [the fix](what-a-witness-of-a-drop-knows.md) | 6 of 60 | 0 of 68 | 3060 for two calls |
| 23 | All but 3189 | 1 of 50 | 2 of 64, both of a callee that only echoes | None |
| 24 | All of it, on the main line just before da5c0dda | 0 of 76 | 4 of 124, of two UEs (3188) | None |

The first three still judged such callees. Each of the four runs exits 1 under these rules.

## The last run

It was of a18cd508, after the last change of code but for 3063's, with seed 31: 630 s, 98 faults, 2.3 million packets and 11,123 handovers. The recorder never stalled. **It exits 1,** by two of its 73 rules.

| rule | cases | flagged |
|---|--:|--:|
| A call, an emergency call or an IMS call is never silent for 300 ms | 858 | 0 |
| Each part of the credit is the model's | 1,488 | 0 |
| Every other rule of packets, bills, credit, texts, addresses and bars | | 0 |
| A history has each drop of over half a second | 128 | **4** |
| It has no drop that nobody heard | 79 | **3** |

The four are both ways of two UEs, each with a takeover while a plane was cut off (3188). The three all came as both members of an edge were killed (3062). One of them was a second line for a true drop, dated 1.6 s after the first.
bb421926 had changed how such drops are dated, and seed 24 had none before it. So it is the first suspect.

## Not judged

- **The main job's load.** About 50 calls and 3,600 packets a second fill no edge. Storms of 25,000, overload and the gap's bounds are the lab's.
- **`single_owner`, `stale_rejected` and `profile_order`** as such, since no client sees an epoch. Only their effects are judged: doubled or stray packets, addresses, bars, and the epochs in the bills.
- **Bills to the last packet.** What was delivered within about 0.1 s of any active member's failure, or of a gateway's reboot, may be unbilled.
- **Clients:** native phones, real gNBs, SMPP, PostgreSQL, and an IMS whose Diameter node is away for long. The partner never fails, and its AUSF is Baton's.
- **Changes:** a restore from a backup of a running federation, upgrades, growth, deletions, new keys, changes of plan, `set-balance`, and free destinations.
- **Faults:** a cut that outlasts the lease, the loss of both members' machines or of an edge with no mirror, two nodes of a shard but not the third, a whole site, clock steps, hung disks, and replays. The check itself moves the data network's routes as a gateway fails.
- **Others:** `transit_calls`, measured budgets, security, the end of a hold, and the causes that a history gives.
