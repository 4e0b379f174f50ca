# A second reading of the bugs that no core can fix

Each of these was listed as a bug, with a test that was expected to fail, and with an argument that no fix exists. A model that had written none of the arguments read each against the code and its journal entry. It looked for an input that the argument leaves out, and for a case that it does not reach.
Where an argument holds, `docs/reference/limits.md` states the bound, and a passing test holds the product to it.

| bug | the argument | verdict | the test of its bound |
|---|---|---|---|
| 215 | Finite storage must drop what its consumer has confirmed. | Holds. The bound is lower while over 512 MiB are unexported, which the old row left out. | `TestTheLast512MiBOfExportedRecordsCanBeReadAgain` |
| 304 | A home on old disks looks like one that was switched off. | Holds. A peer can show it otherwise, and does, but a fixed address is given out with no peer's part in it. | `TestAHomeWhoseDisksAreAllOldIssuesNoAddressThatTheyRecord`, beside the test of session ids |
| 1400 | A caller with no SIM shares no secret. | Holds. To ignore its deregistration would not help, since the forger could take the session with a Service Request. | `TestWhoeverSpeaksForACallerWithNoSIMEndsOnlyThatSession` |
| 401 | A forged packet equals a wanted one. | Holds, now that bug 1565 is fixed. The only bound on that port is the balance. To let idle hosts lapse would narrow it, and a forger that keeps sending would undo that. | `TestAForgerThatKnowsAnAnsweredPortGainsOnlyThatPortOfThatHost` |
| 1146 | With the anchor away, nobody can know that the phone has left. | Holds while the holder is out of reach. The first second is a choice: to wait for the roll call would delay every true emergency call. | `TestAFormerOwnerReachesOnlyTheCentreAndOnlyUntilTheHolderHasAnswered` |
| 216 | A cut-off core has the same inputs whether or not a second radio has left. | Holds. | `TestAPhoneWithTwoRadiosKeepsACutOffCoreOnlyOnBoardAndForItsLease` |
| 426 | The same, with a fade. | Holds. | `TestAnOldOwnerThatIsCutOffSendsOnlyForItsLeaseAndItsPhoneTakesNothing` |
| 217 | A process can be paused between two system calls. | Holds, but explains only one write, and that can be later than the manual's 400 ms. The 400 ms of backlog rest on the entry's other finding, that a quiet link looks like a stalled one. The limit now has both. | `TestAGatewayNodeThatHasStalledSendsOutNothingOlderThan400ms` |
| 954 | A process can be killed between two system calls. | Too strong, since `io_uring` does fix it. It holds without that. `io_submit` would bill refused writes. An interface that outlived the process would keep a count, but also the routes to a dead node. | `TestAGatewayWithNoRingLeavesOnlyTheWriteThatItIsKilledInUnbilled` |
| 1525 | A phone cannot trust a key that it never had. | **Fails at level 4,** where the phone has the key. That is fixed, and a real phone followed such a restore in one run. It holds at level 3, and without the old authority. A shard that has moved whole needs another argument: the phone has no address to ask. | `TestPhonesHearOfARestoreIfTheyHaveAKeyToCheckItBy`, `TestASuccessorDoesNotReachThePhonesOfAShardThatHasMovedWhole` |
| 218, the liar | A denied packet looks like a lost one. | Holds. The sender is billed only for what was delivered. | `TestALiarHasItsSenderOverspendOnlyWhatItDenies`, `TestALiarOverdrawsItsSenderOnlyByWhatItDeniedAndThenAdmits` |
| 218 and 823, a lone gateway | Its word takes over 100 ms to be confirmed. | Holds for a slow link. For a lossy one it is no proof, but two attempts failed, and one lost a third of the uplink. [A sibling](mirrored-gateway-counts.md) cures both. | `TestALoneGatewaysSlowLinkAddsOnlyItsRoundTripToWhatGoesUnbilled`, `TestALoneGatewaysLossyLinkAddsOnlyItsOwnTimeToWhatGoesUnbilled` |
| 591 | The same, behind the node's own queue. | Holds with a sibling too, which is behind that queue. This verdict is by the mirror's author, and [another reader](second-reading-of-level-6.md) agrees. | `TestAGatewaysQueueAddsOnlyItsRoundTripToWhatGoesUnbilled` |

**What the tests do not show.** That of 954 plays the slate, and no kernel. That of 217 stalls the links, and not a process inside its write.

Row 401 also said that a one-way stream which was asked for over TCP or SIP stops at the plan's limit for strangers. That is a rule of the plan, which `--unanswered` raises, and the gateways' reference has it.
