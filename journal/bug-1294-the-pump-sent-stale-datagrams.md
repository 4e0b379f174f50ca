# Bug 1294: the pump sent datagrams that a stall had made stale

**Found by** a model that [read the pump](review-of-the-last-changes.md).

**How it showed,** in the test below. A datagram that was flushed just before a stall of 333 ms left after it. Its phone might have been barred or handed over meanwhile.

**Cause.** A loop discards a turn that has taken 150 ms. The pump went by the socket's own last limit of a second, which then began anew.

**Fix.** The pump has the loop's limit. A second stall, between that check and the system call, still has the socket's second, as it has with no pump.

**Cost.** A pump that is kept from its processor for 150 ms loses those datagrams. Voice that late was lost anyway, and messages are sent again.

**Test.** `TestAPumpThatStallsSendsNothingStaleAndStallsItsReader`, whose stall is now a third of a second, where it was 1.5 s.
