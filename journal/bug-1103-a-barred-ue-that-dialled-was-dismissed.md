# Bug 1103: a barred UE that dialled was dismissed

**Found by** a model that tried to break the fix of [bug 995](bug-995-a-barred-ue-lost-its-address-untold.md).

**How it showed.** A UE that had been barred out of cover dialled the emergency number, and got a Deregistration Request.

**Cause.** That fix keeps such a UE for two hours and not 8 s, and told it of its bar whatever it asked for.

**Fix.** Where there is an emergency service, a Service Request that answers no page gets 5GMM #9. The UE then registers, for the emergency if it has one. Going by the service type would trust every UE to state that. The same holds for a UE whose session has ended.

**Cost.** Any other such UE learns of its bar by one more registration.

**Test.** `TestAUEThatHasNotHeardOfItsBarCanDial`.
