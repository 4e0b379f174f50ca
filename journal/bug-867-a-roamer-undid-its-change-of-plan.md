# Bug 867: a roamer undid a change of its plan by switching off and on

**Found by** a model that tested roaming from outside.

**How it showed.** The operator moved a roamer to a slower plan. After its next registration it was on the agreement's again.

**Cause.** Each registration wrote the whole subscriber, with the agreement's plan.

**Fix.** The plan is written only in the round that creates the roamer, under its claim. To look first and then write would undo a change that came between.

**Cost.** A new `plan` in an agreement now applies only to new roamers. Those that exist are moved as any subscriber is.

**Test.** `TestARoamerKeepsThePlanThatItWasGiven`.
