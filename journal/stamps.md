# A packet names its receiver

This replaces [the votes](gateway-majority.md).

## Problem

One gateway node of a route sent packets out, and a dozen timers decided which. Ordinary delays beat them. A node that returned from a cut doubled packets in 16 of 60 returns,
a clean stop did in 24 of 24 with sites 10 ms apart, and a path that became 150 ms slower was taken for a stall, so all uplink stopped for 35 s. One process also carried the whole route.

## Decision

The origin stamps each packet with one incarnation of its last receiver, and only that takes it. Advice about whom to stamp for is free to be wrong. The votes, the packets' ages,
the radio's clock, the measure of lateness and the rule for flows met in the middle are gone. `spec/stamps.pml` has no clock, and breaks without each of its ten rules. It was written after the code.

## The choices

**Forgetting.** Every table of flows is finite, and a late copy of a forgotten flow would be taken again. A new incarnation for each eviction would break all live flows. A number for each flow, like
GTP's TEID, is safe, but only the gateway can hand it out, so every first packet waits a whole round trip. Chosen: lives are ordered, a remembered flow goes on under any, and forgetting one closes its life to new flows.
Any hop can then repeat a gateway's answer. A phone's life is its epoch, which its anchor knows, so the anchor answers for it.

**The first packet.** The first version held it for a round trip, 58 ms. Over 70 of the simulation's scripts failed, since they count a call's silence from its first frame. One unstamped copy, which the first hop that knows
would stamp, has no wait, but could never be repeated, and needs a second kind of flow in the bill. So a phone asks when it attaches, and serving replicas answer from what they have overheard.
Between phones on different cores the wait stays, once. The Ask at the attach at first made phones change replica, because a replica with no link to the anchor yet sent them away; notes no longer do that.

**An idle phone's stale stamp.** A phone that sleeps through a gateway's restart would lose its next packet. Asking again after each pause costs every sporadic packet a round trip. Proving by the new process's
age that the old one never had the packet rests on clocks. Chosen: a refusal names the copy, and a packet whose every copy was refused is sent as a new one. It needs that no hop copies uplink, which the model shows.

**A death in 150 ms.** The phone must be told, so the silence is the verdict and a round trip, rounded up to a frame.

| | longest silence |
|---|---|
| The mesh's usual verdict, 50 ms | 159 to 160 ms, in the simulation |
| 35 ms for links to gateway nodes | 154 and 161 ms in the lab: 180 calls, three busy processors |
| A refusal of leg 1 is also answered by leg 0 | 140, 154, 157 |
| 30 ms | 140, 140, 144, 146 |

The votes took about 120 ms. A longer feeder, or a next node at another site, adds its round trip, so 150 ms holds only near the defaults. In `uneven-paths`, where a call can have one leg 70 ms
and the other 40 ms slower each way, a death costs 273 to 329 ms and can drop a call. The votes had 216 there, and doubled packets. A false verdict costs little: the phones move, and send again what was refused.

**A node that nobody hears.** With its links out cut, a gateway went on delivering for 1.7 s and then died, and nobody could bill that. Dropping its packets after the mesh's verdict mended it, and cost a frame whenever a path
only became slower. They now wait instead, and the first after a pause does not. The usual verdict left 120 ms unbilled, so gateways were given the quick one for all their links.
On two processors shared with 14 busy loops, 2 runs of 6 then collapsed, and none of 3 without it. So routing keeps the usual verdict, and packets begin to wait as soon as both legs' answers are overdue.

**The clock.** NTP slews `CLOCK_MONOTONIC` by up to 8%. Go cannot reach `CLOCK_MONOTONIC_RAW` without a system call, which takes 270 ns here. Correcting the fast clock from the raw one now and then would save that,
but needs a shared maximum to stay monotonic. The clock is read a few times a turn, so it was not built.

## Found on the way

The mesh took a report of one probe, which had left by the alternate just before a cut, as proof that the alternate worked. That lost a second verdict's worth of data in 3 to 8 seeds of 300.

## Given up

Each node fences for itself. A packet that waited in a stalled node can go out after another node has sent one of a later epoch. It is late, and not doubled.
