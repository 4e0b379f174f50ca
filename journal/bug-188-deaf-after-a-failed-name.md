# Bug 188: a process that started while its name failed was deaf for good

**Found by** a model reviewing the guards.

**How it showed.** A gateway and a node restarted during 3 s without names. The gateway said that it was up, and neither ever heard anything.

**Cause.** A name that has not resolved stands for 255.255.255.255, which nobody may send to. But a socket may be bound to it.

**Fix.** Both refuse to start while their own name fails, as `baton up` already did. A supervisor starts them again.

**Cost.** None.

**Test.** `TestANodeWhoseNameFailsDoesNotStartDeaf`.
