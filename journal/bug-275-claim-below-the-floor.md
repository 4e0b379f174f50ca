# Bug 275: a claim below the floor could still create

**Found by** a model that followed a reviewer's lead in the code. It was shown on a home's state and in the model, and not with real processes.

**How it showed.** A home had a slow desk's claim under ballot 3, and then dropped an older claim, for another IMSI, under ballot 5. It ignored a rival's claim under ballot 4, and said that it had logged it. Both desks could then write, at two homes.
That takes a desk which stalls while half a million other claims pass, or for a minute.

**Cause.** The floor is one for all IMSIs, and was checked only as a claim came. The model had a single IMSI, so its floor never rose above a claim that was held.

**Fix.** A write needs a claim that is above the floor. The model's homes now drop other IMSIs' claims too, and it fails without the rule `ABOVE_FLOOR`.

**Cost.** Such a desk goes round once more.

**Test.** `TestAClaimThatTheFloorHasPassedCreatesNothing`, and `spec/claims.pml`.
