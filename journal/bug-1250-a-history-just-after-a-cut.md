# Bug 1250: a node that had just been cut off gave a stale history as whole

**Found by** a model that tested the operator's tools from outside.

**How it showed.** A follower was cut off, and a bar was confirmed at the leader. Asked at once, the follower had no bar and named no gap.

**Cause.** The fix of 886 trusts a replica that holds a forwarding lease, which outlasts a cut by about 3 s.

**Fix.** A history also reads the subscriber from its home's leader. If that gets no answer, no replica counts as still recording.

**Cost.** None.

**Test.** `TestAHistoryIsNotWholeWhileItsHomeDoesNotAnswer`.
