# Bug 1120: before `finalise`, a rejected text stopped an SMPP inbox

**Found by** a model that tried to break the fixes of texts on real processes.

**How it showed.** Nine of the 30 texts behind it came.

**Cause.** A home of level 4 cannot save a rejection, and the server offered the text again until it could.

**Fix.** The server goes on delivering, and takes nothing until the rejection is saved.

**Cost.** Until `finalise`, later texts stay in the inbox. Their reports wait, they may be reported as expired, and a restarted server repeats them all.

**Test.** `TestARejectionThatCannotBeSavedHoldsUpNoText`.
