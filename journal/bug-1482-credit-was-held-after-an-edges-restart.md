# Bug 1482: credit was held for what a UE had taken before its edge restarted

**Found by** the audit's `edges`, at seeds 34 and 35, while a model traced [bug 1316](bug-1316-untraced-with-standard-ues.md).

**How it showed.** A prepaid UE's edge was killed and started. The UE was later switched off and on, and 5,503 bytes of its credit stayed held for 10 minutes. With the home printing its holds, one had 37,525 bytes "unreported" of 44,069 that were all billed.

**Cause.** A report names the gaps among the last 64 records from a replica, since an overtaken record may still come and be counted. The home holds a largest packet for each. A restored phone has an empty window, so all the records that the last process had heard were gaps, until 64 more had come.

**A wrong guess.** A phone with no credit acknowledges nothing, so a top-up might revive what was on its way. Scripts of that, with and without a restart, held nothing.

**Fix.** In the epoch in which it was restored, a phone closes each stream's window before its first report on it.

**Cost.** A record that is overtaken across that one report is dropped.

**Test.** `TestNoCreditIsHeldForWhatAUETookBeforeItsEdgeRestarted`, which printed "5104 bytes are held".
