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

## Why some bound must stay

To bill a late reading exactly, a home must know that branch's greatest reading so far. Two histories that differ only in that reading need different answers to the same count. So exactness takes memory for every branch that can still be reported.
A core may be cut off for any time, and a UE may fail any number of handovers meanwhile. So with finite memory a home must at last refuse a count, risk billing one twice, or end the session. It refuses, which never costs the subscriber.

| a later bound | why it was not built |
|---|---|
| 65,536 rows for an account | A dishonest edge with 12,500 UEs could take 26 GB of each home replica, where it can now take 400 MB. |
| Close a branch only behind the horizon of barriers | The horizon stands still while any core is away, so that is no bound. |
| A pool of spare rows that all accounts share | It moves the bound and does not remove it. It needs a floor in each account, and a new format of archive. |

## The session ends instead

Of those three, only ending the session gives no wrong bill. From level 6 the home does that when it is asked for an epoch's secret, and 512 rows of the session's are in use. Each failed handover needs such a secret.
The other 512 rows are for branches that have begun and have not been heard of. So a count is refused only if an edge invents branches, or if over 512 are unheard of at once.

| option | verdict |
|---|---|
| The edge ends the session at some depth | An idle UE's failed moves add to the depth and need no row. A rescue from an old checkpoint goes back in depth, so it bounds no number of rows. |
| Begin a new [rating version](rating-versions.md), which has rows of its own | It would keep the session. But the branches of uplink to phones run over the whole session, so that would need the end as well. |

The fixed terminal above now registers again after three months, and that handover's call drops.
`TestASessionEndsBeforeItsHomeRunsOutOfRowsForItsBranches` replaces the first test above, which demanded one session throughout.

## Only recent branches count

A second reader held that to end a session for want of rows is a bug. The proof above needs a row only for each branch *that can still be reported*, and the home already has a rule for that: no count is taken a week behind the horizon of barriers.
The second table rejects the horizon as the only bound. Beside the session's end it is what was missing. The horizon frees rows, and the end is left for when it cannot.

The rows are as they were: the latest 1,024. The session ends only if 512 of them are recent. So a row that is dropped has 512 later ones behind it that are all over a week old.
The home keeps three numbers for that, and looks at them only when it gives a secret, so no count pays for it. A minute in each row would have been exact, at half as much memory again.

The fixed terminal fails 40 handovers in two weeks, and now keeps its session for ever. What is left is the limit that the proof gives: 512 within two weeks, or while a core is away.
`TestASessionOutlastsAnyNumberOfBranchesUnlessACoreIsAway` holds both sides.

## An attempt that failed: close ended branches first

An edge marks its last count of a branch, and a full account drops a marked row before the earliest. The home's half is `paths/close-ended-branches-first.patch`.
Behind 2,048 ended branches it billed a late count of 5,000 bytes exactly. It then billed 7 bytes twice, for an earlier reading of a branch that it had closed.

A last count is not the last to arrive. A branch runs on through sound handovers, so a core that is cut off may hold an earlier reading of it. To the home that looks just like the first count of a branch that it never heard of.
To tell them apart it must remember each closed name, which is the memory that was to be saved. So the attempt turns a bill that is too low into one that is too high, in the same cut.
