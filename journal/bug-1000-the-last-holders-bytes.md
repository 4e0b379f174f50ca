# Bug 1000: a deleted subscriber's late bytes came off the next holder's allowance

**Found by** a model that read the code, and shown in a Go test.

**Cause.** An IMSI keeps its row, and a postpaid subscriber drew on its month for a count of any credit version.

**Fix.** A row remembers the version at which its subscriber was created. Earlier counts are billed, and take no credit. Dates would not do: a phone's late report is dated when it arrives.

**Test.** `TestLateBytesOfADeletedSubscriberCostTheNextHolderNothing`.
