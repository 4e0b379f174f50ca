# Bug 4341: late or overtaken segments passed for a policer, for 12 s

**Found by** a model developer of the mirror, in one of nine runs of one full storm beside `bench/thief.py`. With 30% stolen, 13,234 UEs were stranded and the storm took 19 s, while both edges were half idle.

**How it showed.** At 8.2 s a stall sent the source's messages by a detour and back. From then until 21 s it moved about 700 UEs a second, which is what the least window for urgent messages carries. It then recovered at once.

**Cause.** That run had no trace of the window, so this is by elimination and by a reproduction in the mesh's simulation.

1. [Since 2794](an-edge-that-falls-behind.md#late-acks-passed-for-loss-2794), segments count as lost only if the route has lost something in the last second. One datagram was enough. A traced run showed both halves: a route that had lost, and 700 segments resent at once after a change of route. Over a quarter lost with no queue is a policer, which leaves a window of 256 bytes.
2. So small a window grows by a byte at each report, since its few segments take long to show a loss. But urgent messages had 24 kB in flight all the while.

**Fix.** A policer needs a route that loses a hundredth by its own reports. The caution in growing goes by what is in flight.

| in the mesh's simulation | before | after |
|---|--:|--:|
| The least window after late acks and one lost datagram, bytes | 301 | Over 24,576 |
| From 2 to 4 s after a real policer has gone, MB/s | 3.9 | Over 7 |

**Failed tries.** Two edges that were robbed at random in that simulation, for 108 runs of 10 s, never met all the conditions at once.

**Cost.** A policer that drops only messages, on a route with over 25 times as many datagrams of voice, is no longer seen as one. Its segments are still resent.

**Tests.** `TestOneLostDatagramDoesNotMakeLateAcksAPolicer` and `TestEdgesPassAStormsMessagesSoonAfterAPolicerHasGone`. Each fails without its half.
