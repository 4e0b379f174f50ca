# Bug 89: a storm on one small machine dropped calls (open)

**Found by** the lab.

**How it showed.** On 8 processors a storm of a footprint dropped up to 3,700 calls. One larger run in five broke `revocation` and `atomic_handover`.

**Cause.** Not traced. It is probably that of [bug 88](bug-088-peak-drops-calls.md).

**Fix.** It has no fix of its own. With those of bug 88, `bad-day` dropped 443 calls in one run of five, where it had dropped some in about every second.

**Test.** `TestKnownAStormOnASmallMachineDropsNoCall` is expected to fail, now and then, on 8 processors.
