# Bug 1500: an edge with long turns let its uplink wait for a second

**Found by** a model that traced bug 792, in one run of `test/known/testdata/starved-edge.yaml` in eleven.

**How it showed.** All 200 settled calls lost a second of uplink, long after the storm, and the edge dropped nothing meanwhile. 1,178 UEs were billed 3.1 MB too little downlink in all.

**Cause.** One pause of a process is no overload, so a turn counted for 25 ms at most. Turns of over 100 ms so never reached 70% of the time. The loop was not pressed, and its packets could wait a second, and not 80 ms.
By a reading of the code, the socket then lost Echo Responses, and those rounds were written off, as bug 1331 decided.

**Fix.** A turn counts for as long as the one before it took, if that is more.

**Cost.** Two pauses in two turns running now take the calls' second legs for a few seconds.

**Runs.** Six more runs broke no promise. That is too few to show the fix by itself.

**Test.** `TestOnlyALoopWhosePacketsKeepCrowdingOutOtherWorkIsPressed` printed "turns that are all long: pressed is false".
