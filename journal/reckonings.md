# Credit comes back on a count

**Problem.** Four timers stood for "no count can come any more": 1 s after a surrender, 15 s after a core's lease was renewed, 15 s for a phone's unconfirmed uplink,
and 10 minutes of a receiver's silence. A cut outlasts each. The overspends were 1.7 MB on 2, 27 kB on 4 and 2.5 MB on 4.
`spec/holds.pml` had always waited for the counts themselves, so it held while the code did not.

## Cores

| option | verdict |
|---|---|
| Longer timers | A longer cut beats any of them. |
| The owner delays its surrender until its last readings are logged | It mends the first timer only. A core that is back for one renewal and is cut off again still frees everything after 15 s. |
| Every replica sends a last reading, and the home waits for all three | A dead replica never does, so it needs a timer again. |
| The home puts a request in the core's feed, and the core answers in its counts stream | Chosen. Both streams are ordered and lose nothing, so the answer is behind every count in that core's log. The request's number is its place in the feed, so the home keeps one figure for each core. |

One timer is left, inside the core: 700 ms for its replicas to save. It runs only while that shard has a leader, and two replicas have each report.

## Uplink that a session leaves open

The home did not know of it, unless the phone remembered. Now a report states the open bytes, and each replica adds what it has carried since.
The count may be at any gateway node, or at the core of any phone that was sent to.

| option | verdict |
|---|---|
| Wait for the receivers that this session used | It needs a figure for each in every report, and a sender's home does not know where another phone is served. |
| Believe a gateway's heartbeat that says "all logged" | A heartbeat can be 10 s old. |
| Ask only the gateway nodes | It was built first. A sender that attached again while its receiver's plane was mute still took 299,500 bytes on 200,000. |
| Ask every core and gateway node, and wait for all | Chosen. A round begins only if something is still unbilled after 12 s, and serves all holds. The price: while any is away, what sessions lost in their last second stays held. |

## What is left

Within a session, a phone that is told that its receiver's session has ended asks the home for that count, and believes it after 15 s. The count may be at a mute plane which the receiver has left.
Making that answer wait for a round would be exact. But every hang-up with a lost packet would then lock credit in a running session for as long as any plane is absent, which is fault 76 again.
`TestUplinkToAPhoneThatRestartsAndLeavesItsCountAtAMutePlaneIsNotSpentAgain` shows it.

## The model, and what it changed

`spec/reckonings.pml` has a round, with a plane, an anchor and a gateway node. Two of its nine rules were not in the code: see [bug 274](bug-274-reckoned-too-soon.md).
The case under "What is left" now waits for reckonings too: see bug 162.

The 700 ms inside a core are still a timer. Marks from a quorum of replicas would replace it only for three replicas that all got the report, and the replica that sent the data is alone in knowing how much.
With the drafts sent ahead, a replica that misses that time costs at most the second since the last draft, and only if its core is then cut off before it catches up.
