# A second reading of six protocols, and of the tests that changed with them

The reader had written none of the code. The method was to read each model beside its code, and to turn suspicions into tests. No model was run with other bounds.

## Counter-examples

| protocol | suspicion | verdict | shown by |
|---|---|---|---|
| Assignments | A session with no record of its start is named for any earlier time | [Bug 610](bug-610-holder-of-an-unknown-time.md), fixed | Two tests |
| Gossip | A stored format is not gated on the level | [Bug 611](bug-611-signed-file-lost-in-a-rollback.md), fixed | A test |
| Gossip | A restored federation takes its forerunner's revocations | No: it has a new authority | Reading |
| Gossip | Two equal lists of revocations have two digests, so that a gateway never catches up | No: both kinds of line are sorted | Reading |
| Gossip | A plane that misses `finalise` neither polls nor is pushed to | No: the homes' leaders poll it | Reading |
| Layout | `layout.pml` and the simulation wait for every gateway that runs. `baton apply` waits only for those that a ground node hears. | **The model promises more than the code.** See below. | `TestAGatewayThatMissedANewPoolDropsNoCallWhenItIsBack` |
| Layout | Two layouts of one version give out an address twice | No: `--without-majority` and `--at-once` refuse to change the layout | Reading |
| Layout | A home now uses the shard that the phone asks at, at any level | Harmless: a phone of level 3 tunes to its session's shard before it answers | Reading |
| Renewals | The leader reads a follower's clock after it has asked, which `lease.pml` does not | Holds | `TestALeaseThatIsPassedOnEndsNoLaterThanTheLeaders` |
| Renewals | A pause makes a leader date a request before it was sent | No: the control loop reads its clock after it takes its tasks | Reading |
| One sealer | `sealedAs` trusts its callers to ask `maySeal` | None found that does not | A panic put there, under the edge's tests and the whole simulation |
| Shutting out | A withdrawn spare comes to own a session, and its edge is not on record | No: a withdrawn grant only parks it | Reading |
| Admission | A report, a forecast or a `Place` reaches a node of level 3 | No: each is gated, or needs a call in the book | Reading |

A gateway node that was cut off or paused while a pool opened drops that pool's packets until its next poll, which is up to a second after it is back.
Calls survived that in the simulation, since their other leg goes by another node. The test gives that other node the downlink, and has no data.

## Suspicions that are left, with no test

- A revision that was "not known to be written" may still be committed. If the operator has meanwhile published another with `--without-majority`, as the message offers, that revision has two files. `file_differs` warns of it.
- A gateway catches up only from homes. One that restarts while they are all away is not ready, though anchors that are no homes run on.
- An edge that is revoked and soon renewed keeps the sessions that the homes had yet to reach, as [bug 512](bug-512-revoked-edge-carries-on.md) says. Noting the certificate's serial beside each secret would end that.

## Tests and checkers that had changed

| test | verdict |
|---|---|
| `TestOperatorsWhoReachNoNodeInCommonWriteOneFileForARevision` | **Weaker.** Its operators changed places after it failed, which left out a revision that waits in a minority's log. That order is back, as `TestARevisionThatFoundNoMajorityLeavesNoSecondFile`. One demand is lost: two restarted replicas of three can no longer publish. |
| `TestConcurrentChangesThroughEveryNodeOutlastARestart` | **Weaker,** and restored: revisions arrive among its calls again. |
| `watch_test.go`, deleted | **Weaker:** only two kinds of edit were still tried. `TestAnEditIsTakenOnlyAsALaterRevision` tries seven. |
| `TestAFullAnchorIsReportedThoughOthersHaveRoom` | **Weaker:** nothing showed that the warning reaches a status. `TestAHomeWarnsOfAFullAnchorUntilThatHasANewPool` does. |
| The simulation's check of malformed traffic | **Weaker:** the mesh's count of unknown nodes had been split off, and was not checked. It is again, unless the layout changes. |
| The lab's allowance for `kill_edge` | It was looser than the manual, and no longer excuses unbilled bytes. It still excuses 100 ms of overspending. |
| The test gNB | More forgiving: it keeps a tunnel for 60 ms after a release, and ignores a garbled handover command. Neither hides a wrong delivery. |
| `RunGrowth` gives a new shard a second first start | Changed after failures. It stands for a step that a real operator must take, if a new shard loses power before its first commit. |
| `TestTwoFilesOfOneRevisionRaiseAWarning`, `TestOfTwoDirectoriesOneGetsARevision`, and the tests that now use `--at-once` | As strict |
| "A message that an edge has taken unheard rescues nobody" | As strict: with the holder dead, only the challenge stops a rescue. |
| The lab tells voice by its port | As strict: an unmarked frame is not heard. |
| The refill after a rollback, the API's guards, revoked tokens, the averages of three pauses, downlink in an edge's handover, and the tests of bugs 482, 483 and 495 | Stricter |
| `sentAway`: a UE that registers twice within 15 s of being switched on | **No documented limit backs it.** It had been widened to any cause after seeds failed, and is narrowed again, so a sweep will fail more often. What is left excuses an open fault. |
| `sentAway`: a prepaid UE that cannot be rescued | Backed by a limit in `edges.md`, but wider: it ignores the 64 MiB, and sets a flag that excuses later losses too. |
| A whole-edge UE's packet is booked to the edge that has it when it is taken | Kept: the manual lets a dead edge leave some bytes unbilled. The usual seeds pass without it. |
| `ran/observe.go` reports no refusal between a commit and its arrival | As strict: the old stamp was the lab's own, and a new address still fails. |
| `crowd/talk.go` counts unsent turns as heard | No change without `talk`. With it, a silence is up to 140 ms less than the time between two frames, so a call may outlast 440 ms with none. |
| The runner names the groups of standard UEs (bug 600) | Stricter for handovers. It also turns on the allowances for `kill_edge`. |
| `TestEachKindOfLimitGivesABudget…` has wider links | As strict: they grew by 0.9 / 0.65, as the rule changed. |
| The rest | Names, signatures and messages only, or new cases |

No existing scenario file, seed or time limit was changed.

## Not looked at

The edge's overload control, direct NGAP coding and outbox. The mesh's gate and throttle, and `admission/link.go`. The flight recorder, the event store and bundles. Skies with vacant planes.
Whether the new tests are strict enough. The lab's crowds of standard UEs.
