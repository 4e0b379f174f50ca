# Bug 741: a text's report was lost if a taker had just created its sender

**Found by** a model that [read rehoming against texts](review-of-rehoming-and-texts.md), looking for the root of a fault that attaches had had.

**Cause.** Once a giver has sent everything, the taker creates the slot's subscribers. Other homes go on sending reports to the giver until the round ends. It forwarded them only for subscribers of which it had a row.
So such a sender never heard that its text had been delivered, or had failed.

**Fix.** A report names its sender's realm, so the giver forwards it by its slot. A taker never sends one back, or a deleted sender's would go to and fro.
Counts, records and parts are not affected: they go by a session's id, which names the taker.

**Test.** `TestAReportReachesASenderThatTheTakerHasCreated`.
