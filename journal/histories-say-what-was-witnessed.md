# Histories say what was witnessed

**The problem.** [Histories](subscriber-history.md) guessed wherever nobody had recorded a fact.

| fault | how it showed |
|---|---|
| 1803 | Over 300 simulated seeds, 90 of 5,686 attaches and moves were in no history, and no gap was named. |
| 1804 | An edge was dead for 25 s under 10 calls. All 11 drop lines said `radio` or `loss`, and `baton lab run --complaints` rejected each for its date, which was about 1 s early. |
| 1204 | A fade at a cut-off core was `core_down`. Its report was lost if the phone and the node both restarted. |
| 1931 | A core that stalled for 500 ms blamed the radio, "while it ran". |

## One way for every report

From level 6 a serving shard logs each report, acknowledges it from the log, and sends it in the counts stream. Each replica of the home records it as it applies that.

The first design kept reports out of the log, for fear that a storm of drops would hold up handovers. A report is about 35 bytes, is logged lazily and travels as bulk. A replica logs 90 of a session's in a minute, and all of them may fill only half of the stream. That cost was reasoned, and not measured in a storm.

| not chosen | why |
|---|---|
| Log only while the home is out of reach | Two ways for one report, and a node that dies within 250 ms of its acknowledgement still loses it. |
| A stream of their own | Every lane has its own positions, witnesses and snapshots. Nothing here needs another order. |
| Date a report by its log entry | An entry is dated when it is opened, up to 250 ms earlier, and a shard's clock may be 2 s from its home's before that is logged. The replica that takes the report has a reading of the home's clock, good to half a round trip. |

Gateways still send sightings, since they have no log.

## Whether the core ran

The plan was for a core to log its uptime. That takes an entry twice a second all through a cut, and a new kind of event for each home. It also speaks of a core, where one shard may be dead beside another.

The replica that takes a phone's "my core was silent" knows whether it has itself run since then, with a forwarding lease and no stall of 300 ms. It logs that with the report. If it ran, the cause is `radio`. If not, it is `core_down` where the home missed the core too, and otherwise `unknown`. A phone that reports at another core is judged by the home's outages alone, as before.

## A dead edge

The early dates came from the edge's next process. Its phones are made from checkpoints, whose last frame is up to seconds old, and they reported a silence from then. Such a phone now dates nothing before it was made. What it reports is only a cause for a drop that another has seen, unless it has itself been silent for 300 ms.

| witness | sees | misses |
|---|---|---|
| The edge's next process | That it restarted | An edge that never returns, or whose machine did |
| A gateway | The time, for calls to the data network | The cause, and calls between two UEs |
| Each replica alone | Which sessions were in calls | It takes its own broken link for a death |
| **The shard's leader, with its replicas** | All of it | A stop of under 400 ms |

An edge tells each shard of its core every 50 ms for how long it has run, by one replica after another. The leader tells its replicas when the edge has been silent for 1 s, and again when it returns. It also does when the edge admits a stop of over 400 ms. Each replica then reports that edge's sessions, 3,200 a second. A replica that has heard one of the edge's phones meanwhile ignores the leader, which may only be behind.

A new leader goes on from when it last heard the edge as a follower. It first counted from its election, which misdated an edge that had died with the last leader.

One event for the edge, as for a core, would be cheaper. But a plane may have several edges, and a history does not know which has its subscriber: a home that wakes a grant has not heard the phone's new address.

With the fix, the same run had 11 drops, all `edge_down` and all accepted. The two of the call between UEs were among them.

## Missing moves

| step | missing | of | seeds |
|---|---|---|---|
| Before | 90 | 5,686 | 300 |
| The home records a core's late word, and a phone reports a short stay that ended with no release or surrender | 18 | 4,989 | 300 |
| A replica reports a grant that it woke and the log never did | 8 | 22,370 | 1,500 |
| A phone no longer trusts a surrender | 1 | 22,606 | 1,500 |
| As it stands | 0 | 5,759 | 300 |

