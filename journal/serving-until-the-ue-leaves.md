# The source serves until the UE has left

**The problem.** A source edge froze a UE's phone at Handover Command. In a conditional handover (TS 38.300 16.14.3.2.2) the UE has that command seconds before it leaves, so every call dropped (1826), and a frozen phone heard of no bar (2265). A UE with little credit was frozen earlier still (1824).

## The plan that did not survive its model

The plan was never to freeze. The target would count on its own from Handover Notify, within a slice of the credit, and the source would hand in its counts afterwards. The flow's numbers were to tell the two edges' frames apart.

They can do that for the bill, afterwards. They cannot do it for the ear. At Handover Notify the target has a copy of frame *n*, and must choose at once. If the source's copy came a few milliseconds sooner, the UE has heard it. If it came later, the UE has not. Nothing at the target differs between the two, since no edge is told when a conditional UE will leave. So the target doubles frames, or it skips by a clock, which loses some and still doubles one after a stall. `spec/run departures WAIT` shows it.

Leasing numbers in advance does not help. The source would have to stay a round trip ahead, and the target would wait that long for a frame that is surely its own.

So **one word from the source, sent after the UE has left, lies in every gap that is exact.** The last state is that word, and it brings the books along for nothing. What was wrong was only when it was sent.

## The design

| step | the source |
|---|---|
| Handover Command | *Lends* the UE, and serves on. It seeks no new epoch, seals no NAS message, and spends only the slice of credit that the target has confirmed. |
| Each checkpoint | Sends the target a new copy. That carries a new slice once half of the last is spent, or the balance has been set. |
| Uplink RAN Status Transfer | Freezes, and sends the last state. The standard has the gNB send that message when it has frozen the UE's radio bearers itself. |
| The target's word of Handover Notify | Does so if it has not yet, since a gNB may omit that message. |

No message to or from a node changes its form.

**What is on N3 as the UE leaves.** Only the source gNB knows which packets those are, and data forwarding is how it says so.

- Where the gNBs forward, the source edge asks for the voice flow too, even if the target gNB has declined that. The target edge sends those frames on the ordinary tunnel, so nothing waits for an end marker. They are billed at the source, and heard once.
- OpenAirInterface and PacketRusher forward nothing. There the downlink pauses for 100 ms at the command. An ordinary UE has left by then, and loses nothing. A conditional one hears that pause, and may miss what is on N3 as it leaves, as under any core.

**What the model found.** A source could pass its slice, be given a new balance, and so count as within its slice again. A target with only the first copy then spent the old balance twice. The earlier code had that fault too. The command now waits for a slice of the new balance.

| option | why not |
|---|---|
| Freeze at the command, and thaw if the UE stays | The thaw needs the target's consent, so a conditional call is silent for a patience and a round trip, and drops if the crosslink is out. |
| Read the time window in the transparent container | It is optional, it needs a wall clock, and it gives a window and not an instant. |
| Count the source's packets against the PDCP COUNT of the status transfer | Voice bearers have none. |

## What the tests found

- **A spare grant lasted 5 s (2540).** A UE that left later woke a grant that had gone, and its call was silent for 620 ms. Giving every edge's spare 30 s cured that, and failed 11 of 500 seeds of `TestEdgeSeeds`: the spares of failed handovers outlasted the time in which a federation must come to rest. The target now tells its core each second that it still waits, which also keeps the anchor copying voice.
- **Hearing of a bar was not enough (2265).** Packets stopped at once, but a bar must also deregister the UE, and a source that has lent it may seal no NAS message. The lab saw 5.5 s. The source now cancels such a handover at its target, and deregisters the UE once that has given it back. A UE that leaves just then finds no context, and is paged.
- **A woken spare was withdrawn (2683).** A session has one spare. If a UE's next handover began before its home had heard of the last, the new spare displaced the one in use. A frozen source never noticed; one that serves on was told of a surrender, and was silent until its UE left. That spare now becomes the grant.
- **An ordinary UE needs no serving after its command (2544).** At first downlink went on wherever the gNBs forward. In `standard-peak` an edge that stalled 27 times in 1.5 s broke `single_owner`. By the code, a frame that follows the command can be held up until the target has gone on, which freezing had ruled out. Downlink now pauses for 40 ms at every command. The model has no stall between an edge's decision and its packet, so it could not show this.
- **Halves of the credit never end.** Near its end each slice would be used up before the next was confirmed, so the last 16 kB go whole.

## Against freezing, in ordinary handovers

`standard-storm` on 32 processors, in turn, seeds 7401 to 7403. [The patch](paths/freeze-at-the-command.patch) takes c79b337e back to freezing.

| | freezing at the command | serving until the UE has left |
|---|---|---|
| gap, median (ms) | 34, 38, 33 | 34, 42, 34 |
| gap, p99.9 (ms) | 96, 96, 74 | 78, 98, 68 |
| edges (processor-seconds) | 88, 95, 87 | 91, 91, 87 |
| nodes | 121, 139, 124 | 131, 130, 124 |
| frames lost, in the runs with no drop | 60, 66 | 272, 154 |

That is a tie, but for the lost frames. The plan had expected a shorter gap, but the last state had seldom been what a call waited for: it crosses while the UE retunes. A move to the ground commits 3 to 4 ms later than it did. One cause of lost frames was older (2541): with it fixed, 600 calls that move 20 times each lose none, where they lost 78 and 292.

## The gap

`bench/gaps.py` splits a run's gaps by target and direction, and shows the steps of the worst.

| change | gain |
|---|---|
| The command goes behind whichever direction's frame follows the other's closely. | In the edge's simulation the median falls from 20 to 15 ms, and the worst from 30 to 20. |
| A call keeps one leg at a ground edge's own site. Both could be at other sites, and each frame then crossed between sites twice. | With the lead of 1 ms, in a storm of 900 calls: downlink p99 on the way to the ground from 61 to 39 ms, and p99.9 of all from 70 to 54. One run each. |

**The aims, a median of 15 ms and a p99.9 of 30, are missed.**

- The lab's UE retunes for 20 ms. So no move between planes has a median under 20, unless the target core sends voice to its edge before the commit, and the frames are delivered the moment that the UE arrives.
- On the way to the ground while a feeder is cut, the path itself grows by about 26 ms, and the age of the last frame adds to that.
- In a full storm the tail lies in the first seconds of the first move, when the target edge's loop is full and a commit waits 30 to 60 ms.

| not built | why |
|---|---|
| Commit before Handover Notify | A UE that never comes would have lost its source's epoch. |
| Give the target gNB downlink before the UE is there | The source may deliver the same frame. |
| Let the source send uplink after its last state | Two edges would number one flow. |

**The cost of a handover has not fallen.** A profile shows 375 to 450 µs at the edges, spread thinly: N2 116, coding the state 70, and then the mirror's records, the standby's copy, and four copies of each forwarded frame.
