# Bug 4038: a new n3 cut a pair off from its core

**Found by** a model tester who followed the guide.

**Cause.** Cores reach a pair at its `address`, which follows `n3` by default. The members started from their old files, at the old address, and so could never fetch the new file.

**Fix.** `baton apply` writes the old address in, if the members are on two machines and one of them stays. To have witnesses hand out the file would have needed a second way of fetching it.

**Cost.** The old IP address stays in use until the operator sets `address`, and installs new bundles.

**Test.** `TestAPairOnTwoMachinesStaysWhereItsCoreLooksForIt`.

**Runs.** Its outside case was right in all four runs.
