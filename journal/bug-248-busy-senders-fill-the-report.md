# With over 32 busy senders, a phone never reported its own downlink

**Found by** a model testing the unreleased code.

**How it showed.** 44 phones sent to one over a radio of 124 ms. Its balance was set, and 15 s later it was switched off. All 7.8 MB since the new balance went unbilled.

**Cause.** A report has room for 32 counts, and took the oldest. A count leaves the list only if it has not changed since a report that was saved, so 32 busy receipts kept their places for ever. The count for the new balance was behind them.

**Fix.** The phone's own counts go first. The receipts take turns: each time a report is saved, those that it held go to the back.
Turning at every report would not do, since a replica saves only the latest that it has, and a count could miss every one of those.

**Cost.** None.

**Test.** `TestAPhoneWithMoreBusySendersThanAReportHoldsReportsEveryCount`.
