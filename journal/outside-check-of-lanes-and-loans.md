# An outside check of lanes and loans

A model that wrote none of the product listed what is promised of this release's new parts, recorded what clients sent and got while things failed, and judged the record. Every verdict here is model-labelled.
It found three faults, 2700 to 2702. The first is fixed. None is in a conditional handover or a bill. The build was 752a6cdf.

## The record

Each run has real processes on four processors, behind links with delay: a ground core, up to four planes, and a gateway node. Most have a pair for each edge, on one machine. In two pairs one member may use four processors and the other two.
The judges share no code with the product. The gNBs and UEs are the project's test ones, which share its libraries (945).

| runs | UEs | what happens | faults |
|---|--:|---|---|
| Loans, 9 | 49 | A UE stays for up to 20 s after its command, or for good. Meanwhile it calls, is barred or deleted, has a new plan or balance, runs out of credit, restarts, or loses its radio. | None; a member of each edge killed; one paused; both killed; leaders killed; the target's plane killed or cut off; the crosslink cut. One run stays within an edge. |
| Crowds, 2 | 135 and 605 | 5,989 handovers: Xn, ordinary N2, and conditional for up to 2.5 s | 21, of members, nodes, the gateway and links |
| IMS, 2 | 21 | Signalling, calls and data, through handovers | None; two takeovers |
| Search, 2 | 48 | UEs turn up under other edges, twice, with no move announced | Both members dead; their plane cut off |
| Standstill, 5 | 28 | Subscribers are changed while their plane saves nothing | A node returns as the leader dies; none in the control |
| Budgets, 4 | 16 or 24 | More UEs dial than `transit_calls` allows | In one, two nodes and a member killed |

## The promises that were judged

| promise | cases | flagged |
|---|--:|--:|
| A call is not silent for 300 ms in a conditional handover, each way | 126 | 26, below |
| Nor in a crowd, but for the gateway's death or a lost radio link | 154 | 0 |
| A bar, a deletion, a plan or a balance stops a lent UE within 5 s; a bar does in a crowd | 54; 40 | 0 |
| A better plan or a top-up works for a lent UE | 81 | 0 |
| A lent UE stops at its balance, and can use all but 3 to 6 kB of it; prepaid UEs stop in a crowd | 72; 158 | 0 |
| A lent UE that loses its radio or restarts is served again | 198 | 0 |
| A UE keeps its address: in loans, in crowds, after a search | 279; 8,803; 96 | 0 |
| A packet of a crowd arrives once, at the right UE | 452,544 | 0 |
| Nothing undelivered is billed, and all that was delivered is: in loans, crowds and searches | 882; 1,480; 192 | 1, below |
| A crowd's record comes once, and its epoch has one owner | 19,026 | 0 |
| Groups 1 and 7 add up, and group 1 is just the data | 76 | 4, below |
| A call's seconds are right to one for each call, or two with takeovers | 42 | 0 |
| Signalling passes an empty balance; its free part is bounded | 16; 8 | 2, below |
| A UE under another edge is found, or paged. Prepaid ones are excused while their edge is away. | 192 | 9, below |
| A change takes effect in 5 s while the log stands still | 96 | **24**: 2700 and 2701 |
| A budget of transit calls holds, give or take one | 3 | **1**: 2702 |

## Findings

**2701. One dead node makes a third of a plane's silent UEs deaf to its other UEs.** Kill any node of three. Two seconds later, have UEs call others of that plane which have sent nothing since.
One callee in three heard nothing for 15 to 18 s, whether it was idle or connected. Its address decides which. Calls that began 8 s after the death waited 9.5 s, so the end fits a silent phone's question after 20 s. The cause is not traced.
Every call was heard within 0.2 s with no death, when the callees sent a packet a second, and when it came from the data network or another plane. 0.7.0 has the fault too.

**2700. New keys do not stop the old SIM while its shard's log stands still.** Cut one node of a plane off for 6 s, and let it return as the leader is killed. Two seconds later, replace a subscriber's keys.
Its UE sent to another of that plane for 19 s more. The anchor stopped its other traffic at once. A bar, a deletion, a plan and a balance each stopped theirs within 1.3 s. With no fault, new keys did so at once.

**2702. Calls that begin together pass `transit_calls`, and stay.** A gateway with a budget of 6 carried all of 24 calls that began at once, and still did 15 s later. It carried 7 when they began half a second apart.
The budget is compared with a measured rate, and ends no call. Three anchor nodes with 6 each took 15 calls and then a sixteenth, where 12 leave room for a death, but that run had a stall.

## Flags that are no findings

- 22 silences of loans, and 15 in a run of budgets, came in one second in which the three rigs' own links stalled for 0.2 to 0.35 s. Two more federations were starting on their processors. A later run with the leaders killed had none.
- Four silences were of UEs that left for a target which was cut off. That is a stated limit. So are one frame unbilled at a takeover, a takeover's renewal of the free signalling, and nine UEs of a dead edge that could not be paged.
- The judge wrongly expected a plan with no voice to carry no signalling. It is carried, and billed in group 7.
- In the first two standstills the returning node had restarted, so the shard waited for its dead leader, and usage from then on was not billed. A third started that leader again, and every bill was exact.

A prepaid UE that deregisters after a handover has 400 to 632 bytes held, with or without an IMS. That ends within 18 s.

Two rows were out of date. The limits said that anchors and gateways have no budget, and that a dead edge's sessions survive only an announced move.

## Not judged

- **Load on lanes.** 605 UEs fill at most two lanes, and no step needs another thread.
- **That each rule can fail.** No record was spoiled.
- **Edges:** real gNBs, pairs on two machines, lost memory, gNBs that forward nothing or forward directly, and upgrades.
- **Features:** Rx and Cx, texts, emergencies and roamers in a loan, histories, and native phones.
- **Faults:** hung disks, lossy links, clock steps, a gateway's sibling, and the return of room to a full anchor.
