# Bug 1317: the lab's gNB dropped packets that had come before their release

**Found by** the model that timed the fixes in turn with 0.6.0. Closing tunnels at their release again caused it.

**How it showed.** In 7 of the last 9 runs of `standard-storm`, one or two UEs were billed for 100 to 435 bytes of downlink that they did not get.

**Cause.** The test's. A crowd reads N3, and then handles N2. A packet and the release behind it can both come between the two.

**Fix.** The tunnel closes at the first datagram that the kernel dates after the release. Three runs of three then billed exactly.

**Failed try.** Closing it in the next flush. A second reader saw that a turn can flush twice with no read between, and that it would excuse a packet that really came late. It proposed the dates, and found no way for the edge to send the two out of order.

**Cost.** None.

**Test.** `standard-storm` itself. No smaller one shows it.
