# Bug 952: an outage's uplink was dated at its end

**Found by** a model that tested the core from outside.

**How it showed.** A home was down for 45 s, and the gateway reached it again before the plane did. One record had all 45 s of uplink, dated 45.8 s after its first byte.

**Cause.** A count that waits at a gateway had one value, and the time of its last rise. The home dates a whole rise by that time.

**Fix.** A waiting count keeps the value that it had every 5 s, and its batch has each with its own age (`gateway/steps.go`). The value is taken *before* a rise, so a burst keeps its date though the next packet comes much later.
Counts merge by maximum, so no message or rule changed. The same case is now dated at most 5.8 s late.

Queueing a whole batch every 5 s would do the same with no bound on memory.

**Test.** `TestBytesThatWaitForTheirHomeKeepTheirDates`.

## A kill, and a long outage

That fix left two faults. The slate had no times, so what a killed gateway's next process handed in was dated at its start. And each count kept only 32 values, so an hour's outage was dated up to 3 minutes late, however much memory was free.

**Fix.** A slot has its time, in four bytes that were unused, so 0.6.0 still reads it. Each earlier value has a slot of its own, and so has each value in a batch that is not logged. The next process hands them in oldest first.
All counts now share room for a million values, and a count is thinned only beyond that, or after 11 hours.

**Cost.** Up to 24 MB of memory and 32 MB of `/dev/shm` more, during an outage.

**What is left.** Any memory is finite. 1,000 steady senders fill this in 87 minutes, and 25,000 in 200 s. Beyond that the dates grow coarser by halves, and the sums stay exact.

**Runs.** The first case, on real processes, was right three times, and so was its control.

**Tests.** `TestUplinkKeepsItsDateThoughItsGatewayIsKilledWhileItsHomeIsAway`, which had been expected to fail, `TestTheSlateKeepsEachStepWithItsDate` and `TestManyWaitingTalliesShareABoundOnTheirSteps`.
