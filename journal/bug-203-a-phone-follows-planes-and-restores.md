# Bug 203, the rest: a running phone knew no new plane, and no restored federation

**Found by** a model on a newcomer's path.

**How it showed.** After `add-plane`, a running phone's sky lacked the plane, and `--steer` did not know its name. After a restore it refused the new file, and kept the old pools and addresses.

**Cause.** Its coverage was made from the file at its start, and was made again only when a plane retired. It judged a new file by the nodes' rule, which ties them to one generation because their credentials are.

**Fix.** Coverage is given every new file. A later generation with the same home key makes the phone begin again as if it had been restarted, since nothing that it knows of the old cores holds for the new.
Counts that the lost federation had not saved are lost with it.

**Tests.** `TestARunningPhoneFollowsANewPlaneAndARestore`, with real processes, and `TestThePhonesSkyLosesAndGainsPlanes`.
