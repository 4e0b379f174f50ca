# Bug 1312: a busy node holds three times the garbage that 0.5.0 did

**Found by** the model that made the loosened checks strict again.

**How it shows.** The manual allowed a busy node 70 MB more. Before 0.6.0 that was raised to 230. A pressed heap of 64 MB holds up to 217 MB of garbage.

**Cause.** da6bb086 has a pressed process collect less often, to save its packet loop's time.

**Not fixed.** It is a choice between memory and speed, and the manual's figure is true.

**Test.** `TestABusyHeapHoldsAtMost70MBOfGarbage`, which is expected to fail.
