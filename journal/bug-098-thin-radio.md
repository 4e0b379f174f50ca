# Bug 98: a radio with room for one leg dropped calls

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** 68 of 400 calls dropped, though as many copies lost at random would drop none.

**Cause.** A full queue drops the end of each burst, and calls keep their order, so the same calls lost both copies for seconds.

**Fix.** A call keeps to one replica while beacons show a queue. It has no second leg meanwhile. See [second-legs.md](second-legs.md) for the options.

**Test.** `TestCallKeepsToOneReplicaWhileItsRadioQueues`, and `scenarios/thin-radio.yaml`.
