# Bug 79: two planes served one session while its home was down

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** A home died, and one end of a call on board renounced its plane for another. Both sent for the session for 25 s and more, and the call was dead one way.

**Cause.** Only the home told a renounced owner, and a call on board passes no anchor.

**Fix.** The phone names the core that it left, and the target passes that on. The anchor tells it too. It stops within 100 ms, or 400 if it has to ask. See [second-owners.md](second-owners.md) for the first design, which the audit broke. Its cost was not recorded.

**Test.** `TestRenouncedOwnerStopsWhileTheHomeIsDown`.
