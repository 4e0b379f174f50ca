# Bug 1342: grace became a debt at a change of plan

**Found by** a model that tried to break the fix of [bug 1203](bug-1203-grace-bytes-took-later-credit.md), on real processes.

**How it showed.** A phone passed its balance by 400 kB at a cut-off core, and was then put on a plan that does not slow. When the cut ended it owed those bytes.

**Cause.** The grace was used only where later credit would have paid. A debt was forgiven only by the present plan.

**Fix.** Under any other plan, what is left of the grace pays a new debt.

**Cost.** A subscriber that has left such a plan may once be let off up to 512 KiB that it overdraws later.

**Test.** `TestGraceBecomesNoDebtAtAChangeOfPlan`.

The finder's script was right three times, and so was its control.
