# Bug 990: `apply` gave out the old pool straight after a restore

**Found by** a model that tested the operator's tools from outside.

**How it showed.** `init` refused the old pool, so the operator restored with another, and added the old one with `apply`. A second phone got an address that the first still had.

**Cause.** Only `init` read `former_pools`.

**Fix.** `apply` checks each new range against those of the file in force. **Cost.** None.

**Test.** `TestEmergencyRecordsOutlastARestoreIntoOtherCores`.
