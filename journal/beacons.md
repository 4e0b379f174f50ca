# Leaving a core by its beacons

**Problem.** A phone had three detectors of silence: one for a leg, one for a call's core, and one for any phone. Each probed, and each was tuned in a simulation where a turn takes no time.
On real machines a stall looks like a death, so the probes and repeats came just when a node was late. And a call left for whatever core covered it, without knowing anything of it.

| case | at 26866c5 |
|---|---|
| The source fades for 100 ms, 0.6 s after the target was cut off | Every call fled there, and stayed silent for good. |
| The source dies beside a plane that has no session, and so no lease | 100 of 100 dropped |
| The source dies under a 100 ms retune and a 25 ms radio | 89 of 100 dropped |
| The source stalls for 160 ms as an unforeseen window opens | 140 of 150 dropped |
| A grid of stalls beside dead and cut-off targets, in a simulation with a load | 3,219 dropped |

## When to leave

These three were tried as prototypes against 26866c5, on that grid and on hosts that stall. None of them is in the history.

| rule | outcome |
|---|---|
| Wait for one's own core until the last moment at which a move still fits | No needless moves. But at a real death among hosts that stall, up to 1,315 of 2,500 calls dropped: the move had no margin. |
| Leave early only if the other core says that it has lost this one too | The neighbour agrees in every stall, so it prevents no needless move. It says nothing when only the radios die, unless a plane that hears no phone stops its pulses, and every plane must pulse to every other. |
| **Leave after 50 ms, only for a core that is heard and able, and turn back if one's own returns** | None dropped on the grid. Needless moves remain, and are cheap. |

The paper review added four things. A call on board must not leave a core that has lost its anchor. A move that cannot fit must not begin before the call has dropped. Beacons need the cookie in them, or anybody can silence a core.
And a stalled anchor is found again by the nearer core first. The prototype held that word for 60 ms. With 100 ms, two seeds of six still left a sound plane, because a silent link is probed ever more slowly.
The call has dropped by the time of any such verdict, so the hold is now 300 ms.

## What it costs

The prototype sent a datagram every 10 ms to every listener, and pinged every ground shard every 20 ms from every replica. That cost a small federation 35 to 40% more processor time.

- Only a socket with a call listens. A data phone that listened would get 135 datagrams a second for its one.
- A beacon joins a datagram that is going anyway, and goes alone only after 22 ms. That is just over a frame, so the replicas of a call's legs send none alone.
- A beacon lists what is *lost*, which is nearly always nothing.
- A replica pings only while somebody listens, and only anchors that it has a session or a grant of.
- The answer to a subscription times the radio, so the pings that did that are gone.

With 100 calls under two cores, the nodes took 5.3, 6.2 and 5.1 s before a39b230, and 6.3, 6.6 and 5.9 s with it: 6 to 19% more. That includes the leases that an empty plane now keeps.

## What was guessed wrong

| found by | fault | cure |
|---|---|---|
| A transcript | After a fade, the first beacon says that the replica has heard nobody for as long as the fade. The call came back, read that as deafness, and left again. | Deafness counts only while the replica is heard. |
| The model | With no grant staged, a call gave an offer one round trip, and turned back too late for either core to save it. | It waits for as long as that offer takes. |
| A test that had passed by luck | Calls stampeded when a dead target returned: nine of ten in 300 ms, also at 26866c5. A source's call for scouts looks like "you are held", and made every waiting call ask at once. | A phone takes it so only just after it has asked, and does not ask for a core whose beacons are hopeless. |
| An overloaded plane on real machines | Phones were stranded for up to 34 s. The likely cause, shown in a unit test: its beacons were late and named every home as lost, so a phone that had left never went back. | A phone whose call has dropped tries its own core if it hears that at all. |
| `unforeseen-death`, at 302 ms | With the home's replicas at three sites, a whole footprint's offers take 115 to 150 ms. 27 to 138 of 525 calls dropped. | A call leaves after 30 ms if its window has only just opened: 283 ms. |
| Keeping leases while empty | A restarted target now doubted the grants that it was fed, and dropped the word of the first arrival, which is the proof for the rest. | The phone says it again after RESTARTED. |

I expected the phone to shrink, and it did not. The leg watch, the stopwatch and a call's probes went. But a phone that is not in a call still needs its probes, since it does not listen,
and what is known of each replica takes as many lines as the detectors did. Scouts could go next: a beacon's Quiet is a proof of a target's uplink, unless that target is empty.

## Answers that come late

Each new attempt voided the answers to the last, so once they took 2.5 s no phone ever took an offer. A prototype made each attempt outlast the last. That only moves the limit, to 10 s.
An offer may now answer any of the last five attempts of one visit. One of an earlier visit is still refused, because asking elsewhere may have withdrawn its grant. `transfer.pml` holds with that rule.

## Moves inside a silence

With no fault, the worst gaps on 88 machines were 65 to 96 ms. The downlink had stopped for a host's stall, the call waited 45 ms for a frame, and then left, and paid its whole 40 ms on top.
It now waits up to 150 ms, and the source carries it for as long as it hears it. A fixed 200 ms would have sent each phone eight frames on both legs after it had gone. That tail is now under 50 ms.

Two ends of a call under a 150 ms retune must leave together or 265 ms apart. Quarters of a 2 s window cannot keep them so, since the first may wait over a second for a proof of the radio: 26 of 200 dropped.
Widening the turns by one move left 11 to 15. The first end was also waiting 300 ms for its partner at every request, though that was going elsewhere, and so kept missing a proof that lasts 200 ms.
Without that wait, and with the second end 1.4 s behind, none drop. With six pairs in the simulation some still missed every proof, since a held phone asks each 250 ms. A proof now lasts 300.
