# Bug 1273: a text came after its sender's later ones, and was not reported

**Found by** the model that fixed [bug 999](bug-999-a-ues-texts-pass-earlier-ones.md), as what that left.

**How it showed.** A text lay in a cut-off core. Its UE registered afresh, and its next text waited two hours, or left no gap in its TP-MRs and did not wait. The first was then delivered last. So was a phone's of two restarts before.

**Cause.** The home reported only texts whose IDs it had known to be missing.

**Fix.** Epochs order a sender's runs. Each run notes its lowest, and a bit for each number that it has sent to. A text is `overtaken` if a run of a later epoch has its number's bit. That needs no wait to have begun, and moves with the sender to another home. The model is `spec/runs.pml`.

**Cost.** Such a text used to arrive late, and now fails with a report. So does one in 64 of those for another number than a later text's. 16 bytes for each run. Level 5.

**Tests.** `TestAUEsTextThatALaterRegistrationHasGivenUpIsReported`, which without the fix printed `has ["a" "d" "b"]`, and `TestAPhonesTextOfTwoRestartsBeforeIsReported`. `TestACopyFromALaterCoreOvertakesNothing` fails if a run keeps the first epoch that it is heard under, and not the lowest.
