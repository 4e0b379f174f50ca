# Bug 967: a deleted subscriber's late bytes came off the next holder's allowance

**Found by** a model that read the code, and shown on real processes by one that tested the clients. The new customer had 9 of its 10 MB, a notice, and the old one's parked session.

**Cause.** An IMSI keeps its row, and a postpaid subscriber drew on its month for a count of any credit version.

**Fix.** A row remembers the version at which its subscriber was created. Earlier counts are billed, and take no credit. Dates would not do: a phone's late report is dated when it arrives. A session that was terminated before that version is marked, and the API leaves it out. At first the home left it out, and two simulated seeds then found an address held for nobody.

**Test.** `TestLateBytesOfADeletedSubscriberCostTheNextHolderNothing`.
