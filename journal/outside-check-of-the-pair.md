# An outside check of the pair

A model that wrote none of the product listed what the brief and the manual promise, recorded what clients sent and got while things failed, and judged the record. Every label and verdict here is model-labelled.
It found one wrong answer, 2460, which is fixed.

## The record

Two ground cores and three planes have three nodes each, behind links with delay. There is one gateway node. Each plane has a pair of edge members, on a bridge, in a network namespace each, so the addresses move by ARP. Two pairs speak raw SCTP, and one SCTP in UDP.

13 native phones and 25 UEs are served, and all but two move every 8 to 35 s. They are offered about 1,500 packets a second. Eight UEs are in calls: four with the data network, and four with each other. The others send texts and buy credit, or are barred. Two applications send texts, by HTTP and SMPP.

Two seeded schedules run at once. One strikes nodes, links, the gateway, whole planes and whole pairs. The other kills, stops, pauses or cuts off one member, or takes its machine with its memory and disk. Over a third of those blows come 20 to 160 ms after all of an edge's moving UEs have begun to hand over.

The judge shares no code with the product. The gNBs and UEs are the project's test ones, which share its libraries (945). The judge takes two things from the product, both as excuses: the times of takeovers, and how much credit is held.

| run | commit | time | faults of one member | others | handovers under way at a member's fault |
|---|---|---|--:|--:|--:|
| First | 7d34c88d | 600 s, with a restore of the running federation | 82, and 59 takeovers | 31 | 267 of 963 |
| Second | 2460's fix | 110 s, with both members' machines lost twice | 14, and 8 takeovers | 7 | 37 of 176 |

## The promises that were judged

The cases are the first run's.

| promise | cases | flagged |
|---|--:|--:|
| No call drops in a handover, or in one fault that leaves it a way. The longest silence was 224 ms. | 1,019 | 0 |
| A call that a fault severs is back within 15 s of its end. That bound is the judge's. | 96 | 0 |
| A session keeps its address; no two hold one | 1,421; 153 | 0 |
| A handover that is asked for comes about | 768 | 0 |
| No fault ends a gNB's association; a pair is whole again | 119; 77 | 0 |
| A cut-off core takes nobody new; it goes on serving (second run) | 14; 4 | 0 |
| A bar stops all traffic within 5 s | 40 | 0 |
| No flow has a packet twice | 74 | 0 |
| Nothing undelivered is billed; all that was delivered is, but for the limits | 152; 152 | 0 |
| A record comes once, has its session's address, and is dated when it was carried | 8,467; 3,800; 2,508 | 0 |
| A sale counts once for each key; a restore keeps credit, and a repeat after it adds only what the backup lacks | 867; 10; 24 | 0 |
| Prepaid service stops at the credit, and leaves no debt | 97; 3,622 | 0 |
| A balance is the credit less the bill; with bundles it is the model's, to under one bundle or within wide bounds | 10; 8; 3 | 0 |
| Credit can be used at full speed; a UE's hold ends | 528; 2,114 | 0 |
| A plan slows when its credit is gone, and goes on | 63; 236 | 0 |
| A text or a segment comes at most once | 6,973 | **1** |
| It comes unchanged, in order, and not after its validity | 3,794; 4,624; 157 | 0 |
| A text is saved in the end, is delivered or its sender told, and has one report; reports are true | 3,817 each; 3,879 | 0 |
| A repeated request repeats nothing; each sender's SMS are billed once | 130; 58 | 0 |
| A history has each sale, attach and move, and no place that was not visited | 722; 167; 1,206; 1,421 | 0 |
| Its usage adds up to the bill, and its expiries explain the balance | 38; 8 | 0 |
| It has each drop of over a second, and none that nobody heard | 68; 52 | 0 |
| It has an edge's outage of 4 s, and no outage without a fault | 3; 73 | 0 |
| `who-had` names the holder alone | 459 | 0 |

A takeover may leave unbilled the 21 ms up to the old member's last packet, and a cut of the active member 70 ms. After the restore, takeovers left two packets unbilled in all.

## What was flagged

**2460.** A UE acknowledged four SMS just as its edge was cut off for a second, and deregistered as the cut ended. It got all four again. An edge repeats an RP-ACK every 350 ms, but only while the session is served, and the goodbye passed the next repeat.
A script showed it in two tries of two, and in none of three that deregistered 3 s later. The RP-ACK now goes before each goodbye.

If the UE registers under another edge while the cut lasts, it still gets the SMS again, as the rig showed. The home has heard nothing then, so that is now a stated limit.

Three kinds of flag were the judge's own. Each correction lets it accept more, and nobody else has read them.

- Five windows had no traffic because the recorder had stopped offering it.
- In a trial, a UE with no credit was not handed over. It had no session, so its gNB never asked.
- Six UEs still had 7 to 20 kB held 100 s after both members' machines were lost. No word of those counts can come, and the manual gives that hold 10 to 11 minutes. Its end was not seen.

## Can each rule fail?

Each of the 50 rules flags a record that is spoiled for it. Three spoils were missed at first.

| spoil | why it was missed | now |
|---|---|---|
| 1 MB off a balance with bundles | That phone sends through sales and expiries, so the model cannot know which bundle paid. Its bounds were 2.1 MB apart. | Five subscribers fall silent at those moments, and their bounds met exactly. The spoil takes 150 kB, the smallest bundle, from them. Wide cases are counted apart. |
| A text that is never saved | A restore excused every such text from before it. | It excuses only those from 90 s before the backup on. |
| Another holder for an address | The spoiled question was of a time that the restore had lost. | It spoils one that has an answer. |

## Not judged

- **Load.** 38 subscribers fill no edge. Storms, overload and a takeover's time at 25,000 UEs are the lab's.
- **Epochs and profile versions,** which no client sees. Only their effects are judged: packets, bills, addresses and bars.
- **Usage of the last 45 s** before a running federation's backup. It is only checked not to be too high.
- **Edges:** pairs on one machine, edges with no mirror, real gNBs, Xn and conditional handovers, idle UEs, and upgrades.
- **Faults:** a gateway node's sibling, old disks, clock steps, lossy links, and two faults of nodes at once.
- **Features:** the IMS, emergencies, roaming, renewals, webhooks, free destinations, `set-balance`, changes of plan, PostgreSQL, full mailboxes and ledgers, and the causes that a history gives for drops.
