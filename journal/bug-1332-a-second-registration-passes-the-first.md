# Bugs 1332 and 1333: a run passed another that waited

**Found by** a model that compared `runs.pml` with the code of bugs 999 and 1272. Tests in one process showed both.

**1332.** A UE's first text lay in a silent plane, and its second waited. It registered again, and its third was delivered at once. The home took any other run for a sign that it had had texts with unknown TP-MRs. Only a run of which it has taken a part now counts. A new run also waits for whatever the sender's waiting parts do, and runs that are released together go by their epochs.

**1333.** A run whose own first part was given up did not give up its predecessor, which was then delivered late. It now does.

**Left, and [reported since](bug-1273-a-late-text-was-not-reported.md).** A first text with TP-MR 0 can be passed by one with 1, since UEs begin with either. The model waits at every new registration, and the code only after a gap.

**Cost.** None.

**Tests.** `TestAUEsTextPassesNoneThatWaitsUnderItsLastRegistration`, `TestARunThatGivesUpItsOwnFirstPartGivesUpThoseBefore`.
