# Bug 4253: a move to the first home broke changes of plans, and texts

**Found by** a model tester of the operator's tools.

**How it showed.** After `baton apply` had moved subscribers to the first ground shard, `plan set` had its connection closed at every node, and so did each repeat. In a federation that had been restored, so did an application's texts.

**Cause.** Those changes borrowed a batch's survey to learn whether they were from before a restore. A home that has adopted subscribers makes a batch ask their former homes, by a topology that only a real batch sets. The handler panicked.

**Fix.** The survey is a function of its own, and only a batch asks former homes. Setting the topology was tried first: it would have made a change of plans wait for homes that it has nothing to do with.

**Cost.** None.

**Test.** `TestAChangeThatIsNoBatchOutlastsAMoveToTheFirstHome`.
