# Bug 306: a forgotten consumer was refused at a home that its new store had missed

**Found by** a model that read the fix of [257](bug-257-late-reservation-hides-a-gap.md).

**How it showed.** After `billing forget`, a new store under that name missed one home in its first round. That home then refused it for good, and kept nothing for it meanwhile (2 of 2). The command fails and says so, and `--take-over` mends it.

**Cause.** Only a fresh store revives a forgotten name (`look` in `charging/consumer.go`).

**It is open,** and no fix has been tried.

**Test.** None yet.
