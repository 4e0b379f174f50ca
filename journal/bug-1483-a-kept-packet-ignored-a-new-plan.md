# Bug 1483: a packet that was kept for a page ignored a new plan

**Found by** the audit's `edges`, at seed 42.

**How it showed.** An idle UE was given a plan with no data. It answered a page 5.1 s later, and was sent two packets of data and billed for them.

**Cause.** Its core had allowed them under the old plan, and its edge had kept them. An edge judged a kept packet anew only by a bar and by the credit.

**Fix.** It judges it by the plan's services too.

**Test.** `TestAPacketThatWasKeptForAPageObeysTheNewPlan`, which printed "it gets 1 packets of data".
