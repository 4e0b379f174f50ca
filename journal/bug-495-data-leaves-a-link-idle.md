# Bug 495: a link with a long queue, which data overfilled, carried a third less than it could

**Cause.** The throttle halved data, and held it there until the queue had gone and a second more had passed. The link stood half idle for much of each round.

**Fix.** While a queue drains, the link is still full, so the reports give its rate. The limit now rises towards that rate as the queue empties (`overflow.regain`).

**Tried:** cutting only to the measured rate from the start. Data had 89% of what the calls left, but calls beside it were silent for 300 ms, where 200 is allowed. So the first cut still halves.

**Test.** `TestDataThatOverfillsALinkWithALongQueueStillFillsIt` demands 90% of the link.

**Still open.** [On real processes](bills-checked-again.md) that link delivers about 6,000 packets, where cd0bc24 delivered 8,140.
