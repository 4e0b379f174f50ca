# An early Handover Required got only an Error Indication (4221)

**Found by** a model reader of the journal, in [2441](faults.md), which had been put down to the test gNB. A gNB that has no timer never handed that UE over again.

**Cause.** A target's connection answered any unexpected message with Error Indication. TS 38.413 10.4 wants a procedure's own failure where it has one.

**Fix.** It answers Handover Preparation Failure.

**Cost.** None.

**Test.** `TestHandoverRequiredBeforeHandoverNotifyFailsAsAHandover`.
