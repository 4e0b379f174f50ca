# Bug 4167: forged copies made an edge refuse genuine records

**Found by** a model that read [the speed-up](no-trunk.md) which brought it. The security page had it only as a loss of redundant copies.

**Cause.** An edge drops a call's second copies unread, and notes their counters as seen, 15 in a row at most. Somebody who reads and forges datagrams between an edge and its core could use up the next 15 counters of leg 1. The genuine records under them were then refused as replays, whatever they were. Each authentic record allowed 15 more.

| option | verdict |
|---|---|
| Open every copy | It gives up 8 to 11 µs of each call-second's 140. |
| **Remember which counters were only taken on trust, and take one authentic record under each** | Chosen. The allowance is renewed only when the replica has caught up with them. |

A recording of a copy that was dropped unread is now opened once, as if it had been delayed. Its flow knows the frame, and does not deliver it again.

**Cost.** A shift and two stores for each unread copy. A replica may still be told that a record has arrived which was then lost.

**Test.** `TestAForgedCopyCostsNoRecord`.
