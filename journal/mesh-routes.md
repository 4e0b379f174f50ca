# Two standing routes, steered by one measurement

**Problem.** A node had one route to each core, and looked for another only after a silence. Every cut was heard for 135 to 200 ms, a feeder with 30% loss was
never left, and a node cut from the outside could not use its own siblings. Leg 1 needed a route that was known to work before any fault. Figures are from the
simulated network in `internal/network/mesh`, worst seed, unless they name a scenario.

**Choices.**

| question | chosen | against |
|---|---|---|
| The unit of routing | Each peer, with four slots | Each core, which has no detour for one node or one site. Its merit was that replicas shared what was learnt. Without that, data that turned to a quiet replica waited out a second verdict: 105 to 165 ms lost, and 177 ms of silence with one leg. So a peer's siblings *borrow* its detour until their own routes answer. |
| What is measured | One-way delay and loss by route, in a report that rides on both routes back | An echo by the same route, which cannot tell a one-way cut from its reverse. The clocks' offset is the same on every route to a peer, so it cancels. |
| Where the report goes | A chunk every 4 ms | 11 bytes in every datagram, as before. With shorter ids and nonces and no padding, a datagram went from 49 bytes to 37, and a frame's header from 2 to 1. `one-storm` takes 177 bytes of feeder a frame with both legs, 1.48 times the first release's 119.5. |
| A relay's check | One AES block over the sender, relay, target and nonce: 75 ns a datagram | HMAC-SHA-256 of the whole datagram at each hop. GMAC was rejected on paper: a scout goes by many paths under one nonce. Whoever could replay a datagram can now also change its content, which the target rejects. |
| Which relay | Computed from the two shards, two planes along | The quickest answer to a search, which lets both legs of a call find the same node. |
| Trying a capped link again | With leg 1 | With leg 0, which lost 225 to 400 ms of data in 20 s. Now it is 110 ms, and each route switches once. |

**What failed.**

- *A round trip that follows its samples.* After a two-way cut, reports come back by the alternate, so the primary seemed slower and its verdict came at 101 ms.
  With the least of 100 to 200 ms it comes at 82. That made a growing queue look like silence every few milliseconds, so a route is never silent while news of it keeps coming.
- *Timing a detour by reports that came back direct.* When the direct link is cut they take 15 ms longer, and the working alternate was given up with it.
- *Reports by the primary alone,* unless the peer doubted. Where frames go one way between two nodes, a feeder cut silenced the reports of the alternate too:
  `single-faults` lost 32 and 249 frames. The tests had only pairs that sent both ways.
- *Probation after a stall.* In `rough-network` a node was still detouring through its sibling when that stalled, with both legs on it: 2,500 frames lost.
- *Trusting the reverse of the peer's path first.* The peer's own guesses arrive too, and after a one-way cut they are all wrong: 170 ms of data lost, against 85.
- *Lending a detour to a replica that had found its own.* A quiet link's late guess moved a working one: 165 ms.
- *Probing the reserve after every eighth datagram.* One stream of data learnt too late that its alternate was cut too: 120 ms. Probing every 25 ms
  made a fifth of an overloaded machine's datagrams, so a late process does not.
- *Deleting hedging with nothing in its place.* With one leg and 200 ms round trips, a two-way cut went from 197 to 300 ms. The peer's frames stop coming direct half a
  round trip before a report is missed, and turning on that sign gives 217.

**The price.** The package grew from 3,100 lines to 4,300, though `Mesh` went from 99 methods to about 80. A frame alone in its datagram costs 690 ns, against 460.
With 50 ms of jitter on 5 ms links, false alarms kept probes at 25 times their usual rate. Of 500 seeds of random cuts and restarts, one left a pair of nodes
apart for over 5 s, where the way between them needed two relays.
