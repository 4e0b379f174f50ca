# Bug 952: an outage's uplink was dated at its end

**Found by** a model that tested the core from outside.

**How it showed.** A home was down for 45 s, and the gateway reached it again before the plane did. One record had all 45 s of uplink, dated 45.8 s after its first byte.

**Cause.** A count that waits at a gateway had one value, and the time of its last rise. The home dates a whole rise by that time.

**Fix.** A waiting count keeps the value that it had every 5 s, and its batch has each with its own age (`gateway/steps.go`). The value is taken *before* a rise, so a burst keeps its date though the next packet comes much later.
Counts merge by maximum, so no message or rule changed. The same case is now dated at most 5.8 s late.

Queueing a whole batch every 5 s would do the same with no bound on memory.

**Cost.** 24 bytes for each step, and at most 32 steps for each session that sends during an outage. After 160 s every other step is dropped, and so on at each doubling: an hour's outage is dated within 3 minutes.

**What is left.** The slate has no times. A count that a killed gateway's next process is the first to report is dated at that process's start.

**Test.** `TestBytesThatWaitForTheirHomeKeepTheirDates`.
