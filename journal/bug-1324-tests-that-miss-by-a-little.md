# Bug 1324: five more tests miss their bounds under other deals (open)

**Found by** a model that played the mesh's tests under deals 1 and 2, neither to its end, and the tests of admission under deals 1 to 3.

| test | deal | what it saw |
|---|---|---|
| `TestAFeederCutAmongHostsThatStallLosesNoFrame` | 2, 3 and 5 of 6 | 4 frames of 3,180 lost in deal 2, with stalls of 100 ms |
| `TestNoSingleFaultLosesAFrame`, a mute anchor | 1 | 105 ms of data lost, where 100 is allowed |
| `TestBulkDoesNotHoldUpFramesOnAThinLink` | 1 | 2.1% of frames lost behind a shallow queue |
| `TestBulkKeepsItsQueueShortWhereMarksPassIt` | 1 | A queue of 65 ms |
| `TestAPassingStallOrQueueRefusesAndEndsNoCall`, a slow queue | 1 seed of 16, in deal 1 | One call of 120 dropped. |

Each fails without the fixes of bugs 1320, 1321 and 1323 too. **None was traced, and nothing was tried.**

**Test.** `TestAFeederCutAmongLongStallsNeverLosesAFrame` is expected to fail, and searches seeds for the first row. The others show only with `-deal`.
