# What became of the faults that 0.6.0 left outside its known issues

The journal and the limits of 0.6.0 held these faults, which its README did not list. The last two rows were added since. None has been shown not to be a fault.

An open fault's test is expected to fail. "Only read" means that the code or the design implies the fault, and that no test shows it. "Not reproduced" mostly means that nobody has tried again.

| bug | fault | state | test, or what is known |
|---|---|---|---|
| | 126 usage records stayed in outboxes after a peak | Open: seen, not reproduced | In a later try 97 nodes of 97 ended empty.* |
| | On 272 machines a phone was unserved for 5.9 s | Open: seen, not reproduced | |
| | An overloaded storm counted 11 texts as lost | Open: seen, not reproduced | In a later try all 19,063 arrived.* |
| 791 | An edge that is behind and cut off delivers under an old epoch | Open: only read | It was seen only before the fix for an edge that is behind. Since bug 1280, no packet is delivered after waiting a second, which is how long a rescue waits to begin. |
| 792, 671 | Starved edges lose sessions and calls | Open, with a test | `TestKnownAStarvedEdgeKeepsItsCallsAndPromises` loses calls. None of its six runs lost a session. |
| | 3,437 phones were stranded beside a paused node's plane | Open: seen, not reproduced | |
| | An import into 300 cores stood still for six minutes | Open: seen, not reproduced | |
| | Two bills were 7 and 16 bytes too short after a gateway's death | Open: seen, not reproduced | A later try did not show it.* |
| | `tidewater-uneven` dropped 31,609 calls before 0.5.0 | Open: seen, not reproduced | It has not been run again. |
| | An honest phone at 80% radio loss is named a cheat | Open: seen, not reproduced | One seed of 25 |
| | UEs lost their sessions with a cut-off or dead edge | Open: seen, not reproduced | 996 and 1160 show two causes, which may not be all. |
| 995 | A barred idle UE's address went to another phone | Fixed | `TestAnEdgeAndItsUEsComeToAgree` |
| 999 | A rescued UE's texts passed those in a cut-off core | Fixed | `TestAUEsTextsPassNoneThatACutOffCoreHolds` |
| | A paged UE answered no ping, and was billed | Open: seen, not reproduced | |
| 1280 | An edge that was paused for 6 s sent its stale uplink | Fixed | `TestALoopThatHasBeenPausedDropsWhatHasWaited` |
| 388 | A phone that only received spent credit again | Open: seen, not reproduced | None of 500 simulated seeds showed it. The fix of 362 would explain that. |
| 385 | Two phones lost a quarter of their uplink beside a lossy leader | Open: seen, not reproduced | |
| 721 | A busy host beside a stalling one drops a call | Open, with a test | `TestNoCallDropsAtAStallingPlaneWhileItsPhonesAndGatewayAreBusy` |
| 1041 | A storm overflows a link with a stated rate | Fixed | `TestLegOneReturnsToARestedAlternateByDegrees`. 1043 is left. |
| | A queue that rises in steps is not reported | Open: seen, not reproduced | Not tried since the reports changed |
| 510 | Idle moves end late at 30% loss on crosslinks | Open: seen, not reproduced | |
| 222 | A replica knew no leader for 90 s after an overload | Open: seen, not reproduced | |
| | A text had no report after a second | Open: seen, not reproduced | |
| 780 | A deleted sender's text went out under the next holder | Fixed | `TestNoPartOfADeletedSenderGoesOutAfterARehoming` |
| 621 | A confirmed revision was superseded with no warning | Fixed | `TestNoClaimSupersedesAFileThatALogHas` |
| 776 | A second operator's committed file is superseded | Open, with a test | Only once a claim has lapsed: `TestAClaimOutlastsAStalledWriter` |
| 1030 | One of two lists of tokens lost its new token | Fixed | `TestTwoOperatorsWhoAreApartLoseNoToken` |
| 403 | A node that was away took a revoked token | Fixed | `TestNodesPassARevocationOnToOneThatWasAwayOrIsEmpty` |
| 401 | A host that forges an answered address drains a phone | Open, with a test | `TestAForgerThatKnowsAnAnsweredPortCannotDrainAPhone`. One that pings first, or knows only a service's address, no longer does. |
| 377 | A stranger's attaches have its victim slowed | Open, with a test | `TestAStrangersAttachesSlowNoneOfItsVictimsData`. A phone of 0.6.0 must be upgraded. One with over 8,192 guests sends no list either: `TestAPhoneListsAnyNumberOfGuests`. |
| 422 | `billing load` ignored `root.crl` | Fixed | `TestTheDefaultListOfRevokedCertificatesIsObeyed` |
| 1294 | The pump let a barred phone's datagram out up to 2 s late | Fixed | `TestAPumpThatStallsSendsNothingStaleAndStallsItsReader` |
| 779 | An SMPP client that did not read held up all receipts | Fixed | `TestAClientThatDoesNotReadHoldsUpNoOthersReceipts` |
| 217 | A restarted anchor replica has its lease before a sibling's fence | Ruled out | `TestAnAnchorReplicaThatRestartsWaitsForASlowSiblingsFences` |
| 375 | A shard that was down in a gateway's move leaves more unbilled than a dead gateway may | Ruled out | `TestAShardThatWasDownInAGatewaysMoveBillsWhatTheOldProcessSentOut` |
| | An edge tries to rescue a UE that a third has claimed | Open: only read | |
| 1262 | A count that is stuck on two hops came after its credit was returned | Fixed | `TestAnIssuerAttestsOnlyOnceTheGiverHasHadItsFeed` |
| 480 | A count behind 1,024 later branches is refused | Open, with a test | `TestACountIsBilledBehindAnyNumberOfLaterBranches` |
| 893 | Credit that ran out towards a dead gNB did not come back | Fixed | `TestCreditThatRanOutInPacketsForADeadGNBComesBack` |
| 800 | An edge sends more Echo Requests than TS 29.281 allows | Open, with a test | `TestAGNBIsSentOneEchoRequestAMinute` |
| 555 | An edge that restarts late bills a turn that nobody takes | Fixed | `TestNobodyPaysForWhatAKilledEdgeHadYetToSend` |
| 1334 | A detour finds no gateway if only a lower ground shard has one | Ruled out | `TestADetourReachesALowerGroundShardThatItsPlaneHasNoLinkTo` |
| 911 | Two edges drew one stand-in | Fixed | `TestCallersWhoDialAtOnceTakeNobodysStandIn` |
| 1002 | A first allowance under fast clocks renewed nobody | Fixed | `TestAPlanThatBeganUnderWrongClocksRenewsOnceForEachMonth` |
| 742 | A restore onto a slower clock repeated texts | Fixed | `TestARestoreOntoASlowerClockRepeatsNoLetter` |
| 744 | An emergency call was listed twice | Fixed | `TestAnEmergencyWithARecordAtEachOfTwoHomesIsListedOnce` |
| 1011 | Every segment got an SMPP receipt | Fixed | `TestOnlyTheSegmentsThatAskAreReportedAsDelivered` |
| 822 | A draining core refuses a call with no other cover | Open, with a test | Only once it is retiring and empty: `TestARetiringCoreThatIsEmptyTakesAPhoneThatHasNoOtherCover` |
| 507 | A call drops if its target edge is killed as it arrives | Open, with a test | `TestACallOutlivesAKillOfEitherEdgeInMidHandover` |
| 383 | An election that outlasts a window drops the call | Open: only read | |
| 511 | Renewing an edge whose core was silent cut it off | Fixed | `TestNoEdgeThatMayBeRunningIsShutOut` |
| 612 | An unheard gateway drops a new pool's packets, and one that restarts with no home is not ready | Open: only read | The first did not show in three simulated seeds. |
| 501 | Going back after `finalise` gave a pool out again | Fixed | `TestARestoreFinalisesNoUpgradeAndUndoesNone` |
| 394, 505 | Clock steps that cancel make old datagrams young, and a fast clock costs second legs | Open: only read | |
| 850 | `status` counted a stopped shard's running nodes as down | Fixed | `TestAFederationWithNoSitesIsRepairedByMachine` |
| 1485 | A roamer cannot be rescued | Open, with a test | `TestARoamerIsRescued` |
| 218, 591 | A cut-off gateway that dies leaves half a second unbilled | Open, with a test | `TestAGatewayThatIsKilledBehindASlowLinkLeavesLittleUnbilled` |
| 218 | A liar overdraws a prepaid sender | Open, with a test | `TestALiarCannotHaveItsSenderBilledPastItsBalance` |
| 216 | Two cores serve a phone with two radios | Open, with a test | `TestAPhoneWithTwoRadiosIsServedByOneCore` |
| 217 | A stalled gateway sends an old epoch's packets | Open, with a test | `TestAGatewayNodeThatHasStalledSendsOutNoEpochBelowItsStandIns`. The fence that a restart of all replicas loses has none. |
| 245 | A call drops if one core stalls just as the other is cut off | Open, with a test | `TestACallSurvivesAStallJustAsTheOtherCoreIsCutOff` |
| 154, 159 | A top-up's key works again at another shard, and the console lists it at one address | Open, with a test | `TestATopUpsKeyIsRefusedForASubscriberOfAnotherHome`, `TestKnownAnUnansweredTopUpIsListedAtAnAddressThatIsTypedIn` |
| 304 | A home on mostly old disks gives addresses out again | Open, with a test | `TestAHomeWhoseDisksAreAllOldIssuesNoAddressAgain` |
| 215 | A database that loses over 512 MiB cannot be refilled | Open, with a test | `TestAnyNumberOfExportedRecordsCanBeReadAgain` |
| 397 | Usage is dated late, or booked to the wrong core | Open, with a test | `TestBytesKeepTheirDateThoughTheNextCoreReportsThemFirst`. The wrong core has none. |
| 380 | `--without-majority` gives one revision to two files | Open, with a test | `TestTwoFilesOfOneRevisionRaiseAWarning` |
| 1161, 892 | A standard UE pays for lost downlink | Open, with a test | `TestAUEPaysForNoDownlinkThatItsRadioLoses`, `TestAGNBThatAnswersNothingIsServedAndBilledFor`. What goes unbilled is bug 1480. |
| 1160 | An edge's death loses calls and sessions | Open, with a test | `TestACallOutlivesItsEdgesMachine` |
| 1272 to 1275 | Texts overtake others, or are lost with an abandoned core or a deleted sender | Open, with a test | Only a part of 1274 is left: `TestATextOutlivesItsPhoneAndTheCutOffCoreThatSavedIt` |
| 887, 1062 | A history missed drops, and named no gap after `--remove` | Fixed | `TestAHistoryHasEachDropWithItsTimePlaceAndCause`, `TestAGroundCoreIsRetiredAndThenRemoved` |
| 1261 | A core's wrong clocks misdate usage until it hears its home | Open, with a test | Only just after a start: `TestALeaderWithNoAnswerYetDatesUsageRightly` |
| | A home's wrong clocks misdate usage, and what a firewall drops is billed | Open: only read | |
| 392 | Messages take 2 s behind a policer, and nothing throttles the radio | Open: only read | |
| | N2 and N3 authenticate nobody, cores and edges can forge usage, certificates never expire, and the rest that [security.md](../docs/reference/security.md) admits | Open: only read | |
| 426 | A cut-off old owner sends on | Open, with a test | `TestAnOldOwnerThatIsCutOffSendsNothingOnceItsPhoneHasResumedElsewhere` |
| 1072 | A history lacked the usage that waited for a full ledger | Fixed | `TestAHistoryHasAGapWhileTheLedgerIsFull` |
| 1461 | Repeating a PUT that created a subscriber, with `replace`, lowered its balance | Open, with a test | `TestARepeatedPUTWithReplaceKeepsTheFirstBalanceThatItGave`. What is left: `TestARepeatedPUTWithReplaceKeepsALaterTopUp` |
| | A phone and a UE failed the audit's roll call in `edges`, seed 1 | Open: seen, not reproduced | On two full processors |

\* By a model that tested from outside, with at most 30 phones. That is far below the load of the first runs.
