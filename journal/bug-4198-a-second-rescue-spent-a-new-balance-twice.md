# Bug 4198: a UE that was rescued twice spent a new balance twice

**Found by** a model tester of the fix of [4002](bug-4002-a-new-balance-let-a-bundle-be-spent-twice.md), which caused it. A UE with a bundle was rescued, given a new balance, and rescued again while its first core was still cut off. A top-up then freed the whole new balance, and it overdrew by 246 kB. 0.8.0 does not have it.

**Cause.** A second rescue adds to the first one's hold unless the credit version has changed, and a new balance no longer always changes that. The hold kept its first moment, so the replaced credit was taken to pay for all of it. By the code, 0.8.0 does the same with a bundle that has expired between two rescues.

**Fix.** From level 7 a further rescue drops what ended credit covers, and gives the hold the present moment.

**Test.** `TestANewBalanceIsHeldAtASecondRescueWhileTheFirstIsUnsettled`.
