# Bug 1201: bundles of one size that expired together made one line

**Found by** a model that checked a record of the core from outside.

**How it showed.** Three bundles of 1 GB expired seconds apart while their home was stopped. The balance fell by 3 GB, and the history showed one expiry.

**Cause.** One log entry ended all three, so their events were equal, and were taken for replicas' copies of one.

**Fix.** At level 5 the event is dated by the bundle's expiry. Bundles that expire in one second are already kept as one.

**Not chosen.** A serial number would need a new kind of stored event.

**Cost.** None.

**Test.** `TestBundlesThatOneEntryExpiresAreEachInTheHistory`.
