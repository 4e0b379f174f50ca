# Bug 480: a long session's downlink was underbilled once its branches ran out

**Found by** a model that read `spec/edges.pml` for what it assumes. Its `newBranch` never fails. The code's did, silently.

**How it showed.** In the simulation a UE came back from 2,048 handovers, and its next lost the source's last state. The edges sent it 712,800 bytes, and 699,600 were billed.

**Cause.** A home kept an account's first 1,024 branches and refused the rest. So an edge began no new one after 512, and went on in the one that it had. That is the model's mutant `LOST_BRANCH`:
the target counts on from an old figure, and the home keeps only the greater reading. A rescue loses most, since its checkpoint may be minutes old.
The depth never falls in a session. A fixed terminal that moves every five minutes, and fails one move in a hundred, gets there in six months.

| option | verdict |
|---|---|
| End the session at the limit | It costs the UE its address, and perhaps a call. |
| No limit at the home | One edge could make a tab of any size. |
| **The home keeps the latest 1,024** | Chosen. A branch's name rises with its depth, so a new one closes the earliest. The edge's special case is gone. |

A closed branch is never billed again: the rows stay full, and their earliest only rises. What is left is a count that arrives after 1,024 later branches of its account have been billed, which is refused.
Branches of uplink to phones had the same limit, and share the fix.

**Tests.** `TestAUEIsBilledExactlyAfterMoreFailedHandoversThanAHomeKeepsBranches` and `TestAnAccountKeepsItsLatestBranchesAndBillsNoneTwice`. The second replaces a test which demanded that a full account refuse a new branch.
