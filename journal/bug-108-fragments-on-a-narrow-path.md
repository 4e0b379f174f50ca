# Bug 108: a narrow, lossy path lost three times too much

**Found by** a model that tried other projects' public bug reports on Baton.

**How it showed.** It showed with an emulation of kernels whose GSO reuses IP identifiers.

**Cause.** Routers fragmented the datagrams. With one fragment lost, the receiver joined the wrong ones.

**Fix.** One datagram in 10 s forbids fragments, so the sender learns of the path and fragments by itself. Where ICMP is dropped the loss stays. See [tun-queues.md](tun-queues.md) for why not all do.

**Test.** `TestASenderLearnsOfANarrowPathAndDoesItsOwnFragmenting`.
