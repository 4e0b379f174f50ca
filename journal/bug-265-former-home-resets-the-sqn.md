# Bug 265: a former home reset a live SIM's SQN

**Found by** a model that reviewed the fix of [bug 168](bug-168-top-sqn.md), which caused it.

**How it showed.** An IMSI's first SIM used up its SQNs at one home. A new SIM lived at another. Each time that it was deleted and created, it was sent the same SQNs again.

**Cause.** A create takes the highest SQN of every former home. The used-up one was the highest for ever, and the new home starts a used-up range anew. So it hid the live counter, and any SQN that the request gave.

**Fix.** A used-up SQN is not passed on. The other homes' are.

**Weighed, and left.** To take only the latest home's SQN, known by its profile version. Under 0.4.0 versions began again at each home, so the latest cannot be told.

**Cost.** None.

**Test.** `TestAFormerHomeResetsNoSQN`.

## Just below the top

A model that read this fix showed that a former SQN of 2^48 − 2 was still passed on, so a new SIM got one vector and then 403. A create at the same home, and new keys, had the same edge.

**Cause.** Only the very last SQN counted as used up. A new SIM needs one challenge to tell its own SQN, and that challenge may be lost.

**Fix.** One rule, `aka.UsedUp`, for the API and the home: an SQN with fewer than 64 steps left is not kept for a new SIM. One that the request itself gives is kept.

**Weighed, and left.** A margin of one step only moves the edge: 2^48 − 33 has one vector left too, and 2^48 − 65 has two. A margin of 2^28 would forget the SQN of many more SIMs that are deleted and created again.

**Cost.** A SIM within 2,048 of the top that is deleted and created again needs one resynchronisation.

**Test.** `TestANewSIMHasVectorsWhateverSQNTheLastOneLeft`.
