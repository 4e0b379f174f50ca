# Bug 880: a second `finalise` raised the level unchecked

**Found by** a model that tested the operator's tools from outside.

**How it showed.** `finalise` was killed after it had saved the operator's file, and before any node had it. A machine then went back. The next `finalise`, or a plain `apply`, offered the saved file, and the old nodes could not start.

**Cause.** A revision that the directory has saved counts as in force, so that a killed run can be finished. The releases were checked only if the wish had a higher level than that.

**Fix.** They are also checked where the saved revision is accepted, against the level that the nodes go by. Every command that publishes passes there, `add-plane` and `credentials` too.
From level 4 the log commits a revision before it is saved, so the window needs `--without-majority` or a stalled log.

**Cost.** In that state even a revocation is refused, until the machine is upgraded again or `finalise --stopped` has run.

**Test.** `TestNoCommandFinishesAKilledFinaliseUnchecked`.
