# Bug 1474: a restore repeats the reports that were given after the backup

Open in part. **Found by** a model that tested the clients from outside, as a lead. A test in one process shows it.

**How it shows.** A backup has a waiting text. It is then delivered and reported, and the federation is lost. After the restore its sender gets a second report, with the same id and a new number. That said `expired` if the validity ended before the receiver was heard.

**Fix of the false report.** A restore marks each text and part, and any failure of those is reported as `unconfirmed`. That hides the reason of a true failure too. Level 5. `TestARestoredTextIsNotReportedAsFailed`.

**Why the repeat cannot be fixed.** The receiver can say that it has the text. But the federation may have been lost just before the report, or just after it, and the backup is the same either way. A sender keeps only the highest number that it has read, which a report from after the backup cannot be matched to. So a home that gives no second report loses some first ones.

**Test.** `TestARestoreRepeatsNoReport`.
