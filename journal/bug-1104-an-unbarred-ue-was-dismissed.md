# Bug 1104: an unbarred UE was dismissed as barred

**Found by** a model that tried to break the fix of [bug 995](bug-995-a-barred-ue-lost-its-address-untold.md).

**How it showed.** A UE was barred for a second during a cut of N2. It got 5GMM #7 after the cut, 17 s after its unbar.

**Cause.** An unbar did not stop the repeats of the Deregistration Request.

**Fix.** It does. If an earlier copy reaches the UE all the same, its answer still deregisters it. That costs nothing.

**Test.** `TestAnEdgeAndItsUEsComeToAgree`.
