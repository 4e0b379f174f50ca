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

## Left

- Data that is lost to a fade, a gateway or an anchor has no line. A phone watches those only in a call, and a home's not hearing an anchor does not show that anybody's packets were lost.
- A native phone cannot tell its core's level. One that has left a node of 0.7.0 after a short stay repeats a report that such a node counts as malformed, every 16 s, until a newer one takes it.
