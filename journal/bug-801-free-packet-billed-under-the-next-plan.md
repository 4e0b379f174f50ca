# Bug 801: a free packet that waited in its phone was billed under the next plan

**Found by** one seed of `TestSeedsWithDestinations`, when a change to the reports had dealt them anew.

**Cause.** A phone holds packets for up to a second while it asks for a gateway, and decides what each costs when it numbers it. Its plan lost the free destinations in between.

**Fix.** It drops the packets that it has yet to number when that part of its profile changes. The other choice was to let the checker take either price, since the change had been committed. But the phone's user could not have known.

**Test.** `TestAFreePacketThatWaitsInItsPhoneIsNotBilledUnderTheNextPlan`.
