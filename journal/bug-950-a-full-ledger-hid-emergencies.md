# Bug 950: a full ledger hid emergency calls

**Found by** a model that tested the core from outside, and filled a ledger with 22 million records.

**How it showed.** `subscriber emergencies` exited 0 with an empty list, until billing moved its cursor 7 minutes later.

**Cause.** The record takes no room in the ledger, but it rode the usage stream, which a full ledger stops whole.

| option | verdict |
|---|---|
| A full home takes such records from the head of the stream | One call record ahead of them still stops them. |
| Name the gap in the answer | Honest, and the caller still cannot be found. |
| Send them in the counts stream, which a full ledger does not stop | Chosen |

**Cost.** One new kind of entry, `peer.EmergencyUse`, from level 5. A record that was saved before `finalise` still waits.

The same run showed [bug 1072](bug-1072-a-full-ledger-left-no-gap.md).

**Test.** `TestAnEmergencyIsListedWhileTheLedgerIsFull`.
