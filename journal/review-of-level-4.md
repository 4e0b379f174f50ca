# A second reading of the changes that came with level 4

A model that had written none of them read the changes since cd0bc24, for about 45 minutes. It looked for counter-examples, and checked each test that had been changed. No person has.

## What it found

| where | what | outcome |
|---|---|---|
| `edges.pml` takes branches to be endless | [Bug 480](bug-480-branches-run-out.md): lost usage | Fixed |
| No model has NAS or a rescue | [Bugs 481 and 483](bug-481-restarted-edge-uses-a-rescued-copy.md): an old copy of a UE answers | One fixed, one open |
| `edges.pml` commits only when the UE has come | [Bug 482](bug-482-late-commit-of-an-idle-move.md): a dropped call | Open |
| `calendar.pml` has one wrong clock | Replicas on one machine share theirs. One start a year ahead stopped the logged time for a year. | Fixed: see [agreed-time.md](agreed-time.md) |
| The level gate | A new phone at level 3 has neither fix of [bug 362](bug-362-acknowledged-and-then-taken.md). | Fixed: it has the first below level 4 |

Every counter-example but the last came from asking what a model leaves out. None came from the rules that a model has.

## What it tried, and found nothing

| trial | result |
|---|---|
| The archive never fills in the simulation. So it was built with pages of one tab and no recent ones, and a quota of one row. | 500 seeds with kills, power cuts, emptied disks and finalising broke no promise. They fetched 546 archived tabs. |
| Logs that this release wrote at level 3, in the simulation, replayed by cd0bc24 | 5,461 gave the same snapshots. |
| Every script without edges, forced to level 3 | Five fail. Four test fixes that begin at level 4, and the fifth is bug 362's. |

It only read the following, and found no counter-example.

- **Barriers:** a stale copy in the archive across a snapshot, holds on archived tabs, receipts that go by a second home, drafts, and the horizon's fall to zero at the raise. No barrier is passed under faults in any test.
- **Bounded entries:** the walk after a plan's change against moves, the lazy version against snapshots, rounds of holds and of drafts, and a bar that passes a waiting unbar.
- **`overtaken.pml`**, against the report's coding and the meter.

These doubts come from reading, and no test shows them:

- Bug 403: a peer of cd0bc24, or one with no API and no signed list, vouches for revision zero of the tokens. That ends an empty node's doubt.
- Bug 375: a ground shard that was wholly down during a gateway's move has no entry for it.
- Bug 380: nothing beyond its stated limits.
- Bug 217: a lease needs only the leader's answer, so a fence that only a slower sibling was shown may come after it. The model has that answer arrive with the restart.
- An edge challenges a stranger for a rescue though a third edge has said that it has the UE. The tests have only two edges.
- A large announcement is now several entries, so one that fills the plan is refused only in part.

## Changed tests

| test | verdict |
|---|---|
| `TestCallsLoseLittleWhileThreeCoresEachPauseANode` | Weaker: it let 4 seeds of 24 drop a call. [The old one is back](lucky-seeds.md), beside it. |
| `TestCallsFindTheLastReplicaOfTheirCore`, `TestALeadersStatusIsDoubtfulBeforeAPausedNodeCountsAsDown` | Deleted by accident, and restored. A comparison of the tests' names showed it. The other 15 names that went have successors, or went with their mechanism. |
| The rule that an old owner stops ([bug 426](bug-426-old-owner-that-cannot-be-told.md)) | The old one was wrong. The new one excused more than its argument covers: any core that was down, and in one checker a move by ticket. |
| `TestAHandoverBetweenEdgesLosesNoDownlinkAndBillsExactly` | New, and loosened after it failed. It allows a lost data packet in each handover, which its name denies. |
| The upgrade under calls | New, and its overlap went from 1 to 2 s after it failed. The cause is in cd0bc24's leaders, and the manual states the limit. |
| The restarts with an overlap of 600 ms | New. It forbids an election, where it first forbade a resumption. It still allows no drop. |
| The slow site, whose frames at 60 ms were taken out | It passes at 60 ms too, so that hid nothing. |
| The simulation's `stranded` bytes and bunched voice | Looser only for standard UEs. A packet that was sent to a gNB which its UE had left may be billed once, or not at all. |
| Forty calls for ten; 7 s for 5; three floods that ask first; a path of 1,300 bytes; `--take-over` after a restore; tests pinned to level 3; the mesh's ranked frames; the meter's repeats | Each follows a change of the product or mends its own set-up, and demands as much as before. These were read, and not run against mutants. |

## Not looked at

The gateway's egress, SCTP, NGAP and NAS coding, billing's export and recovery, `baton upgrade` on real processes, and backups beyond the margin for session ids. The mesh's throttle was only skimmed.
Nothing here ran on a real disk, so shelved pages were only read about. No Promela model was changed or searched.
