# Bug 901: a failing idle move stopped paging

**Found by** a model that tested the edges from outside.

**How it showed.** The target's edge was down. An idle UE under another gNB heard no page in 20 s.

**Cause.** Paging was a procedure, and a UE has one at a time. Each try at the move ended it, for up to 4 s, and it began again with the last gNB alone.

**Fix.** Paging has its own timer, and goes on until the UE is lent to the target. The UE is now reached after 2.0 s.

**Failed try.** Paging during every move woke 51 UEs that were only late because their edges were busy. A UE whose satellite has set is still left to a target that answers, unless a move of it has failed.

**Cost.** A packet that comes in the moment of a move may page a UE which then has to be fetched.

**Test.** `TestAnEdgeAndItsUEsComeToAgree`.
