# Bug 96: a queue ended every forwarding lease

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** When a shard's links queued for 125 ms, every replica stopped forwarding.

**Cause.** A leader granted only while its quorum was under 500 ms old. The answers all came, but never in time.

**Fix.** That test is deleted, at no cost, since a grant is shortened by the quorum's age anyway. See [replica-leases.md](replica-leases.md) for the model's verdict, and the other option.

**Test.** `TestAQueueEndsNoForwardingLease`.
