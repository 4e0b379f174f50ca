# Bug 1010: an accepted loss held texts up and repeated others

**Found by** a model that read `--accept-loss`.

**How it showed.** At the home: a sender's next text waited two hours for parts that were in the lost entries. A phone that had kept a lost letter seemed to come from another mailbox, and was sent the earlier ones again.

**Cause.** The texts' state was not told of the loss.

**Fix.** It notes its serial at the loss. A mailbox takes any number up to that for its own, and each sender's first part afterwards waits for no earlier one.

**Cost.** If that part has truly passed one in a cut-off core, the earlier is reported as overtaken. Level 5.

**Test.** `TestAnAcceptedLossHoldsUpNoTextAndRepeatsNone`.
