# Bug 1314: a drop for want of credit left the history when the phone detached

**Found by** `TestAComplaintIsAnsweredFromTheNumberAlone`, which failed once.

**How it showed.** The history had the drop. The phone detached about a second after its silence had begun, and the drop was gone.

**Cause.** Only the gateway had reported it by then. Such a report within a second of a detach is taken for a far end that talks on to a phone which has left.

**Fix.** It is not, if a bar or the end of the credit falls at that time too. **Cost.** None.

**Test.** `TestADetachHidesNoDropThatHasAnotherCause`.
