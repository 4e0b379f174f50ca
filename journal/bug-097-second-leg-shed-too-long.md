# Bug 97: a slow moment shed the second leg for 19 s

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** The feeders got 20 ms slower for 300 ms, and a cut 5 s later lost 520 frames. A feeder that flapped lost 0.15%.

**Cause.** Four mechanisms could shed leg 1, they took a longer path for a thin one, and it came back over 20 s.

**Fix.** One gate for each peer, which shuts only for a queue that grows, and reopens in 750 ms. A link that stays thin loses up to 0.3% to its trials. See [one-gate.md](one-gate.md) for five designs and what failed.

**Test.** `TestFeedersThatGetSlowerKeepLegOne`, `TestAFeederThatFlapsBesideACleanDetourLosesNoFrame`.
