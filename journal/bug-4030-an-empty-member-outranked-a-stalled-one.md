# Bug 4030: an empty member outranked one that had stalled

**Found by** a model tester of pairs. A member that served alone and stalled for 3 s lost every session, where an edge with no mirror lost none. The same cause fits the sessions that were once lost after both members' links had been down for 12 s: the empty member's link need only come back 2 s sooner.

**Cause.** Witnesses let an empty member begin once they had not heard the other for 2 s, and a beginning outranks all earlier records.

| option | verdict |
|---|---|
| Never begin while the other may have records | Never worse than one member, but one dead machine would then stop a sound one for good. |
| Let the older records win when they return | By then the gNBs and UEs have gone over to the new ones, and would lose their sessions twice. |
| **Wait for longer than a gNB does** | Chosen: 15 s, counted by the empty member, so no message changes. Two empty members that hear each other begin at once, as before. |

A member with no carrier does not begin for a silent partner at all. One whose witnesses give no verdict waits 15 s too, where it waited 10. A release was also forgotten if the mirror restarted, and now is not.

**Cost.** If the only member with records is dead, the other begins 13 s later than it did.

**Tests.** `TestAMemberWithNoRecordsWaitsForOneThatHasStalled`, `spec/beginnings.pml`, and [the seeded comparison](a-pair-against-one-member.md). Two older tests waited for a beginning after 2 s, and now wait for 15.

**Runs.** Its outside case was right in all four runs.
