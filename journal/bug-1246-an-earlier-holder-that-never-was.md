# Bug 1246: a new customer's refusals were ascribed to an earlier holder

**Found by** a model that tested the operator's tools from outside. The fix of 919 caused it.

**How it showed.** A phone was switched on 3 s before its IMSI was first provisioned. The history by IMSI gave the refusal to an "earlier holder", and the one by number left it out.

**Cause.** All before the last creation was taken to be an earlier holder's.

**Fix.** Refusals of an unknown IMSI alone show no earlier holder. Beside any other line from before the creation they stay that holder's, since its phone goes on trying after a deletion.

**Cost.** If a span begins after an earlier holder's deletion, that phone's refusals are listed for the next holder, unmarked.

**Test.** `TestARefusalOfAnUnknownIMSIShowsNoEarlierHolder`. The case that showed it was then right three times, and so was its control.
