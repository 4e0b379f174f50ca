# Bug 874: a text that had expired was delivered

**Found by** a model that tested the edges from outside.

**How it showed.** A code with 5 s of validity was reported as expired, and reached the UE when that came back or freed its memory.

**Cause.** The edge kept its copy of a letter until a later delivery began above it. The SMPP server kept its page of the inbox in the same way, across connections.

**Fix.** A delivery is a lease of 3 s, and the home already kept a letter for 5 s after it had sent it. A new leader now waits as long. An edge drops older letters and asks again, and each delivery replaces the last. The SMPP server reads its page again after a second.

Sending each letter's validity to the edge would have needed a new format on the radio, and would not have covered a bar or a deletion.

**Cost.** A round trip to the home for a UE that answers late.

**Tests.** `TestSMS`, `TestATextIsNotSentAgainOnceItHasExpired`.
