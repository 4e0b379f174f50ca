# Bug 509: an idle phone was not told of a bar that came while its core had no lease

**Found by** a model that cut a plane off for longer than its lease, in the lab with standard UEs. 13 of 24 barred UEs kept their registration until they next spoke. No packet was carried.

**Cause.** A returning core applies its feed before a renewal counts. A replica began to announce a new profile only if it had a lease at that moment.

**Fix.** It begins at once, and speaks as soon as it has its lease.

**Test.** `TestAnIdlePhoneIsToldOfABarThatCameWhileItsCoreHadNoLease`.
