# Bug 115: two desks left the homes with different plans

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** They set one plan at once through different ground cores. The homes differed for good in 20 of 20 tries, and all was said to be well.

**Cause.** The API sent a plan to every home at once, and each kept the last to arrive.

**Fix.** The first home orders the changes, and feeds the others. No plan can change while it is down. See [plans-in-one-order.md](plans-in-one-order.md) for the options.

**Test.** `TestEveryHomeHasTheSamePlans`, `TestAHomeWithOtherPlansIsReported`.
