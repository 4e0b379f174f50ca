# Bug 986: a removal after a restore lost emergency records

**Found by** a model that tested the operator's tools from outside.

**How it showed.** A backup was restored into a layout in which `ground-2` had since been retired. `apply --remove ground-2` took its emergency records and assignments along.

**Cause.** A home bequeaths those when it gives away its last slot. The restore dealt them out to every home, also one that had no slot to give. Unsent notices went the same way, though a removal waits for those.

**Fix.** They go only to homes that have slots. **Cost.** None.

**Test.** `TestEmergencyRecordsOutlastARestoreIntoOtherCores`.
