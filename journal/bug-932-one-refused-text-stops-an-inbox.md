# Bug 932: one refused text stopped an inbox

**Found by** a model that tested SMPP from outside.

**How it showed.** A client answered one text with "invalid destination", and got only nine of the next thirty.

**Cause.** All statuses but two were taken as "for now".

**Fix.** Only those that speak of the client's state are. The rest [reject the text](bug-871-rejected-text-reported-delivered.md).

**Cost.** A vendor's own status for "later" fails the text, with a report.

**Test.** `TestATextThatIsRefusedForGoodIsReportedAndHoldsUpNoOther`.
