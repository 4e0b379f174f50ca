# Bug 914: a silent home sent UEs away for 15 to 30 minutes

**Found by** a model that read the edge beside the standards.

**How it showed.** Only once the test UE could distrust a T3346 that is not protected. It then stayed away after its home was back.

**Cause.** Cause #22 came with that timer before the UE had keys.

**Fix.** Until then it comes with no timer. That is an abnormal case to the UE, which tries again after T3511, 10 s. A bare release would do the same, and tell the user nothing. The timers were checked in the table of TS 24.501 10.2. The sentence about a missing timer is recalled: no copy of 5.5.1.2.5 was found.

**Cost.** The UEs' returns are no longer spread at random. After five failures a UE waits for T3502, 12 minutes. An edge whose queue is full still sends the timer, since it wants UEs to stay away.

**Test.** `TestPeersThatDifferFromTheUsual`.
