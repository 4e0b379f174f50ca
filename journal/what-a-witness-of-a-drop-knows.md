# What a witness of a drop knows

**The problem.** Each outside check found a drop that was in no history, or one that nobody had heard, and each was patched by itself (2870 to 2872). Five more were open.

So a test came first. `TestAHistoryHasADropJustIfItsCallHeardOne` plays seven calls of whole edges, some of which are redialled or one-way. As they are handed over it strikes an edge, then a leader, a gateway or a plane, and takes a UE's radio. It holds each end's history, by itself, against the frames that were heard. The earlier test took the two ends' histories together, and had one fault and no redial.

**156 of its first 200 seeds failed,** with 194 false drops and 177 histories that missed one. The outside check had hidden most of that, since any gap of 200 ms near a drop justified it. With that rule narrowed, a run of 1a09c4aa had 90 false drops among 183.

## The root

A receiver knows that it heard nothing. It does not know whether anything was sent, and asks the frames' numbers. Those tell the truth only for a native phone that never restarts.

| the numbers | were taken for | but |
|---|---|---|
| Follow each other | A pause | An edge or a gateway numbers frames as it reads them. Its own stall, a UE's lost radio and a late handover leave no gap. |
| Have a gap | A loss | A successor skipped 256, which is what a call loses in 5 s. |
| Are of another flow | Nothing | The far end had registered again, or the downlink had changed gateway node. |

And three witnesses spoke of a time that they had not seen: a gateway of its own pause, a target of the time before its source's checkpoint, and a leader of an edge that it could not hear.

## The rule

Make the numbers true, and let both receivers read them in one way (`dataplane/flow/silence.go`).

- Whoever numbers frames for another leaves out a drop's worth after a silence that was not the sender's choice. So the other end of a call learns of a drop with no new message, also if it is a native phone or a node of 0.7.0.
- A successor leaps by 8,192, which no loss explains. A leap, like another flow, says nothing.
- Where the numbers say nothing, or only a few are missing, the call has dropped if its other way went on.
- Nobody dates a silence from before it ran. A gateway subtracts its stop, and a phone's state says since when it has been a witness.

An edge now keeps the time of its last beat always, so a successor knows how long it was away, and its phones report that. A leader reports calls only for an edge that stays away for a second, or comes back with no records. The special case of an idle arrival went, since any last state now gives the time of the last frame.

| not chosen | why |
|---|---|
| The phone as the only witness, by Acks | Another phone acknowledges once a second, and a lost Ack would be a false drop. |
| A note that says "I paused" | It races with the first frame, needs a level, and its loss makes a false drop. |
| Any silence through which a phone talks is a drop | A native far end that only paused would be listed. |
| Leave out one number | One missing frame may be the last of an earlier call. A call whose other way had paused then needed a rule of its own. |
| The edge tells its leader how long it stopped | That was built. The leader's word can still wait in a queue, and is then dated late (3186). |

## Steps

The test grew stricter between the rows, so they do not compare exactly.

| step | seeds that failed |
|---|--:|
| Before | 156 of 200 |
| The leap, the omitted numbers, a gateway's stop, an edge that begins afresh | 24 of 150 |
| A phone that has talked on, and whose Closes go unanswered, reports. A call that never began need not be listed. | 12 of 400 |
| With lost radios. A successor reports its stop. | 7 of 400 |
| With conditional handovers, and the dates judged. The leader leaves short stops to the edge. | 30 of 300 |
| A call in a checkpoint is taken to have lasted, if it goes on with the same ports | 6 of 300 |
| The same, after other changes had shifted every run's timing | 10 of 300 |

The first guess for 2874 and 2875 was the leap alone. A run of the outside check then showed 3182, which needs a takeover between a handover's command and its commit. The next showed that a checkpoint can outlive its call by seconds, so a call's end is now checkpointed (3189).

## What is left

These are bug 3188. None lists a drop that nobody heard.

- A UE loses its radio while its downlink is already silent, and the downlink returns in a new flow.
- A call whose far end sends nothing is restored, and its first frame comes late. That is like a redial.
- A source restarts, and its target commits without the last state. Each has seen under 300 ms of a silence of 500.
- An edge dies, and its core a second later, as it reports that.
- A UE loses its radio at a cut-off edge, and another edge goes on from an old checkpoint. That knows of no silence. It could list a drop with no date of its own, but that would double the one of a dead edge.
- A successor hands a call over before it has had a frame of it, and the target does not know of the stop. To [carry the stop in the phone's state](paths/a-stop-in-the-phones-state.patch) was built, and left out, since no test showed the case. The outside check's seed 24 had this one and the last.
- A UE that only echoes what it hears is cut off, and the other end has a takeover meanwhile. SIPp's callee is such a UE.

Since [4019](bug-4019-histories-invent-losses-and-drops.md) an edge reads RTP's numbers, which settles a UE that loses its radio while its far end is silent. What is left has a UE change edge within the silence, in 4 runs of 80. The test fails for a false drop, a lost session or any other miss, and if over an eighth of its runs, and two more, miss one. For a source and a target to add up their parts of a silence would need a new message, and was not tried.

The gNB's cause for a release would tell a lost radio from a call that was hung up.
