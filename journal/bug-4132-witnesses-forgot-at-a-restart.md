# Bug 4132: a pair lost every session to one death beside a restart of its witnesses

**Found by** a model reader of the limits. It was listed as one.

**Cause.** A witness stored nothing. The member that was left could not know whether the other had taken over before it died, and so had to drop its records.

**Fix.** A witness keeps its life and its decisions in shared memory, under a checksum, before it answers. A torn or missing memory begins a new life, as before. No message changes.

**What is left, and why.** The machines of the mirror and of most witnesses can still reboot together. Take two runs. In one the active member stalls, the mirror takes over and sends, and then they all reboot. In the other they only reboot during the stall. Unless a disk was written before the mirror's first packet, the active member sees the same in both. To go on in the first would use NAS counts and nonces twice.

| option | verdict |
|---|---|
| Witnesses sync a disk before each verdict | It closes the gap. But every takeover then waits for two disks of three, and a busy disk takes longer than a call can be silent. Only reasoned. |
| The mirror syncs its own before it claims | The same wait, on one disk, and it helps only once that machine is back. |
| **Shared memory** | Chosen. The rest costs 15 s, and the sessions of which no keeper has a copy. |

**Cost.** A file of 4 kB in `/dev/shm` at each node that a pair has asked.

**Tests.** `TestAMemberKeepsItsRecordsIfItsMirrorDiesAsEveryWitnessRestarts` and `TestAWitnessHasItsLastProcesssDecisionsOrElseANewLife`.
