# A takeover erased calls' ages (4044)

**Found by** a model reader of the design, in the edge's rig. After a takeover, overload ended calls in the order of their addresses.

**Cause.** No record had a call's age, so a successor gave all the same.

**Fix.** A connected UE's record has the time at which its call began, in the field that an idle UE's has for the time at which it went idle. 0.8.0 writes zero there, and ignores what it reads, so the coding is the same at every level. A call with no voice flow is restored too.

**Other ways.** With their true ages, calls that had begun just before a takeover were taken for the cause of its backlog, and an earlier test failed. So each is made 2 s older, which keeps their order.

**Cost.** One more write of a UE's record at each end of a call, where its flow did not already cause one.

**Test.** `TestBudget`, bug 4044.
