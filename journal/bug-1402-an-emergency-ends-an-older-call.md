# Bug 1402: an emergency call ends an older call, while a newer one stays (open)

**Found by** a model that tested the core from outside, in two runs of two. 0.6.0 has it too.

**How it shows.** A plane of three replicas states `calls: 9`. Twelve calls begin 300 ms apart, and then three emergency calls. The eighth call is ended, and the ninth is kept. With one replica the newest go.

**Cause.** A replica ends the newest of its own places. It does not know the ages of its siblings'.

**Not fixed, and nothing was tried.** Replicas would have to report their newest call, and ask each other to end one. Two that ask at once would go by the same report, so that needs a model.
The number of calls that end is right, and the emergency call is admitted.

**Test.** `TestAnEmergencyCallEndsTheNewestCallOfItsWholeShard` is expected to fail.
