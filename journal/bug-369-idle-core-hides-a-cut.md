# Bug 369: a gateway that had been stalling was slow to know of a cut

**Found by** a model that reran the case of bug 198 on busy processors. The downlink was silent for 0.32 to 0.48 s, where it is 0.18 on idle ones.

**Cause.** A core counts as lost when all its usable replicas are overdue, and one that has been asked nothing is not overdue. A gateway in doubt pinged one replica of each shard, and reached the others only through the mesh's verdict on that one.
After stalls the mesh puts off both the ping and the verdict by 300 ms or more for a peer that carries no frames. So the route to an idle core's pool stayed, and a router that looks for any route went on sending.

**Fix.** A gateway in doubt has every idle replica pinged at once, whatever the mesh's patience (`Mesh.Question`). The time until it knows of both cores, over 24 simulated seeds, with all stalls over before the cut:

| every process stalled, each 150 ms, for up to | before | after |
|---|---|---|
| Not at all | 140 to 170 ms | 95 to 120 ms |
| 30 ms | Up to 430 ms | Up to 160 ms |
| 60 ms | Up to 650 ms | Up to 180 ms |

The real runs kept no logs, so that this was their cause is likely, and not proved. Stalls during the cut still add their length.

**Cost.** While in doubt, a ping to each ground node every 70 ms, where it was one to each shard. An idle core that stalls whole for 100 ms has its route withdrawn until it answers, as a busy one had.

**Test.** `TestAGatewayNodeThatHasBeenStallingKnowsAsSoonThatItIsCutOff`.
