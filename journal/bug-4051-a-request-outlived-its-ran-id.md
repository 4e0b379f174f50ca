# A request that outlived its NG Reset ended a stranger's emergency call (4051)

**Found by** a model tester of standard UEs. A request waited behind 4,000 others, and its gNB reset that connection. The gNB gave the ID to an emergency caller, who was served first. The old request was then answered under the same ID, which ended the call.

**Cause.** First messages wait in two places, the front's queue and each lane's. Other messages passed them in both, and nothing took one out whose connection had gone. A gNB need not even send a reset: it cannot ask for the release of a connection that has no AMF ID yet.

**Fix.** A lane indexes waiting first messages by gNB and RAN ID. A reset, an NG Setup or a later claim to the ID drops them. In the front, a message that gives or frees an ID passes no first message, and no first message passes a reset.

**Other ways.** One queue in the order of arrival would keep emergency requests behind a storm's signalling. Numbering every message would have changed the records.

**Cost.** A path switch or a handover's acknowledgement can wait for the front's first messages, which is at most 16 turns. First messages wait behind a reset for as long as other signalling does. No format changes.

**Test.** `TestARANIDGoesWithItsConnection` and `TestWhatGivesOrFreesARANIDKeepsItsPlaceAmongFirstMessages`. Its outside case was right three times in a row.
