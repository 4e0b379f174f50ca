# Bug 284: deleting a receiver locked its sender's credit

**Found by** a model testing the core with real processes.

**How it showed.** A prepaid phone was sending to one that was deleted, or given new keys. 1 MB of its 3 stayed unusable.

**Cause.** Such a session stays parked for 35 minutes, to hold its address. Its anchor kept the route, and says GONE only where it has none.

**Fix.** As soon as that session is parked, the home raises its fence at the anchor above every epoch, and the packet path then treats it as ended.
Closing the route was tried first. The anchors then had fewer sessions than the homes, which the simulation's checker rightly refuses.

**Cost.** None.

**Test.** `TestWhatIsOpenAtAReceiverThatIsDeletedComesBack`.
