# Bug 359: what a replica carried just after a quick restart was not held

**Found by** a model that wrote spec/figures.pml, for the fixes of bugs 298 and 326.

**How it showed.** A replica restarts within eight of a prepaid phone's reports, and carries packets before its next. The phone is lost. The home held none of those bytes, so the next session could spend them again.
This was shown at the home's state, and not with real processes.

**Cause.** A figure with no report is lower than any with one. Bug 326 let it replace the old figure only if that was over eight reports behind.

**Fix.** The home keeps such a figure beside the old one, until that replica names a later report. This replaces the special case.

**Not chosen.** Always replacing the old figure: a late repeat of a first reading would then undo a true one. A figure for each life: it would add bytes to every reading.

**Cost.** One more row for a moment. A phone that is lost just then has both figures held.

**Also found, and left.** If a phone's last report reaches only a replica that has not heard of a new balance, the other's figure is held though the report covers it. That holds too much, until the hold ends.

**Tests.** `TestWhatAReplicaSendsAfterAQuickRestartIsHeldUntilItsNextReport`, and `spec/run figures OWN_ROW`.
