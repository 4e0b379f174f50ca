# Bug 94: a gateway's pause of 50 ms reset connections

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** Behind address translation, downloads and ssh sessions were reset. A restart of core nodes raised a critical alert for calls that had not dropped.

**Cause.** Phones changed gateway node after 30 ms of silence, and changed back. A node counted a call that had been away as dropped.

**Fix.** Data stays until its node has ended, or has been silent for 2 s. So a node that is killed now costs data 2 s, where it cost 140 ms. See [data-stays.md](data-stays.md) for what else was weighed.

**Test.** `TestAConnectionBehindAddressTranslationOutlivesAPauseOfItsGateway`, `TestACallThatHasBeenAtAnotherNodeIsNoDrop`.
