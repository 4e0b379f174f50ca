# Bug 1560: a moved sender's phone drops the only copy of a saved text

**Found by** a model that tried to break the latest fixes from outside. It showed in two runs of two on real processes, and not in the control.

**How it showed.** A native phone saves a text at a cut-off plane, which never returns. Its subscriber is deleted, and created at another home. The phone attaches, and its next text arrives. The first never does, and is not reported. At the same home it arrives, and so it does in 0.6.0.
A text that a plane saves after the ground is lost also goes unreported after the restore, as in 0.6.0.

**Cause.** The fix of bugs [1543](bug-1543-a-kept-text-goes-to-another-home.md) and 1544. `stepSpares` deletes the saved parts that a new home would not know for repeats, and tells nobody.

**Fix.** The phone puts a report of its own in its inbox, with the new outcome `unconfirmed`, before it stores that the text is gone. Handing the text in, as 0.6.0 does, would deliver it twice whenever the plane returns.

**Cost.** The sender must send it again. The report repeats the inbox's last number, since any higher one is the home's to give.

**Test.** `TestAMovedSendersSavedTextIsHandedInOrReported`. It does not reach the write to the inbox.
