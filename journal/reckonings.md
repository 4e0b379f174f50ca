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

## Gateways

The home did not know that a session had uplink unconfirmed, unless its phone remembered. Now a report states the open bytes, and each replica adds what it has carried since.

| option | verdict |
|---|---|
| Wait for the nodes that this session used | It needs a figure for each life of each node in every report. |
| Believe a heartbeat that says "all logged" | A heartbeat can be 10 s old. |
| Ask every node in service, with a number, and wait for all | Chosen. One round serves all holds. The price: any node that is down keeps every hold's unconfirmed remainder, which is what was lost in a session's last second. |

## Other phones

A receipt goes from the receiver's core straight to the sender's home, which does not know that core. Waiting for a reckoning of *every* core would be exact,
but one absent plane would then lock credit after every call that ends, all over the federation. So silence no longer frees anything, and the end of either session still does, by a timer.
That is the overspend that is left, and `docs/promises.md` has it.
