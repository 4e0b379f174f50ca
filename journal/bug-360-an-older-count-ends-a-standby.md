# Bug 360: an older count in the log ended the wait of a later report

**Found by** a model that wrote spec/drafts.pml, for the fix of bug 311.

**How it showed.** A phone's first replica logs nothing more. The second keeps a report, and drops it when its own last draft, or a reading from just before, reaches the log.
If the phone and most of its shard then die, up to 2.6 s go unbilled, where 2 s are promised. A shard's test shows the dropped report. The 2.6 s are the model's, with a log that takes 300 ms.

**Cause.** Anything of that epoch in the log was taken to cover the report.

**Fix.** A standby's drafts are marked, and end no wait. A reading ends it only if it has all of the report's counts.

**Not chosen.** Comparing the first replica's drafts too. A log that takes over 500 ms would then get every draft twice, just when it is behind.

**Cost.** A byte in each message of drafts.

**Not covered.** A first replica whose draft is over 600 ms late, and which then logs nothing more. The model takes the log to need at most 300 ms.

**Tests.** `TestAReportIsDraftedThoughAnEarlierOneIsLoggedAfterIt`, and `spec/run drafts NOT_OWN` and `COVERS`.
