# Bug 987: a planned restore into the same pools lost fixed addresses

**Found by** a model that tested the operator's tools from outside.

**How it showed.** A backup was restored with another `weight`, or one more ground shard. The pools were the same, and `restore` named many subscribers that had lost their fixed addresses.

**Cause.** Each home allocates its own blocks, and those had moved. A restore already lends a fixed address from one home to another, but only in a layout that has rehomings, since only that tells a home of the others' blocks.

**Fix.** A successor that keeps any of the old addresses has `inherited_loans` in its layout, with the same effect.

**Cost.** A key in the layout, from level 5. Each home of such a federation logs all the blocks once, as after a move.

**Test.** `TestAPlannedRestoreIntoTheSamePoolsKeepsEveryFixedAddress`.
