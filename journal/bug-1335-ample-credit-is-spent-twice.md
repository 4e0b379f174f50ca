# Bug 1335: a UE with over 64 MiB can overdraw across its rescue (open)

**Found by** a model that read [bug 996's fix](bug-996-a-ue-with-little-credit-is-not-rescued.md). The rule is in 0.6.0 too.

**How it shows.** A UE with 65 MiB sends 4.8 MB on board a plane that is cut off, is rescued, and spends its whole balance before the cut ends. It ends 4.8 MB in debt.

**Cause.** The home holds nothing at 64 MiB or more, since it expects to hear of the old spend first. `spec/rescues.pml` has no such threshold.

| option | verdict |
|---|---|
| Hold at any balance | Every rescued prepaid UE would have no data until its old plane is back. Not tried. |
| Hold 64 MiB, and have an edge stop that far past what its home has acknowledged | It needs that acknowledgement. Not tried. |

**Test.** `TestAUEWithAmpleCreditSpendsNoneTwiceAcrossItsRescue`, which is expected to fail.
