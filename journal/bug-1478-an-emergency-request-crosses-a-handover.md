# Bug 1478: a request for an emergency session that crossed Handover Command was dropped

**Found by** a model that read the cause of [bug 1420](bug-1420-an-rp-ack-crosses-a-handover.md). A test in one process showed it.

**How it showed.** A UE dialled just as it was handed over. It had no session until it asked again, after T3580.

**Cause.** The source could not answer, since the security context had gone to the target.

**Fix.** The source passes a request for a session on, still sealed. The target takes it once the UE has arrived. The model is `spec/crossings.pml`. If the handover fails instead, the UE asks again, as for any lost message.

**Cost.** A new note between edges. Level 5.

**Test.** `TestAnEmergencyRequestThatCrossesHandoverCommandIsAnswered`. Without the fix it printed "not within 2s: it has an emergency session, with a delay of 7ms".
