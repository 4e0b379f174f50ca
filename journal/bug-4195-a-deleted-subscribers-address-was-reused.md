# Bug 4195: a deleted subscriber's address was reused within seconds

**Found by** a model tester of the core. The manual promises 35 minutes. Once the IMSI was created again, `fix-address` gave its new holder the old address after 4 s. Without that, its attach freed the address, and in a nearly full pool a stranger had it after 7 s. Each heard what was still sent to the old holder. No two sessions shared it.

**Cause.** The 35 minutes were only the parking of the deleted subscriber's session. A row has one session, so the next holder's attach ended it, and `fix-address` took it for that holder's own.

**Fix.** From level 7 that attach puts the address in a quarantine, which lasts as long as a parking. `fix-address` chooses another address, unless the operator names that one.

**Rejected.** To leave the old session parked beside the new one: snapshots, parcels and holds all find a session by its row.

**Cost.** An IMSI that is deleted and created again holds two addresses for 35 minutes, so a pool with none to spare refuses its attach until then. Snapshots have the list. A home that is being removed ends its quarantines at once.

**Test.** `TestADeletedSubscribersAddressIsNotReusedWhenItsIMSIIs`. The simulation's check of addresses now counts those in quarantine, and demands that nobody else has them.
