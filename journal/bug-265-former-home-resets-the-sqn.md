# Bug 265: a former home reset a live SIM's SQN

**Found by** a model that reviewed the fix of [bug 168](bug-168-top-sqn.md), which caused it.

**How it showed.** An IMSI's first SIM used up its SQNs at one home. A new SIM lived at another. Each time that it was deleted and created, it was sent the same SQNs again.

**Cause.** A create takes the highest SQN of every former home. The used-up one was the highest for ever, and the new home starts a used-up range anew. So it hid the live counter, and any SQN that the request gave.

**Fix.** A used-up SQN is not passed on. The other homes' are.

**Weighed, and left.** To take only the latest home's SQN, known by its profile version. Under 0.4.0 versions began again at each home, so the latest cannot be told.

**Cost.** None.

**Test.** `TestAFormerHomeResetsNoSQN`.

**Open, and caused by this fix.** A model that read it showed that a former SQN of 2^48 − 2 is still passed on, so a new SIM gets one vector and then 403 at every other home. Passing on no SQN within a step of the top should mend it, and has not been tried.
