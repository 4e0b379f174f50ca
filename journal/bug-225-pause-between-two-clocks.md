# Bug 225: a pause between two clocks was in no datagram's wait

**Found by** a model reading the gateway's loop for each point at which it could be paused. It was not seen on real processes: the window is some tens of nanoseconds.

**How it showed.** With a pause of 50 ms injected there, a datagram had "waited" 57 µs. A gateway would send out up to 64 such messages after a pause of any length, which is fault 82 again.

**Cause.** `udp.Conn.receive` read the wall clock, against which the kernel's stamps give the wait so far, and then the monotonic clock, from which the caller counts the rest. A pause between them was in neither.

**Fix.** The monotonic clock is read first. A pause between the two is now counted by the caller. No other fix was tried, and it costs nothing.

**Test.** `TestAPauseBetweenTheTwoClocksIsPartOfADatagramsWait`.
