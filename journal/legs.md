# Legs: sending voice twice

**Problem.** Six detectors each noticed one kind of fault in about 100 ms, and every frame in that time was lost or late. `single-faults` had a gap p99.9 of 159 ms and lost 613,000 frames.
No timer can be made short enough: a feeder's round trip is 22 ms, and real machines hold a packet for 30 ms with no fault at all.

## Four forms of protection, on the same traffic

`single-faults`, seeds 9 and 10, each on its own 8-core machine. The last column is `one-storm`, with no fault.

| | commit | gap p99.9, ms | frames lost | calls dropped | feeder MB | with no fault |
|---|---|---|---|---|---|---|
| One leg and six detectors, as released | fa446f2 | 159, 160 | 613,239; 614,238 | 0 | 2,675 | 688 |
| One leg, and only the mesh's failover | f601b98 | 4,622; 4,603 | 234,000; 224,000 | 899; 867 | 1,920 | 495 |
| A second leg once the first is late | 28bce2a | 138, 138 | 15,455; 15,437 | 0 | 2,160 | 519 |
| One leg, with parity across many calls' frames | d56d09e | 4,502; 4,763 | 227,000; 246,000 | | 2,442 | 630 |
| **Two legs, always** | 768cdfc | **21, 29** | **0** | 0 | 3,634 | 937 |

- **The second and fourth rows look worse than the ideas are.** A phone judges a leg by the other leg's copies, so with one leg it never leaves a replica that answers its probes and carries nothing.
  The first row is the fair figure for one leg. The fourth should be read against the second: parity saved nothing there.
- **Parity** repairs a frame lost here and there. A dead node or a cut link takes the frames and their parity together.
- **The late second leg** is cheap, and 40 times better than the release in frames lost. But lateness has to be noticed, and that is a timer again: the gap stayed at 138 ms.

Only two legs meet the goal, so there is no option to choose another form. Packed headers pay for part: a frame takes 85 bytes of feeder, not 120, so two copies cost 1.36 times the release's one.
Processor time is not paid for: every hop handles twice the frames.

## What broke the legs' independence

Each of these made one fault take both copies. All were found by running the fault table or a scenario, and none on paper.

| what happened | the cure |
|---|---|
| The ticket went to every anchor replica by the quick leg, and fenced the source's last frames on the slow one. | On waking, leg 0 leaves out leg 1's anchor replica. |
| The phone's ACTIVATE was lost on one leg. The other answered, so it never repeated it, and had one leg without knowing. On real machines that was 2.2 s of silence at the next stall. | A dormant replica that gets a packet asks for the ticket. |
| A link on probation sent leg 0 through a sibling: the replica that carried leg 1. | The mesh keeps the legs' detours apart. |
| A call between two planes has four stretches. Plane A's feeder was on leg 0 going up, and on leg 1's relay coming down. | Each copy takes both routes down. |
| Both ends of an on-board call tried the target's radio, one after the other, and each trial was a silence. | One end's proof serves for both. |
| A gateway that took over had no memory of the flows, and sent a phone's repeats out again. | Repeats are marked, and a new gateway drops them for 500 ms. |

## On real machines

Tidewater's peak: a million phones and 100,000 calls, all moving at once, on machines whose network is a user-space tunnel.

| machines | calls move within | gap p50 / p99.9, ms | dropped | cause |
|---|---|---|---|---|
| 120, with 40 crowds | 0.9 s | p99.9 114 | 390 | The phones' processes ran late. Four phones were stranded; not traced. |
| 120, with 80 crowds | 0.9 s | p99.9 248 | 80 | The lost ACTIVATE above, and full tunnels on the phones' machines |
| 240 of 3 cores, 26 of them with two nodes | 0.9 s | 25 / 934 | 4,955 | All were anchored at one shard. Two of its three machines also ran a plane's node, overflowed their sockets, and held plain echoes for up to 471 ms at the same moment. |
| 266, one process each; three runs | 0.9 s | 14 to 16 / 80, 50, 43 | 0 | |
| The same | 3.2 s | 9.6 / 37 | 0 | |

A median of 15 ms could not be a tail of stalls: one machine gives 4.5. A moving call has its downlink copied to the target and its last 130 ms of uplink repeated, on both legs, and the tunnels
queued under that. Calls had been hurried into the first tenth of the window so that they had the longest to try again. Three seconds leaves them seven, and nothing was shed.

## When the second leg is shed

The second row of the first table was a warning that went unread: the mesh sheds leg 1 on thin links, so that row is what users then got. The audit found calls silent for the whole of one fault.
With leg 1 shed in the simulation (`oneleg_test.go`), 69 plays of the fault table were silent for over 300 ms, most for as long as the fault lasted.

| what happened | the cure | plays that still failed |
|---|---|---|
| Legs were scored only when a packet was taken, and any replica's answer ended a probe. So silence replaced no leg, and nor did a lost uplink. | Each leg's replica is watched, and probed when quiet (`leg.Watch`). It is replaced if only the other answers. | 8 |
| A serving replica at a cut-off site answered its probes, and had no anchor. | It sends a call on after 90 ms, as it already did with data. | 4 |
| An anchor at a cut-off site took the gateway's downlink until its lease ended, 2.8 s later. | It tells the gateway that it is not ready. Waiting for the mesh to give up every peer took up to 1.2 s, as idle ones are seldom probed, so it goes by when each was last heard. | 0 |
| Found by other seeds, in 3 of 360 plays. Where the legs cross, the anchor replica that sends the downlink gets no uplink. A last frame from the old replica undid the claim, for good. | The claim is repeated three times. | 0 |

Not counting leg 1's answers as contact would have been shorter. But a lost uplink would still go unnoticed while leg 0 is heard serving others, and a dead leg 1 whenever it brings the only copy.
The score still moves a leg that merely brings no copies, at times onto the dead replica. The watch moves it back, so one fault can be heard more than once.

Real processes were less kind. 1,000 calls ran on a 60 Mbit/s feeder with no usable relay, through four faults in turn. Dropped calls fell from 215 to 23, and the longest silence from 3,348 ms to 359.
Frames lost stayed at about 130,000. The likely cause: a failed replica's calls overfill the next one's share of the feeder, whose queue adds 100 ms.
Sending half of them to leg 1's replica did not help (53 dropped, 321 ms), and was taken out.

## What was guessed wrong

I expected the gap under a fault to be the no-fault gap. It is 15 ms more: the relay's extra length, which a call pays once when its short leg dies. Delaying the short leg to match would hide
that, and add 15 ms to every call's delay, so it is not done.
