# Bug 4032: a pair that began afresh paged none of its idle UEs

**Found by** a model tester of pairs, who stopped a pair and started it again.

**Cause.** Only the member that served wrote the list of 5G-TMSIs, and either may be the one to begin. A member that had served and stepped down also began with no list, though its disk had one.

**Fix.** From level 7 the list is among the records, in parts of 4 kB, and the mirror writes it to its own disk. To derive it from the mirror's records would have meant decoding every UE there. A member begins from the latest list that its process has.

**Cost.** At most four lists a second go to the mirror: 0.8 MB/s while 25,000 UEs come and go, and nothing at rest. The mirror's list is up to 350 ms older than the active member's, or as old as its last time as a mirror. UEs that it lacks are left to [their keepers](bug-4165-an-edge-that-comes-back-empty.md).

**Tests.** `TestAPairThatHasLostItsMemoryPagesItsIdleUEs` and `TestAMirrorKeepsOnlyAWholeListOfNames`.

**Runs.** Both of its outside cases were right in all four runs.
