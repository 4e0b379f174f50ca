# Bug 4401: lanes took proven rounds off the bill

**Found by** a model developer of bills, when a change for [3144](bug-3144-doubts-that-were-billed.md) made a turn prove one round and write off the next.

**Cause.** The front reads the gNBs' answers, and lanes learn at its next meeting how far those reach. A write-off went to the lanes at once. So each lane also took off the rounds that the same turn had just proven. An edge that keeps up reads one answer in a turn. One that has stalled reads dozens, and then lost all that lay before or between two missing ones: 39 packets in the test, where 10 are allowed. That fits some of what [starved edges left unbilled](starved-edges-and-their-bills.md), which is 2524.

**Fix.** A write-off brings the lane's settled round up to date first. That alone failed `TestLossInAFullQueueOnN3IsNotTakenForALimitOnEcho`: behind a queue that passed 125 datagrams a second, a UE paid for 2,347 packets and heard 2,337. The fault had been writing off the whole 3 s of a trial, and with it the packets that the queue had dropped while it spared their requests. So up to ten rounds between two losses that are settled together are now written off on purpose. That is never more than before.

**Test.** `TestRoundsThatAreProvenBetweenTwoLostRequestsStayBilled`.
