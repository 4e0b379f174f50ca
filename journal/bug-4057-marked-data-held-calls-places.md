# Data that was marked as voice held calls' places at an edge (4057)

**Found by** a model tester of overload, in the edge's rig. All four real calls were ended, while UEs with plans for data alone kept their places.

**Cause.** The edge took any marked UDP for a call. The core asks the plan.

**Fix.** The edge asks what the core does: whether the plan has voice, lists that destination, has credit and is not barred, or the destination is exempt. Other marked packets are data.

**Cost.** One more test for each voice frame, and a look at the destinations for each marked packet that is no call's.

**Test.** `TestBudget`, bug 4057.
