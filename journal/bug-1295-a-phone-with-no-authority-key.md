# Bug 1295: a phone whose file is from before level 4 pays for emergency calls (open)

**Found by** a model that [tested where features meet](check-where-features-meet.md), in the upgrade to 0.6.0.

**How it shows.** The phone knows no emergency destinations. It pays for its calls to them, and with no credit it sends nothing.

**Cause.** A file from before level 4 has no `authority_key`, so the phone can check no later revision that comes by radio. A file of level 4 has the key, so the upgrade from there to level 5 does not have this fault. `baton bundle --phone` mends a phone for good.

| option | verdict |
|---|---|
| The serving replica marks such packets itself | Done, since it mends a part. The phone still counts the downlink, and holds back what it cannot pay for. |
| The phone takes an unchecked file | Anybody on its path could then give it a home key of their own. |
| The home vouches for the authority's key, under the session's keys | Whole, but only for phones of this release. Whoever installs that on a phone can give it the file too. Not written. |

**The part that is fixed.** Such a call had no record, no priority and no detour either. A replica now marks any packet for an emergency destination, so the call has all three, and a prepaid phone gets the credit for its uplink back. `spec/exemptions.pml` has that step.
The rest lies in the phone, which sends nothing without credit and reports its downlink as one sum.

**Tests.** `TestAnEmergencyCallThatItsPhoneDoesNotMarkIsRecordedAndItsUplinkFree` printed "the call is not recorded" without the fix. `TestAPhoneWithAnOldFilePaysForNoEmergencyCall` is expected to fail.
