# The downlink during a handover

**Problem.** For about 60 ms after a release, the anchor still sends a call's frames to the source. And for one radio round trip the phone has no core.

All runs are `one-storm`, three seeds each, on a shared machine. None lost or doubled a frame.

| option | commit | gap p50, ms | gap p99.9, ms |
|---|---|---|---|
| The source passes frames on to the target | fb37a41 | 16.1, 16.0, 16.4 | 19.2, 18.9, 28.0 |
| The anchor also copies voice to the target, and the source stops at once | 9ef0489 | 6.1, 4.8, 4.9 | 18.4, 13.3, 13.2 |
| **Copies, and the source stops in the call's lull** | | 2.2, 2.2, 2.2 | 3.7, 3.3, 3.9 |

Passing on alone costs every call the crosslink's 15 ms. With copies, only a frame that falls in the radio round trip is late. A call has one
frame each way in 20 ms, so there is always a lull of at least 10 ms, and the carrier can put the round trip in it. What remains is the links' jitter.

Passing on stays, for data and for when the request to copy is lost.

The lull departs from stopping as soon as the release is applied. The carrier serves up to 45 ms longer, as any lagging replica may. It gives no ticket
until it stops, and whatever lets the home act on the release ends the wait first. The simulation's check was changed to allow exactly that.

**Not foreseen.** When the target's way to the anchor is the shorter, the anchor fences frames that the source had already taken. So the phone repeats
its last 80 ms, unmetered, and the anchor drops the doubles.
