# Bug 887: a dropped call that never resumed was not listed

**Found by** a model that tested histories from outside.

**How it showed.** The only gateway was killed or cut off during a call, and both ends hung up before it was back. Or one of two phones in a call lost its power. `subscriber drops` listed nothing, and named no gap.

**Cause.** A phone reported a silence only if it saw a cause at its own core, or once frames turned out to be missing. The witness of a silence that never ends was the gateway, which here was dead, or not on the path.

**Fix.** The phone is that witness too, while it talks on and hears nothing. It reports a gateway that has acknowledged nothing for 1 s, and another phone that has been silent for 5 s, which is the gateway's own rule. If the other phone resumes with no frame missing, the report becomes a pause.

**Options not taken.** Two new symptoms would be plainer. But a phone's file never states level 5, and a core of 0.6.0 records an unknown symptom as a refusal. So both travel as a lasting `SymptomDownlinkLost`, which no phone sent before, with the gateway's core as its target if there is one. The reader tells them apart.

**Cost.** One comparison for each voice frame. A phone that talks on for over 5 s after the other has hung up gets a drop, as it does at a gateway. A call that is hung up within 1 s of its gateway's death is still not listed.

**Tests.** `TestAHistoryHasEachDropWithItsTimePlaceAndCause`, `TestAPhoneIsTheWitnessOfAnotherThatFallsSilent`.
