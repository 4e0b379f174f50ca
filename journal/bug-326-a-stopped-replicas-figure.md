# Bug 326: a stopped replica's last figure held credit

**Found by** a model that checked the record of real processes against the promises.

**How it showed.** A prepaid phone lost packets to another while one node of its plane was restarted. It rested with nothing open, and was restarted cleanly. Up to 605 kB of its 2 MB were held, for 10 minutes.

**Cause.** The home adds up the replicas' figures, and only the same replica's next one, or a later epoch's, replaced each. The figure of unreported downlink had the same fault.

**Fix.** Each figure names the report that it follows. After a detach only those of the latest report count, since the phone sent nothing later. For a phone that was lost, a figure counts unless it is over eight reports behind.
Dropping every figure that is behind at all would be wrong there: a replica that missed one report goes on carrying, and only its figure has those bytes.

A replica that restarts has had no report, so its new figure was lower than its old one, and was ignored. It now replaces one that has been overtaken.

**Cost.** If a replica misses nine reports in a row that its sibling hears, and still carries packets, what it carried after the last is not held.
A phone that is lost within eight reports of leaving a replica still has that one's figure held.

**Tests.** `TestTheFiguresOfAReplicaThatThePhoneHasLeftAreNotHeld` and `TestWhatARestartedReplicaSendsBeforeItsFirstReportIsHeld`. The finder's script now shows nothing held.
