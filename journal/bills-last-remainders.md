# The last wrong bills at edges

Seven rows were left under bills. Most had one shape: somebody who did not know guessed, where somebody who knew could have been asked.

## 2381 and 2382: only the source knows

A trace of seeds 91163 and 91176 showed that the gNB's path had never been in doubt. The *verdict* was: it was 2 s late, and the UE had gone on to a third edge. A late verdict was treated like a gNB that is down, so the next handover or restart wrote its bytes off. In seed 91789 the source had lost its records, and the target waited its 30 minutes.

| option | verdict |
|---|---|
| When a verdict is late, the target goes on in a new branch, and the source bills its own bytes | It would end all waiting. But a receipt for another phone's packets has no branch. |
| **Nothing but the verdict decides. The next last state lists the bytes again, and the target asks whether the source still owes one.** | Chosen. It removed a state. |

**Cost.** Behind a source that is dead for good, the few packets that later handovers list wait for those 30 minutes too.

## 2073: a trial as long as the last run

[The first fix](a-limit-is-not-a-cut.md) rejected a long burst, since it would overflow the gNB's socket. But the bursts can clock themselves: the next goes when the last is answered. 3,200 requests then take 50 round trips, and never more than 64 wait.

A gNB's first answer starts such a trial, so a quota is found before any UE is served. After a gap the trial is as long as the run of answers before it.

| wrong guess | what the tests showed |
|---|---|
| A limit that passes a burst, and is then silent for under 1.2 s, never bites | A bucket of 200 that fills at 10 a second does: 163 packets went unbilled. So did 129 in 5 s, whose first gap was only the end of a period. A second series now measures a whole one. |
| Any burst whose end is answered can be followed by another | An N3 that lost half was taken for a limit: 1,551 packets billed for 1,031. A burst with a hole now ends the trial, as before. |
| A trial costs no bill | It used up a quota of 1,000 a second, and 83 packets were written off. Gaps that it has provoked twice are now excused. |

**The limit.** A quota that is set later first shows as a silence, and nothing before that differs from a cut. A trial then needs a second silence, or a link that flaps twice would have its losses billed for an hour. `TestAQuotaThatIsSetLaterIsTakenForOnlyAFewCuts` holds the bound.

**Cost.** A quota that runs out in 3,200 requests, and then keeps a gNB silent for over 1.2 s, makes it one that never answers. That is so even if the usual pace would never have reached it.

## 2422: a turn leaves in pieces

No mirror can know of the packets that its active member sent just before it died. But it need not doubt a whole backlog: on starved processors a turn had 3 to 8 frames of each UE.

| option | verdict |
|---|---|
| Short turns | They narrow it, and a stall still makes a long one. |
| Send a UE's next frame only once the mirror has confirmed the last | It also bounds a failing link. But a mirror that takes over 20 ms to answer would then starve every call. |
| One packet of each UE in a piece | A download would need a word to the mirror for each packet. |
| **One voice frame and 32 other packets, and a word after each piece, with no wait** | Chosen. A turn with no backlog and no fast download is one piece. |

**The limit.** Words that are lost leave their pieces in doubt. A member sends only while the mirror has answered a word of the last 45 ms, which bounds that. Every test of the pair checks it.

## 2055: no time frees an edge's downlink

A slice and a hold each gave up on a silent edge after ten minutes. Now both wait until the home has asked that edge and had its answer, or the edge is retired. The edge answers once no copy of that session has counts to save, which is at once if it has lost its memory.

| option | verdict |
|---|---|
| Wait for a reckoning of every edge | One edge that is off would hold everybody's credit. |
| Ask the edge for all its sessions at once | It would have to mark how far each phone's reports had got. An edge that was cut off also still believes that it serves those UEs. |
| Have the target ask its source | That does not outlast the session. |
| **The home asks the epoch's edge, about one session** | Chosen. A hold keeps its edges and their figures. A slice's question is only in the leader's memory. |

Writing the test for each way of leaving found two more faults. A slice was freed after 15 s if its session ended (2520), and the edge itself dropped its counts after 30 minutes (2521).

An edge may have forwarded some packets of its epoch to another, so its word does not cover all of its core's figure. That is dropped once all the session's edges have answered.

A home knows the edges of only a session's last three secrets. So a slice's first question now logs its source, for a hold that may come many handovers later.

## 2262: what nine starved audits showed

Each ran `edges` with 1,100 phones on two processors. In six, the edges were still starved at the roll call: 11 of 213 prepaid UEs missed it, and 337 of 1,673 others. That says nothing of credit. So three more were given four processors after 72 s.

| seed | what showed | cause |
|---|---|---|
| 153 | 6,155 bytes unusable, 76 sessions lost, 24 UEs underbilled | The pair had lost its records with no fault (2522). With no last word, its UEs' holds ran ten minutes. |
| 152 | 4,701 bytes unusable, after two new registrations | It fits such a hold. The record did not have the held bytes, and now does. |
| 153 | A native phone overdrew by 344 bytes after a restart | 2523. It had stated its spend, and never handed in 2,931 bytes of downlink. Its hold fell to the greater of spend and bill, and neither had the four open frames that had arrived. Starvation, the first guess, had no part. |
| 151 | Three UEs of one cell lacked 2 to 18 kB | It fits one piece of a backlog, at a takeover that no fault had caused (2524). |

An edge had a last word only if it had kept its records, had shared the epoch with no other, and had nothing unproven. A starved one often fails one of those. The home's question needs none of them, so those holds now end after 15 s.

## 2650: a flood when a path came back

In one starved run, 34 UEs of one gNB each had 10 to 19 kB unbilled. About 190 of its UEs had been given seconds of stale voice at once, and no UE of another gNB had. An edge released all that it had kept for a path in one turn: 8,600 packets in the test, with 120 UEs. Most likely that overflowed the gNB's socket and lost the next Echo Request, so that what had got in was written off. The run has no record of those two steps.

Kept voice is now dropped, since nobody can play it, and the rest is paced. `TestAPathThatIsUpAgainIsSentNoFlood` fails without that. To pace the voice too would keep the last calls silent for seconds.

## 999: what is left, and what would fix it

Uplink to another phone that never arrived is held for ten minutes. Only its receiver knows that it never arrived, and a sender that has lost its session cannot send it a Close. Nothing was built.

| option | would leave |
|---|---|
| Close the flows before a goodbye, and have the old edge hand them to its rescuer | A dead old edge, a UE that registers afresh, and a receiver that is out of reach just then |
| The old edge asks every other edge for the receiver's count | Native receivers and a dead old edge. It asks all edges, since an address names none. |
| Replicas name each receiver to the home, which has an anchor send it a Close. The receiver answers in its report, as for a receipt. | Only a receiver that is silent, which is a limit. It needs a new count, a new note, and phones that know both. |

The last is the root. It changes the meter's and the anchor's packet paths.
