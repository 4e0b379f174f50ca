# Bugs 4341 and 4343: the window between robbed edges stayed shut

**Found by** a model developer of the mirror, in one of nine runs of one full storm beside `bench/thief.py`. With 30% stolen, 13,234 UEs were stranded and the storm took 19 s, while both edges were half idle.

**How it showed.** At 8.2 s a stall sent the source's messages by a detour and back. From then until 21 s it moved about 700 UEs a second, which is what the least window for urgent messages carries. It then recovered at once.

It came again in two runs with 60% stolen, which took 20 and 27 s, and in one with 30%. **None of the four had a trace of the window.** So both causes below were found by reading, and shown in the mesh's simulation. Neither is proven to be theirs.

## 4341: late acks passed for a policer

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

## 4343: a late ack of Bulk passed for a queue

**Wrong guess.** 4341 was taken for the whole cause. The other three runs had its fix. They also had [4361](bug-4361-one-answer-held-back-all-repeats.md), which can stall idle moves for as long, and which the first run had not.

**Cause.** Traces of sound runs showed queues of 20 to 60 ms from source to target, even with 19 kB in flight, and hardly any the other way. Only that way carries Bulk: what gNBs had buffered. The round trip of Bulk's latest ack overrules the reports' for 100 ms, since routers may let marked datagrams pass a queue. But it includes the stalls of both edges, which the reports' does not. A large window never limits, and so is never cut. One that a change of route has made small is cut again and again.

**Fix.** That round trip counts only while Bulk has as much in flight as Urgent has to send. With one small message of Bulk every 20 ms, robbed edges then pass 14 MB/s in the simulation, where they passed 6.3.

**Cost.** While a storm's messages outweigh it, Bulk does not slow down for a queue that only unmarked datagrams have.

**Test.** `TestRobbedEdgesPassAStormsMessagesBesideALittleBulk`.

**What is left.** Three full runs with 30% stolen then had storms of 7.4 s at most. Without this fix one of three took 15.7 s, but the part of its trace that was kept shows no shut window. Four more at 30% had no stall either. So few runs cannot show that it is gone.
