# Bug 983: a restore gave emergency records another core's name

**Found by** a model that tested the operator's tools from outside.

**How it showed.** A lost plane was edited out of the file for `--from`, and the ids were closed up. Calls that were made at `plane-2` were then listed at `plane-3`.

**Cause.** Records hold a core's id. The restore renumbered only subscribers' homes and anchors.

**Fix.** It renumbers assignments and emergency records by name too. A core that the new file lacks is appended as `kind: retired`, so that its records keep their place. To refuse the file would have held up a restore for a name.

**Cost.** The restore codes each record once more.

**Test.** `TestEmergencyRecordsOutlastARestoreIntoOtherCores`.
