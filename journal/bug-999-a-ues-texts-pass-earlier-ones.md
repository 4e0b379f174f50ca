# Bug 999: a UE's texts passed those in a cut-off core

**Found by** the audit's schedule `edge_cores`, for a rescued UE. For one that registers afresh it was a stated limit of 0.6.0.

**How it showed.** A plane is cut off with its edge, and saves a text. The UE goes on at another edge, and its next text is delivered first.

**Cause.** Only the cut-off edge knew the UE's count of parts.

**Fix.** A UE counts its TP-MR up by one, and keeps it on its SIM (TS 23.040 9.2.3.6). If a new run's first TP-MR does not follow the last that the home has taken, the run waits until the gap is filled, or the UE's former cores have answered a reckoning. Those are its session's last three owners, and those of an ended session whose leases had run out. With no gap nothing waits, so a dead plane holds up only those who may have left a text in it.

The wait ends if the sender changes homes, and does not begin for a UE that restarts its TP-MR at the next value. A text that is passed so is [reported](bug-1273-a-late-text-was-not-reported.md).

**Cost.** A gap also follows a refused SMS, a UE that forgets its TP-MR, or a used SIM's first text here. If one of that UE's last cores is away, its texts then wait in vain, for up to two hours. Level 5.

**Tests.** `TestAUEsTextsPassNoneThatACutOffCoreHolds`, `TestAfterAGapInItsReferencesAUEsTextWaitsForItsFormerCores`. The audit now excuses such an overtaking only before an upgrade's end.
