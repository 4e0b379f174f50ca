# Bug 1011: every segment got a receipt, though one had asked

**Found by** a model that ran Kannel against the SMPP server.

**How it showed.** Kannel asks for the first segment's receipt, and logged the others as unknown.

**Cause.** A text kept only whether any of its parts had asked.

**Fix.** It keeps the labels of those that did. A failure is still reported for all.

**Cost.** Level 5.

**Test.** `TestOnlyTheSegmentsThatAskAreReportedAsDelivered`.
