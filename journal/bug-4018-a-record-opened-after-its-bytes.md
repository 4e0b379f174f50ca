# Bug 4018: a record opened up to 7 s after its bytes

**Found by** a model tester of records, with eight downloads that were each handed over, and no fault. Totals were right. Another record opened before its federation existed.

**Cause.** A core dates a reading by its first draft. A phone also takes its counts along to the next core, which has no such date. When those reached the home before the source's last reading, all its bytes were dated at the handover. The home assumed that a source which hands over has been heard first. A late report has the same fault.
The early record was the reverse: a silent phone's bytes were dated a whole reading before its replica's word, even if the session was younger.

**Fix.** From level 7 such a count opens its record at the latest of three times: the count's previous rise, the start of the epoch, and 12 s before the phone left. No record opens before its session's attach, or if that is forgotten, before its subscriber was created.

**Rejected.** Opening every record at the previous rise would date the first bytes after an hour's rest an hour early. Moving the date back when the source's reading does come fails if the record has been made by then.

**Cost.** These records can open up to 12 s before their first byte. No credit depends on the date.

**Not shown.** A starved run once had 27 kB in a record that opened 11 s late. That is within a reading's length, and so fits this cause, but its record is lost and it was not played again.

**Tests.** `TestARecordOpensBeforeTheBytesOfACountThatHasOvertakenItsReading` and `TestNoRecordOpensBeforeItsSession`.

**Runs.** Its outside case was right in its one run.
