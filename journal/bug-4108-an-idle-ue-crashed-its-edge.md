# Bug 4108: an idle UE crashed its edge

**Found by** a starved run of `standard-staging`, before any release had it. An edge ended with a nil dereference.

**Cause.** The fix of 3386 asks whether a phone is in an emergency whenever it changes replicas. One that has carried no packet has no flows, and three other callers each looked for that themselves.

**Fix.** `inEmergency` looks, for all of them. It costs nothing.

**Test.** `TestAPhoneThatHasCarriedNoPacketMayKeepToOneReplica`.
