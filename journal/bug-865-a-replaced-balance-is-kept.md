# Bug 865: replacing a balance could succeed and change nothing

**Found by** a model that tested plans and balances from outside, on real processes. An import gave 10 GB to a subscriber whose allowance was 10 GB, and it still had 10 GB.

**Cause.** An import's figure leaves the allowance out, and a PUT's includes it. A figure that matched in either meaning counted as unchanged.

**Fix.** At level 5 a request is judged in its own meaning. A PUT that replaces a debt with 0 now counts as a change too. An import's did, which was [bug 1444](bug-1444-an-export-wiped-debts.md).

A PUT without `replace` is still unchanged in both meanings. It asks for no change, and may repeat the PUT that created the subscriber, whose figure got the allowance on top.

**Cost.** Repeating such a PUT with `replace` lowered its balance: [bug 1461](bug-1461-a-repeated-put-lowered-a-balance.md).

**Test.** `TestAGivenBalanceHasOneMeaning`.
