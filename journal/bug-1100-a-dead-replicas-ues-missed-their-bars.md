# Bug 1100: silent UEs of a dead replica missed their bars

**Found by** a model that tried to break the fix of [bug 974](bug-974-a-silent-ue-missed-what-came-in-a-cut.md).

**How it showed.** With one replica dead, 4 of 12 idle UEs were not told of bars that came during a cut.

**Cause.** The sweep probed only the phones of a replica that had come back. A silent phone stays with a dead one, for which a sibling speaks.

**Fix.** A replica's return also sweeps the phones of its silent siblings.

**Cost.** Those phones move to a living replica, as they would with their next packet.

**Test.** `TestSilentUEsOfADeadReplicaAreToldWhatCameDuringACut`.
