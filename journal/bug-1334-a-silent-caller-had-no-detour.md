# Bug 1334: a caller who had fallen silent before its anchor went got no detour

**Found by** a model that looked for counter-examples to `spec/detours.pml`, and showed it in the simulation.

**How it showed.** A caller spoke for 2 s, and fell silent. Its anchor was then cut off, and it heard none of the centre's 50 packets. A listener also lost the centre when its detour's shard restarted.

**Cause.** Only a packet that reached or left the serving core opened a detour, and the centre's could not reach it.

**Fix.** A serving replica looks at each emergency call that it has carried once a second, for a minute after its last packet. If the anchor is away, it sends a note in the caller's name, which goes as a packet would. So the model's step in which the caller speaks now recurs by itself. That takes the place of the claims that [bug 1225](bug-1225-a-listener-lost-its-detour-at-a-handover.md) sent with the downlink.

**Cost.** A timer for each such call.

**Second fix, and bug 1336.** A core knew of no call if both ends were silent through a handover or its nodes' restarts, and any core forgot one after a minute. The phone now names the centre every 4 s and under each new epoch, for an hour after its last packet, by a note that it already had. A replica remembers that or a packet for an hour. An edge hands the centre's address on at the end of a UE's state, from level 5.
A first try named it only when the phone changed replicas. An idle phone does not learn of a restart, and the note can be lost.
Without the fix, four of the test's five cases printed "it does not hear the centre", for both seeds.

**Ruled out.** A packet is passed on only to higher ground shards, so it seemed to find no gateway if its plane heard none but one that had lost them. But the mesh relays, so the plane hears any lower shard that this one does: `TestADetourReachesALowerGroundShardThatItsPlaneHasNoLinkTo`.

**Test.** `TestACallerWhoHasFallenSilentIsGivenADetour`.
A model that tested from outside found the same on real processes, as bug 1360, and saw both its cases right with this fix.
After the second fix its first case was right three times of three, and so was the control.
