# Bug 505: a peer's fast clock was taken for a queue, and calls were shed on a sound link

**Found by** the audit's schedule `uneven`, which slews a gateway's clock by a twelfth. Calls were silent for up to 4.06 s. The release before the throttle had 117 ms.

**Cause.** One-way delay is the difference of two clocks. It seemed to grow by degrees, and passed the 300 ms of a flood after 3.6 s.

**Fix.** The throttle, and the measure that admission uses, believe a queue only if the round trip has grown by half as much. That needs one clock. A detour that is first measured behind a queue takes its least round trip from the direct link's.

**Tried:** raising the least delay itself by what the round trip lacks. The audit passed, but two tests of thin links failed.

**Left.** The gate still goes by one-way delay, so such a clock can cost second legs.

**Test.** `TestADelayThatTheRoundTripLacksIsNoQueue`. That audit now exits 0, with a longest silence of 284 ms on processors that were full for 41 s.
