# Bug 306: a forgotten consumer was refused at a home that its new store had missed

**Found by** a model that read the fix of [257](bug-257-late-reservation-hides-a-gap.md).

**How it showed.** After `billing forget`, a new store under that name missed one home in its first round. That home then refused it for good, and kept nothing for it meanwhile (2 of 2). The command fails and says so, and `--take-over` mends it.

**Cause.** Only a fresh store revives a forgotten name (`look` in `charging/consumer.go`).

**Fix.** A store undoes a forgetting at any home where it has no position yet, unless a home where it has one says that it is forgotten itself.

**The same mistake elsewhere.**

- A first round that was killed between two homes left one of them forgotten in the same way.
- A new store revived the name in its survey, before it knew whether it would be refused. One that ran in the midst of a `billing forget` so undid a part of that, and the old store went on there. It now revives only once it is accepted.
- An export that was killed with a `.ready` file, and run again after a `--take-over` elsewhere, showed that file, though the other place had its records too. It now names the file and stops, if the cursor has gone past it. [Bug 320](bug-320-take-over-leaves-the-old-store-running.md) then let it settle the file by itself.

A forgetting that comes between a file and its cursor leaves the file hidden. `--take-over` finishes it, with no gap.

**Weighed, and left.** Reviving only when another home answers for the store would make one silent home hold up the other. 

**Cost.** One request and one log write at each home where a forgetting is undone. A round asks nothing else that it did not, since it goes by its survey. No format changed. Nothing was measured.

**What is left.** A forgotten store that never reached one home, and now hears only that one, begins again there; nothing is lost by that.

**Tests.** `forget_test.go` in internal/operator/charging, and spec/forgetting.pml.
