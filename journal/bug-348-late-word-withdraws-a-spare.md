# Bug 348: late word of one grant withdrew the next

**Found by** a model that read the home's rules, after an outside check's record had shown a call silent for 3.4 s, with its session parked, when every process stalled for 1 s.
That this was the cause is not proved. The record was not kept, and 135 simulated stalls and six real ones, of 600 calls each, brought nothing like it.
Nor did 700 more after the fix, in 400 of which the phones' own processes stalled too: every call was back within 175 ms of the last stall. As many plays of the case of bug 79, which was once silent for 2.3 s on busy processors, had stalls of up to 900 ms at any process.
All were back within 110 ms, but for four in which the phone asked so late that its dead home's word had lapsed, and it was rightly refused.

**Cause.** A phone wakes a way back just as the home withdraws it. That core stalls before it can report, so the phone asks another, and the home opens a spare there. Then the first core's report comes.
The home parked the session under a new epoch, which withdrew the spare. A phone that had woken it lost its core again. One that had not yet been offered it had spent its attempt, and made the next only after 2.5 s.

**Fix.** If the phone has asked for a later spare, the home parks under the epoch that was woken, and the spare stays. It does the same after a surrender.

**Not chosen:** a quicker next attempt. It would not save the call that had woken the spare, and a slow home would be asked more.

**Cost.** None.

**Tests.** `TestALateWordOfAWithdrawnGrantLeavesTheSpareThatThePhoneHasAskedForSince`, and `offer_holds` in `spec/transfer.pml`.
