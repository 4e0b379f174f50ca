# Bug 913: a UE's RP-ERROR was ignored

**Found by** a model that read the edge against the standards.

**How it showed.** The SMS came again and again, nothing behind it came, and its sender heard nothing.

**Cause.** An edge could tell the home only that a letter had been taken.

**Fix.** Any RP cause but 22, 41, 42 and 47 rejects the letter. The edge acknowledges no later one until the home has dropped it, since an acknowledgement covers all before it.

**Cost.** Level 5.

**Test.** `TestSMS`.
