# Bug 1225: an emergency caller who only listened lost the centre at a handover

**Found by** a model that tested emergency calls from outside. It is what [bug 1101](bug-1101-a-listening-caller-lost-the-centre.md) left.

**How it showed.** With its anchor cut off, a UE called the centre, fell silent, and was handed over. It heard 291 of 750 frames. With no handover it lost the centre after a minute.

**Cause.** Only uplink set a detour's owner, or renewed it.

**Fix.** A detour now goes by [claims](bug-1146-a-plane-takes-over-a-detour.md). A serving replica sends one with the downlink that it delivers too. And while an anchor is away, each new owner's claim also goes to the detour's shard, since a target cannot know who is in a call. Such a claim moves a detour and opens none, so a storm of handovers leaves nothing there.

**Cost.** While an anchor is away, a frame to each replica of another ground shard for each handover of its addresses.

**Test.** `TestACallerWhoOnlyListensIsFollowedOnItsDetour`.
On real processes, each of the finder's cases was right three times of three, and so was its control.
