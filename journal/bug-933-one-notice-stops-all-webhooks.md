# Bug 933: one refused notice, or a rate limit, stopped all of a home's webhooks

**Found by** a model that tested plans and balances from outside. Its receiver answered 404 for one of 600 subscribers, or took only 100 requests a second.

**Cause.** A home could only drop the front of its queue, and the sender moved that only for a whole page of 256.

| option | verdict |
|---|---|
| Drop a notice at a 4xx | A wrong URL or secret gives 4xx too, and would lose them all. |
| Read past it, and remember in the sender what was taken | The queue still fills behind it, and a restart sends everything again. |
| A second queue for refused notices | More state to back up, and to wait for at a removal. |
| **The cursor names those that go to the back** | Chosen. A notice keeps its id, and no stored format changes. |

The sender waits out a 429, and leaves a refused notice alone for a minute. Only the operator gives one up, with `--drop-refused`, which prints it.

**Cost.** While a notice is refused, each round logs one entry to turn the queue. Before `finalise`, notices past the refused one's page still wait.

**Tests.** `TestNoticesThatAreNotTakenHoldUpNoOthersAndAreNotLost`, `TestARateLimitOnlySlowsARound`, and `TestEachThresholdIsSentUnderOneIDUntilItsReceiverTakesIt` on real processes.