The three middle rows lack some seeds. The test passed over a seed that broke anything, and the new code panicked in a phone whose silence had outlived its session. `TestWork` showed that. The test now fails such a seed.

The wrong guess was that a surrender comes from the log. A replica also sends one when the home withdraws a grant that it has woken. In the one case of 22,606 the node lost its power 3 ms after it answered, and the phone was not served again. Nobody was left to say so, and the test allows just that.

A late word is an event of its own kind. As a move it would have been dated after the session's next, and the outage lines would have followed the wrong core. A reader leaves it out where the home has a move of that epoch.

## Faults about a handover

An outside check found a drop that was called a pause (2461), and one that was in no history (2462). Both were about a handover. So a test now strikes a source or a target in six ways as five calls move, and holds each history against the frames that were heard. Its first 100 runs had 47 wrong answers.

| wrong answers | why | now |
|--:|---|---|
| 12 pauses | An edge numbers frames as it reads them. After a stall they show no gap, so the far end took the silence for a pause. | It is a pause only if the other phone answered its Closes meanwhile. |
| 8 missing | Between the command and the commit no core serves the UE, and no gateway sees a call between two. | A target that has just been stopped reports the calls that then arrive. A source reports one that comes back to it. |
| 22 `radio` | An edge's phone that missed its core reported what a native one does. | That is `edge_down` if the core ran. |
| 4 false | A source that was cut off just after a UE had left listed its drop. A target with no last state dated a silence from the snapshot. | A reader leaves out the first if the home has the move. The target dates nothing before its commit. |
| 1 `access` | The test's own: its UE sent nothing to a far end with no address. | |

Not chosen: a stalled edge could skip a number, so that receivers see a gap. That would change what a gateway counts as lost, for a diagnostic's sake. [It was the right design after all](what-a-witness-of-a-drop-knows.md).

A target that loses its records just after Handover Notify took a call's only witness with it (2506). First the source reported any UE that its target had not claimed within a second. That missed those, since the target had, and listed 36 false drops in 240 runs, where a cut-off target had served on. Now the target says when its core has answered. A source that lacks that word reports the call, and a reader believes it only if the session was then given up with no other core having served it.

The three handovers that the checks of level 5 missed were of native phones, before the fix of 1803, and cannot be traced now. The checks of level 6 missed none in about 5,500 events. But the test of 1803 had never played standard UEs, and those lacked 6 moves of 5,580 (2503): what a phone had yet to report stayed at the edge that it left. It now goes with the UE, and none of 5,532 is missing.

The test also found 2504. The source took a backlog of 200 frames after it had sent its last state, which had one earlier frame to repeat. To the receiver that number was too old under a later epoch, which is its sign of a former owner's leap. A source in doubt now stays within the receiver's window of that state. It rests on the rule that already guards NAS: uplink 50 ms after a cancel shows that the UE has stayed. To mark repeats for the last receiver would need no such rule, but a packet's first byte has no bit left.

## Lost data

A phone knows the uplink that it has lost from the answers to its Closes, and the downlink from gaps in the numbers. It reports each direction once its losses have stopped for 10 s, or have gone on for a minute.

| not chosen | why |
|---|---|
| The core compares what it sent with what was reported | It misses all that was lost before the core, and all of the uplink. |
| Only losses within a silence of a second | A lossy link is as much a complaint as a cut. |

The wrong guess was that a loss shows within two ticks. A gateway acknowledges a sum of bytes, so a small loss hides behind later packets until the flow pauses. The line therefore begins when the flow last had nothing open.

## Left

- Downlink that is lost at the end of a flow has no line, nor has what a dead gateway was sent. Neither leaves a gap in any numbers.
- A stop of a target that ends just before a conditional handover is executed is taken for a drop.
- A native phone cannot tell its core's level. One that has left a node of 0.7.0 after a short stay repeats a report that such a node counts as malformed, every 16 s, until a newer one takes it.
