# Bug 1101: an emergency caller who only listened lost the centre

**Found by** a model that tried to break the fix of [bug 910](bug-910-an-emergency-call-needed-its-anchor.md).

**How it showed.** On a detour, the centre's voice stopped about 3 s after the caller's.

**Cause.** Only uplink renewed a detour at the gateway, which then went back to an anchor that it still heard.

**Fix.** The ground shard announces each detour every second, while that lasts and the anchor is away. A longer life at the gateway would have kept downlink on a stale way after the anchor's return.

**Cost.** A note a second to each gateway node, for a minute after a caller's last packet. The detour still ends then.

**Test.** `TestACallerWhoOnlyListensKeepsItsDetour`.
