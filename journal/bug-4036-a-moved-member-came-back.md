# Bug 4036: a moved member came back, and served beside its successor

**Found by** a model tester of operations. Half of the uplink was lost, since both machines answered ARP.

**Cause.** The witnesses and the other member answered at the address in their file, so the old process never heard that it was outranked. The witnesses also took its questions for its successor's. A retired mirror was not answered at all.

**Fix.** From level 7 a question has the address at which its process began, and its file's revision. A witness whose file has moved or retired that member counts the question for nothing, and says so at the address that it came from. The process exits if it stands by, or if another serves. One that has the only records goes on, since an operator may have changed only its port.

An incarnation in the file, as nodes have, would have said no more than the address does: a member has no disk to go stale.

**Cost.** About 30 bytes in each question. The old process still answers ARP for up to 200 ms, until its next question.

**Not done.** The tester read that a moved gateway may do the like. That was not tried.

**Tests.** `TestAProcessThatTheFileHasLeftBehindIsToldSoWhereItIs` and `spec/beginnings.pml`.

**Runs.** Its outside case was right four times. Twice, on crowded processors, it could not be set up. In the run that was read, the empty member had not begun within 20 s: it counted only the time in which it had run. It now counts all the time for which its witnesses answer.
