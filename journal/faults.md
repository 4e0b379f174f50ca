# Every fault from 71 on

An entry has the finder, the cause, the fix and all its tests. *Open* means that [the known issues](../docs/known-issues.md) have what is left, which is often a part. The test is one of those that assert.

| fault | entry | state | test |
|---|---|---|---|
| 71 | [Bytes were billed twice](bug-071-billed-twice.md) | Fixed | `TestAGatewayThatKeepsRestartingBesideACutOffPlaneIsBilledOnce` |
| 72 | [A living gateway node's uplink went unbilled](bug-072-live-gateway-unbilled.md) | Fixed | `TestAGatewaysCountIsBilledOnceHoweverManyLivesFollow` |
| 73 | [Usage that a cut-off core had saved was lost](bug-073-saved-usage-lost.md) | Fixed | `TestAFormerOwnerIsBilledWholeAndNamedIfThatIsALot` |
| 74 | [Credit spent on board was spent again](bug-074-spent-twice-after-a-move.md) | Fixed | `TestWhatWasSpentOnBoardACutOffPlaneIsNotSpentAgainAfterARestart` |
| 75 | [A later session's bills used up a hold](bug-075-hold-used-up.md) | Fixed | `TestAPhoneThatIsKilledTwiceDoesNotSpendItsLastDownloadAgain` |
| 76 | [A callee's detach locked the caller's credit](bug-076-credit-locked-by-a-hang-up.md) | Fixed | `TestCreditThatWentToAPhoneWhichHadDetachedComesBack` |
| 77 | [A gateway with no way out billed its phones and kept them](bug-077-gateway-with-no-way-out.md) | Fixed | `TestPhonesLeaveAGatewayNodeThatHasNoWayOut` |
| 78 | [A gateway's death left 446 ms unbilled](bug-078-acknowledgements-die-with-the-gateway.md) | Fixed, but for 218 | `TestGatewayThatDiesWithItsAcknowledgementsLostLeavesLittleUnbilled` |
| 79 | [Two planes served one session while its home was down](bug-079-two-owners-after-renouncing.md) | Fixed | `TestRenouncedOwnerStopsWhileTheHomeIsDown` |
| 80 | [A restarted core sent under renounced epochs](bug-080-restarted-core-serves-old-epochs.md) | Fixed | `TestCoreThatRestartsSendsNothingToAPhoneThatHasLeft` |
| 81 | [Two owners, and an address that was reused too soon](bug-081-owners-and-addresses-too-soon.md) | Fixed | `TestProofOfAWithdrawnGrantNamesNoOwnerBesideALaterOne` |
| 82 | [A paused gateway sent out a barred phone's packets](bug-082-paused-gateway-sends-old-packets.md) | Fixed | `TestGatewaySendsOutNothingThatHasWaitedForSeconds` |
| 83 | [3.7 s went unbilled where 1 s was promised](bug-083-unbilled-with-no-quorum.md) | Fixed | `TestShardThatHasItsQuorumLosesOnlyASecond` |
| 84 | [An import passed over a bar and a balance](bug-084-import-ignores-a-bar.md) | Fixed | `TestARequestIsAppliedAsWrittenOrRefused` |
| 85 | [The console lost a payment, opened the wrong row and misread `1,5`](bug-085-console-top-ups.md) | Fixed | `TestAnUnansweredTopUpOutlastsSigningOut` |
| 86 | [The changelog's order of upgrade lost bytes](bug-086-upgrade-order.md) | Fixed | `TestKilledNodesLogsAreBilledToTheByte` |
| 87 | [Phones could reach the cores' own addresses](bug-087-phones-reach-the-cores.md) | Fixed | `TestPhonesReachTheFederationsAddressesOnlyIfTheyAreAllowedTo` |
| 88 | [A quarter of the peak dropped calls (open at full size)](bug-088-peak-drops-calls.md) | Open as 204 | `TestTroubleMakesNoWork` |
| 89 | [A storm on one small machine dropped calls, and broke two promises (partly fixed)](bug-089-storm-on-one-machine.md) | **Open** | `TestReplicasThatAreShortOfProcessorTimeStillPassTheirLog` |
| 90 | [A fade sent every call to a core that was cut off](bug-090-calls-flee-to-a-cut-off-core.md) | Fixed | `TestBriefSilenceDropsNoCallWhateverTheOtherCore` |
| 91 | [A stalled source withdrew the grant that its calls were taking](bug-091-spare-withdrawn.md) | Fixed | `TestOwnerThatStallsDoesNotWithdrawTheSpareThatItsCallIsTaking` |
| 92 | [A short stall made calls leave a healthy core](bug-092-calls-leave-a-healthy-core.md) | Fixed | `TestBriefSilenceDropsNoCallWhateverTheOtherCore` |
| 93 | [No phone took an offer that came late](bug-093-late-offers-never-taken.md) | Fixed | `TestAPhoneResumesAtACoreThatAnswersSecondsLate` |
| 94 | [A gateway's pause of 50 ms reset connections](bug-094-pause-resets-connections.md) | Fixed | `TestAConnectionBehindAddressTranslationOutlivesAPauseOfItsGateway` |
| 95 | [Overload dropped nearly every call (partly fixed)](bug-095-overload.md) | **Open** | `TestAStormOntoThinLinksHurtsNoSettledCall`, `TestAShardKeepsItsBudgetClearHoweverManyMoreCome`, `TestAShardShortOfProcessorKeepsItsCallsWhenTwiceAsManyCome`, `TestKnownAShardKeepsItsCallsHoweverManyMoreCome`, `TestTheWholeOfALongSurgeGivesWayToTheSettledCalls` |
| 96 | [A queue ended every forwarding lease](bug-096-queue-ends-leases.md) | Fixed | `TestAQueueEndsNoForwardingLease` |
| 97 | [A slow moment shed the second leg for 19 s](bug-097-second-leg-shed-too-long.md) | Fixed | `TestFeedersThatGetSlowerKeepLegOne` |
| 98 | [A radio with room for one leg dropped calls](bug-098-thin-radio.md) | Fixed | `TestCallKeepsToOneReplicaWhileItsRadioQueues` |
| 99 | [Calls died with their core beside an empty plane](bug-099-death-beside-an-empty-plane.md) | Fixed | `TestCallOutlivesItsCoreAsAWindowOpensOntoAnEmptyPlane` |
| 100 | [A call's two ends retuned one after the other](bug-100-two-retunes-in-a-row.md) | Fixed | `TestEndsOfACallThatMeetAgainInAShortWindowDoNotRetuneInARow` |
| 101 | [Data behind a priority router was taken for replays](bug-101-data-behind-marks-refused.md) | Fixed | `TestDataArrivesBehindALongQueueThatMarksPass` |
| 102 | [A network that drops a mark carried no voice](bug-102-dropped-marks.md) | Fixed | `TestAMarkThatTheNetworkDropsIsLeftOffAndReported` |
| 103 | [A phone that scanned the pools lost its way out](bug-103-scan-evicts-the-gateway.md) | Fixed | `TestAScanOfThePoolsCostsAPhoneNothingOfItsWayOut` |
| 104 | [A still phone's downlink stopped after 2^32 packets](bug-104-downlink-counter.md) | Fixed | `TestAKeyIsRenewedBeforeEitherEndHasSealedTooMuchUnderIt` |
| 105 | [Video crowded out sound for a muted listener](bug-105-muted-beside-video.md) | Fixed | `TestSoundKeepsItsPlaceBesideMarkedVideo` |
| 106 | [One phone's flood cost another's call its downlink](bug-106-flood-fills-the-tun.md) | Fixed | `TestAGatewayThatIsBehindKeepsVoiceAndOrder` |
| 107 | [A flow with fragments lost its order](bug-107-fragments-out-of-order.md) | Fixed | `TestAGatewayThatIsBehindKeepsVoiceAndOrder` |
| 108 | [A narrow, lossy path lost three times too much](bug-108-fragments-on-a-narrow-path.md) | Fixed | `TestASenderLearnsOfANarrowPathAndDoesItsOwnFragmenting` |
| 109 | [A phone with many receivers was billed for lost bytes](bug-109-receipts-forgotten.md) | Fixed | `TestAPhoneThatSendsToMorePhonesThanItsHomeTellsApartIsBilledWhatArrived` |
| 110 | [A backup exited 0 and never restored](bug-110-backup-never-restores.md) | Fixed | `TestABackupTakenAmongChangesRestoresWhole` |
| 111 | [A restore mixed with other writes](bug-111-restore-into-an-open-federation.md) | Fixed | `TestAFederationIsClosedUntilItIsRestoredOnce` |
| 112 | [Phones that stayed on through a restore were locked out](bug-112-phones-stuck-after-a-restore.md) | Fixed | `TestPhonesThatStayOnAreServedThoughOthersAttachFirst` |
| 113 | [`billing load` stored one record thousands of times](bug-113-load-under-a-trigger.md) | Fixed | `TestRecordsThatATriggerFilesElsewhereAreStoredOnce` |
| 114 | [A repeated request with a delete ran again](bug-114-repeat-after-a-delete.md) | Fixed | `TestARepeatChangesNothingThoughASubscriberHasGoneOrMoved` |
| 115 | [Two desks left the homes with different plans](bug-115-plans-differ.md) | Fixed | `TestEveryHomeHasTheSamePlans` |
| 116 | [A balance of zero meant no limit](bug-116-balance-of-zero.md) | Fixed | `TestARequestIsAppliedAsWrittenOrRefused` |
| 117 | [An old file brought back a lost SIM](bug-117-old-file-revives-a-sim.md) | Fixed | `TestARequestIsAppliedAsWrittenOrRefused` |
| 118 | [Two subscribers shared a number](bug-118-numbers.md) | Fixed | `TestCheckNeedsNoFederation` |
| 119 | [A revoked token and a thief's keys stayed good](bug-119-revocation-misses-a-host.md) | Fixed | `TestARevokedTokenEndsAtAMachineThatMissedTheCopy` |
| 120 | [Changes went unlogged once the audit log was moved](bug-120-audit-log-taken-away.md) | Fixed | `TestTheAuditLogGoesOnAfterItIsTakenAway` |
| 121 | [One phone could drain another's credit](bug-121-stranger-drains-credit.md) | Fixed | `TestAFloodAtAClosedPortCostsAPhoneAMegabyte` |
| 122 | [A phone could get a node's address](bug-122-pool-holds-a-node.md) | Fixed | `TestNoPoolMayHoldANodesAddress` |
| 123 | [An empty node behind a thin link never recovered](bug-123-snapshot-never-ends.md) | Fixed | `TestAnEmptyReplicaBehindAThinLinkCopiesEachByteOnce` |
| 124 | [Peers flooded a policer](bug-124-flood-into-a-policer.md) | Fixed | `TestBulkKeepsNearTheRateOfAPolicer` |
| 125 | [Data stayed on a dead replica](bug-125-data-stays-on-a-dead-replica.md) | Fixed | `TestDataBesideOccasionalVoiceLeavesADeadReplica` |
| 126 | [Prepaid calls fell silent as they moved](bug-126-last-credit-in-a-move.md) | Fixed | `TestAPhoneWhoseCreditEndsJustAfterAMoveSaysSoAtOnce` |
| 127 | [`apply`, run again, would not start the node that it had stopped](bug-127-apply-again-beside-a-stalled-shard.md) | Fixed | `TestApplyStartsTheNodeThatItsStalledShardWaitsFor` |
| 128 | [No node could be revoked while a plane was being retired](bug-128-no-revocation-while-retiring.md) | Fixed | `TestARevocationWaitsForNoRetirement` |
| 129 | [Bad input cost far more than good input](bug-129-costly-refusals.md) | Fixed | `TestAHugeBadBodyGetsAShortRefusal` |
| 130 | [`load` hung after a failover](bug-130-load-after-a-failover.md) | Fixed | `TestAServerThatFallsSilentIsGivenUp` |
| 131 | [`restart` failed just after an expired certificate was replaced](bug-131-restart-after-a-new-certificate.md) | Fixed | `TestRestartBringsInACertificateThatHasJustBeenReplaced` |
| 132 | [Two processes were one voter](bug-132-old-process-splits-the-shard.md) | Fixed | `TestAProcessThatAMoveLeftBehindNeverVotesAgain` |
| 133 | [Two processes were one voter](bug-132-old-process-splits-the-shard.md) | Fixed | `TestAProcessThatAMoveLeftBehindNeverVotesAgain` |
| 134 | [New credentials locked every disk](bug-134-enrol-locks-the-disks.md) | Fixed | `TestAMissingDirectoryIsNotANewNode` |
| 135 | [`replace` took the only copy](bug-135-replace-takes-the-only-copy.md) | Fixed | `TestReplaceLeavesWhatMayBeTheOnlyCopy` |
| 136 | [Two `replace` commands at once, and `run/` emptied](bug-136-two-replaces-and-lost-pid-files.md) | Fixed | `TestOneCommandAtATimeTakesANodeOutOfAShard` |
| 137 | [A first start outran a peer, and two recoveries never ended](bug-137-first-start-outruns-a-peer.md); [`up` guessed when a shard was new](bug-137-up-founds-an-empty-home.md) | Fixed | `TestAFirstStartWaitsForEveryPeer`, `TestUpFoundsNothingWhileItsVolumeIsAway` |
| 138 | [One flipped bit cut the log short in silence](bug-138-flipped-bit-cuts-the-log.md) | Fixed | `TestAFlippedBitLosesNoWriteInSilence` |
| 139 | [A leader that had passed the leadership on answered reads](bug-139-stale-read-after-a-transfer.md) | Fixed | `TestAReadWaitsUntilItsLeaderIsConfirmed` |
| 140 | [A position in one ledger passed the records of another](bug-140-cursor-of-another-ledger.md) | Fixed | `TestNoPositionInAnOldLedgerPassesRecordsOfTheRestoredOne` |
| 141 | [A restore left an export's last file hidden for good](bug-141-file-hidden-by-a-restore.md) | Fixed | `TestARestoreLeavesNoRecordInAHiddenFile` |
| 142 | [A database from before a ledger's first round hid its gap](bug-142-database-older-than-its-ledger.md) | Fixed | `TestLoadNamesWhatADatabaseFromBeforeItsFirstRoundLacks` |
| 143 | [Records and backups took their names from an old file](bug-143-names-from-an-old-file.md) | Fixed | `TestRecordsNameAPlaneThatTheConsumersFileLacks` |
| 144 | [Counts were acknowledged and thrown away after a move to another home](bug-144-counts-after-a-move.md) | Fixed | `TestASubscriberThatMovesToAnotherHomeIsBilledOnceAndWhole` |
| 145 | [A barred call's last packets went unbilled at a gateway's kill](bug-145-acks-of-barred-calls.md) | Fixed | `TestACallThatIsBarredJustBeforeItsGatewayDiesIsBilledWhole` |
| 146 | [Renewing a running gateway lost its counts](bug-146-renewed-gateway-loses-counts.md) | Fixed | `TestNoChangeLeavesCallsToAGatewayThatDoesNotRun` |
| 147 | [Two backups in one directory spoiled each other](bug-147-two-backups-one-directory.md) | Fixed | `TestOneDirectoryTakesOneBackup` |
| 148 | [A second restore gave out addresses that phones still had](bug-148-second-restore-reissues-addresses.md) | Fixed | `TestNoRestoreTakesAnAddressOfAnyForerunner` |
| 149 | [An import repeated after a restore issued SQNs again](bug-149-imported-sqn-after-a-restore.md) | Fixed | `TestAnImportThatIsRepeatedAfterARestoreReissuesNoSQN` |
| 150 | [One IMSI lived at two homes](bug-150-one-imsi-at-two-homes.md) | Fixed | `TestACreateThatIsCutOffAfterItsWriteLeavesNoSecondCopy` |
| 151 | [A withdrawn create took a confirmed top-up with it](bug-151-withdrawn-create.md) | Fixed | `TestTheLoserOfARaceIsNeverSeen` |
| 152 | [One number had two holders](bug-152-one-number-two-holders.md) | Fixed | `TestOfTwoRacersOneGetsTheNumber` |
| 153 | [A moved subscriber's numbers began again](bug-153-numbers-begin-again.md) | Fixed | `TestASubscribersNumbersGoOnAtItsNextHome` |
| 154 | [Top-ups counted twice after a move](bug-154-top-ups-past-one-message.md) | See its later row | |
| 155 | [A repeat ran the rows that had been refused](bug-155-repeat-of-a-refusal.md) | Fixed | `TestARepeatIsRefusedAsAtFirstThoughTheCauseIsMended` |
| 156 | [A late unbar undid a later bar](bug-156-late-unbar.md) | Fixed | `TestChangesWithoutAKeyDoNotCrowdOutOneThatHasOne` |
| 157 | [Two `apply` commands gave one revision to two files](bug-157-two-applies-one-revision.md); [Two desks set one plan, and one change was lost](bug-157-two-desks-one-plan.md) | Fixed | `TestARevisionIsKeptForOneWriter`, `TestTwoDesksEachKeepTheirFieldOfAPlan` |
| 158 | [A mistyped filter withdrew every move](bug-158-skipped-filter.md) | Fixed | `TestAFilterThatIsNotUnderstoodWithdrawsNothing` |
| 159 | [The console lifted a later bar, and paid twice](bug-159-console-changes.md) | See its later row | |
| 160 | [A restarted phone got its whole balance again](bug-160-late-count-after-a-surrender.md) | Fixed | `TestAPhoneThatRestartsAsItsOldPlaneIsCutOffDoesNotSpendAgain` |
| 161 | [Credit spent on board a cut-off plane was spent again](bug-161-spent-on-board.md) | Fixed | `TestACoreThatIsBackForAMomentFreesNoCredit` |
| 162 | [Uplink to a silent receiver was spent again](bug-162-silent-receiver.md) | Fixed | `TestUplinkThatAGatewayWhichIsCutOffHasTakenIsNotSpentAgain` |
| 163 | [An honest phone was named a cheat](bug-163-honest-phone-slowed.md) | Fixed | `TestAnUnbarKeepsWhatThePhoneHasAdmittedAheadOfItsReplica` |
| 164 | [Half of a balance could not be used at a drained core](bug-164-drained-core-locks-credit.md) | Fixed | `TestAPhoneAtADrainedCoreGetsBackWhatAKilledGatewayNeverTook` |
| 165 | [Each election began the 10 minutes before parking again](bug-165-elections-put-off-parking.md) | Fixed | `TestAnElectionDoesNotPutOffParking` |
| 166 | [A plan's cap was passed 1.7 times, and a slow plan outlasted its change](bug-166-rates-of-a-plan.md) | Fixed | `TestMarkedPacketsOfAPlanWithNoVoiceShareItsRate` |
| 167 | [An import passed over rows, and exited 0](bug-167-import-drops-rows.md) | Fixed | `TestNoRowVanishesAndNoValueIsReadAsAnother` |
| 168 | [The highest SQN locked an IMSI for good](bug-168-top-sqn.md) | Fixed | `TestASIMThatUsedUpItsSQNsDoesNotTakeTheIMSIWithIt` |
| 169 | [Values were read as something else](bug-169-values-read-as-others.md) | Fixed | `TestANumberThatWouldBeReadAsAnotherIsRefused` |
| 170 | [Files of GIS tools were misread, or refused](bug-170-gis-files.md) | Fixed | `TestFilesAsGISToolsSaveThem` |
| 171 | [A revoked SIM passed 5G authentication](bug-171-revoked-sim-confirmed.md) | Fixed | `TestASIMThatIsRevokedAfterItsChallengeGetsNoKey` |
| 172 | [A revoked token went on working](bug-172-revoked-token-works.md) | Fixed | `TestAReplacedFileKeepsItsOwnerAndGroup` |
| 173 | [A revocation exited 0 before it had taken effect](bug-173-revoked-node-still-trusted.md) | Fixed | `TestARevocationNamesThoseThatItCouldNotTell` |
| 174 | [Planes were shown tokens that work on the ground](bug-174-tokens-shown-to-planes.md) | Fixed | `TestAPassWorksOnlyAtItsPlanesNode` |
| 175 | [An import printed every SIM's keys](bug-175-import-prints-keys.md) | Fixed | `TestAKeyInAnyPlaceIsShownNowhere` |
| 176 | [A partner got keys in Baton's own network name](bug-176-own-networks-keys.md) | Fixed | `TestOnlyALocalAMFGetsKeysInTheHomesOwnName` |
| 177 | [A reader could erase the audit log, and some refusals were in none](bug-177-audit-log-erased.md) | Fixed | `TestARefusedTokenWritesLittleAndNothingBesideTheChanges` |
| 178 | [A client with no token could delay a bar](bug-178-no-token-delays-a-bar.md) | Fixed | `TestACensusWalksTheSessionsForAHundredthOfTheTime` |
| 179 | [A scan of the pools filled a gateway's memory](bug-179-scan-fills-the-gateway.md) | Fixed | `TestAScanOfThePoolsLeavesNothingBehind` |
| 180 | [One forged refusal ended a session](bug-180-a-forged-refusal.md) | Fixed | `TestNobodyWithoutAKeyEndsASession` |
| 181 | [A stranger's backup was believed](bug-181-forged-backup.md) | Fixed | `TestOnlyABackupThatTheHomesSignedIsBelieved` |
| 182 | [Signing out of the console left the token behind](bug-182-console-keeps-the-token.md) | Fixed | `TestAnAddressSignsInOnceAndSigningOutWaitsForNoNode` |
| 183 | [A shard that saved nothing passed for healthy](bug-183-heartbeats-made-a-quorum.md) | Fixed | `TestALeaderWhoseEntriesAreLostGivesWay` |
| 184 | [A shard that saved nothing passed for healthy](bug-183-heartbeats-made-a-quorum.md) | Fixed | `TestAPairThatSavesNothingStopsForwarding` |
| 185 | [A backup flooded a thin link](bug-185-backup-floods-a-thin-link.md) | Fixed | `TestALongReplyIsSentAgainOnlyOnceItIsKnownToBeLost` |
| 186 | [A first start outran a peer, and two recoveries never ended](bug-137-first-start-outruns-a-peer.md) | Fixed | `TestOneOfFiveRecoversAfterALostCampaign` |
| 187 | [A plane that was founded anew never served, and held its phones](bug-187-plane-founded-anew.md) | Fixed | `TestAPlaneThatIsFoundedAnewIsNotSoundAndAsksForNoLease` |
| 188 | [A process that started while its name failed was deaf for good](bug-188-deaf-after-a-failed-name.md) | Fixed | `TestANodeWhoseNameFailsDoesNotStartDeaf` |
| 189 | [The reader of a log could hang or kill a node](bug-189-log-reader-stops-a-node.md) | Fixed | `TestAReaderThatStallsCostsOnlyLines` |
| 190 | [A silent home held up the others](bug-190-one-home-holds-up-another.md) | Fixed | `TestRequestsForASilentHomeLeaveRoomForTheOthers` |
| 191 | [A revocation, or an edit in place, stopped a shard](bug-191-commands-that-stop-a-shard.md); [A small addition cost as much as the whole coverage plan](bug-191-restart-replays-small-plans.md) | Fixed | `TestARevocationStopsNoShardUnasked`, `TestASmallAdditionDoesNotRebuildALargePlan` |
| 192 | [A majority runs, and a bar waits for 21 s](bug-192-pledge-holds-the-third-out.md) | Fixed: the bar passes the log, whose wait is a limit | `TestABarDoesNotWaitForALogThatStandsStill`, `TestAPartnerThatIsOnlyCutOffMayStillVouch` |
| 193 | [`up` guessed when a shard was new](bug-137-up-founds-an-empty-home.md) | Fixed | `TestAFirstStartMayFollowAPlainOne` |
| 194 | [`baton phone` ended its own session every second](bug-194-phone-attaches-every-second.md) | Fixed | `TestAPhoneKeepsTheSessionThatFollowsOneThatEnded` |
| 195 | [A phone with many senders gave up its session, or went deaf](bug-195-a-full-table-of-flows.md) | Fixed | `TestAPhoneWithManySendersKeepsItsEpochAndHearsNewOnes` |
| 196 | [A request for a grant waited behind another session's surrender](bug-196-a-grant-behind-a-surrender.md) | Fixed | `TestAnUnforeseenMoveDoesNotWaitForAnotherPhonesDetach` |
| 197 | [`apply` sent calls to gateway nodes that did not run](bug-197-apply-routes-to-no-gateway.md) | Fixed | `TestNoChangeLeavesCallsToAGatewayThatDoesNotRun` |
| 198 | [A gateway node that was cut off kept drawing the downlink](bug-198-a-cut-off-gateway-kept-its-routes.md) | Fixed | `TestAGatewayNodeThatIsCutOffWithdrawsItsRoutes` |
| 199 | [A call was sent first to a dead radio](bug-199-a-call-sent-to-a-dead-radio.md) | Fixed | `TestCallThatGoesFirstComesBackFromADeadRadio` |
| 200 | [A gateway node's death drops a call whose legs are both slow](bug-200-a-gateways-death-and-slow-legs.md) | Fixed | `TestOnlyAnInvitationToACallTakesBothLegsDown` |
| 201 | [An idle phone could not be called](bug-201-idle-phones-could-not-be-called.md) | Fixed | `TestEveryReplicaCanReachAPhoneBehindAddressTranslation` |
| 202 | [Sparse frames between two shards were lost while an anchor was down](bug-202-sparse-frames-between-shards.md) | Fixed | `TestSparseFramesCrossShardsWhileTheirReceiversAnchorIsDown` |
| 203 | [Bug 203, the rest: a running phone knew no new plane, and no restored federation](bug-203-a-phone-follows-planes-and-restores.md); [A phone took over its machine's route, and missed new ones](bug-203-phones-routes.md) | Fixed | `TestARunningPhoneFollowsANewPlaneAndARestore`, `TestAPhoneLeavesItsMachinesRouteAloneWhateverItsMetric` |
| 204 | [A quarter of the peak dropped calls (open at full size)](bug-088-peak-drops-calls.md) | **Open** | `TestTroubleMakesNoWork` |
| 205 | [A failed run of many hosts was judged as passed](bug-205-check-passes-a-part.md) | Fixed | `TestARunIsJudgedOnlyWithWordOfEveryHost` |
| 206 | [The lab passed what never finished, or never happened](bug-206-lab-passes-the-unfinished.md) | Fixed | `TestWhatNeverFinishedMeetsNoUpperBound` |
| 207 | [A whole outage raised no alert](bug-207-alerts-too-slow.md) | Fixed | `TestEveryAlertIsEvaluatedOftenEnoughForItsDelay` |
| 208 | [Calls that a gateway's crash dropped were counted nowhere](bug-208-drops-across-a-gateways-crash.md) | Fixed | `TestTheFiguresCountWhatAGatewaysEndCostsItsCalls` |
| 209 | [A full pool was well, and one cut-off node was critical](bug-209-untrue-reports.md) | Fixed | `TestAFullAnchorIsReportedThoughOthersHaveRoom` |
| 210 | [The console showed what was no longer so](bug-210-console-says-what-is-not-so.md); [Bug 210, in part: `report.html` looked better than its run](bug-210-report-page.md) | Fixed | `TestALeaderThatIsWatchedTellsItsFollowersWarnings`, `TestTheTabAndTheChartHideNoHarm` |
| 211 | [Small reports that were not true](bug-211-small-untruths.md) | Fixed; one part was no fault | `TestABusyPhonesCountOfASenderIsSavedOnceItStopsGrowing` |
| 212 | [The manual contradicted itself, and its example was refused](bug-212-the-manual.md) | Fixed, but for X3 to X5 | `TestInitTakesTheManualsExample` |
| 213 | [A suspended machine served past its lease](bug-213-suspend-stops-the-clock.md) | Fixed | `TestASuspendCountsAndASettingOfTheClockDoesNot` |
| 214 | [With most disks empty, a shard went on from the best log left](bug-214-most-disks-empty.md) | Fixed | `TestMostlyEmptyDisksWaitUntilTheLossIsAccepted` |
| 215 | [A database that failed over lost records that the home had dropped](bug-215-database-fails-over.md) | See its later row | |
| 216 | [Two cores can still serve one phone (open)](bug-216-two-cores-serving.md) | See its later row | |
| 217 | [Three fences that lapse (one fixed, one narrowed)](bug-217-fences-that-lapse.md) | See its later row | |
| 218 | [A liar's sender, and a starved gateway](bug-218-liars-and-starved-gateways.md) | See its later row | |
| 219 | [A billing backlog outgrows the sizing](bug-219-backlog-in-memory.md) | Fixed | `TestABacklogOfPagesTakesNoMoreMemoryAsItGrowsOrAfterARestart` |
| 220 | [A snapshot of millions of subscribers cost an election](bug-220-snapshot-costs-an-election.md) | Fixed | `TestALongSnapshotCostsNoElection` |
| 221 | [Calls drop on long detours and thin links](bug-221-calls-on-detours-and-thin-links.md) | **Open** | `TestAnAnchorNodesDeathDropsNoCallWhileThinLinksShedSecondLegs` |
| 222 | [Three stalls that were each seen once (open)](bug-222-three-rare-stalls.md) | **Open** | `TestANodeThatHasJustStalledStillSoonFindsAPeerDead` |
| 223 | [Checks that could not fail](bug-223-checks-that-cannot-fail.md) | Fixed | `TestABarNeedsNoLeaseToRunOut` |
| 224 | [A restore forgot the billing consumers](bug-224-restore-forgets-consumers.md) | Fixed | `TestARestoredFederationKeepsRecordsForEveryConsumer` |
| 225 | [A pause between two clocks was in no datagram's wait](bug-225-pause-between-two-clocks.md) | Fixed | `TestAPauseBetweenTheTwoClocksIsPartOfADatagramsWait` |
| 226 | [A stream that a phone had asked for was cut off after 1 MB](bug-226-answer-for-the-wrong-session.md) | Fixed | `TestAnAnswerIsForTheSessionThatGotIt` |
| 227 | [A home that a consumer's first round missed did not wait for it](bug-227-first-round-misses-a-home.md) | Fixed | `TestAHomeThatAConsumersFirstRoundMissedKeepsRecordsForIt` |
| 228 | [A store moved another consumer's cursor](bug-228-store-of-another-consumer.md) | Fixed | `TestAStoreMovesOnlyItsOwnConsumersCursorAndCanBeRefilled` |
| 229 | [A phone paid for downlink that its interface refused](bug-229-phone-billed-while-down.md) | Fixed | `TestAPhonePaysOnlyForWhatItsInterfaceTakes` |
| 230 | [A gateway judged its way out by the routes that it started with](bug-230-gateway-keeps-old-routes.md) | Fixed | `TestARunningPhoneAndGatewayFollowAChangeOfRoutes` |
| 231 | [A request that 0.4.0 had answered ran again after the upgrade](bug-231-repeat-across-upgrade.md) | Fixed | `TestWhatTheLastReleaseAnsweredIsNotDoneAgain` |
| 232 | [An edit of a stale `tokens.yaml` revived a revoked token](bug-232-stale-tokens-while-down.md) | Fixed | `TestAListThatWasEditedFromAStaleCopyRevivesNoToken` |
| 233 | [A repeat ran again at a subscriber's new home](bug-233-repeat-after-a-move.md) | Fixed | `TestAShardDoubtsJustTheRequestsThatAreOlderThanItsMemory` |
| 234 | [Going back to an earlier backup lowered SQNs, epochs and versions](bug-234-earlier-backup-after-two-restores.md) | Fixed | `TestMarginsRiseWhicheverBackupIsRestoredNext` |
| 235 | [Marked downlink from several senders had no limit](bug-235-voice-from-many-senders.md) | Fixed | `TestSeveralCallersShareOneAllowanceOfVoice` |
| 236 | [A gateway stayed ready on a dead link, and billed everything](bug-236-ready-on-a-dead-link.md) | Fixed | `TestAGatewayIsNotReadyWhileTheKernelPrefersADeadLink` |
| 237 | [A cursor's consumer, named in the query, was ignored](bug-237-cursor-named-in-the-query.md) | Fixed | `TestAFilterThatIsNotUnderstoodWithdrawsNothing` |
| 238 | [Two top-ups' keys in Latin-1 were one key](bug-238-keys-that-are-not-text.md) | Fixed | `TestAKeyThatIsNotTextIsRefused` |
| 239 | [`baton phone` exited at the end of a session if its interface had a second address](bug-239-second-address.md) | Fixed | `TestAPhoneKeepsTheSessionThatFollowsOneThatEnded` |
| 240 | [A link that returned for a moment ended a hold](bug-240-link-back-for-a-moment.md) | Fixed | `TestACoreThatIsBackForAMomentFreesNoCredit` |
| 241 | [A request that had got 404 ran later](bug-241-a-404-runs-later.md) | Fixed | `TestARepeatIsRefusedAsAtFirstThoughTheCauseIsMended` |
| 242 | [A request from before the backup ran again after the restore](bug-242-repeat-across-a-restore.md) | Fixed | `TestARequestFromBeforeTheRestoreIsInDoubt` |
| 243 | [`restore` opened an empty home, and said that it had restored everybody](bug-243-restore-opens-an-empty-home.md) | Fixed | `TestAHomeThatIsLostAfterARestoreIsNotRestoredAgain` |
| 244 | [A withdrawn grant was left out of the hold](bug-244-withdrawn-grant-left-out.md) | Fixed | `TestAllIsHeldForAGrantThatWasWithdrawnFromASilentCore` |
| 245 | [Bounds that hold only on the seeds that the tests play](bug-245-bounds-that-hold-by-luck.md) | **Open** | `TestADownloadLosesLittleToADeadRadioWhateverItsPhase` |
| 246 | [After an upgrade a new consumer dropped the old one's records](bug-246-upgrade-forgets-idle-consumer.md) | Fixed | `TestAHomeThatAConsumersFirstRoundMissedKeepsRecordsForIt` |
| 247 | [A late cursor brought a forgotten consumer back](bug-247-late-cursor-revives-consumer.md) | Fixed | `TestAForgottenConsumerStaysSoUntilItIsBegunAgain` |
| 248 | [With over 32 busy senders, a phone never reported its own downlink](bug-248-busy-senders-fill-the-report.md) | Fixed | `TestAPhoneWithMoreBusySendersThanAReportHoldsReportsEveryCount` |
| 249 | [A change of `listen` or `api` alone restarted nothing on another machine](bug-249-listen-changes-without-a-restart.md) | Fixed | `TestANodeStopsWhenApplyChangesWhereItListens` |
| 250 | [A phone that had refused a new route exited at its next attach](bug-250-a-refused-route-ended-the-phone.md) | Fixed | `TestAPhoneThatHasRefusedARouteAttachesAgain` |
| 251 | [A gateway billed what it sent into a narrower route with no carrier](bug-251-billed-into-a-narrower-dead-route.md) | Fixed | `TestAGatewaySendsNothingToANarrowerRouteOrANextHopWithNoCarrier` |
| 252 | [After a repair, commands still issued keys that locked a disk](bug-252-keys-after-a-repair.md) | Fixed | `TestARepairLicensesNoLaterKeys` |
| 253 | [A phone whose interface had been down was slowed as a liar](bug-253-downed-phone-slowed.md) | Fixed | `TestAPhoneThatCanTakeNothingForAWhileIsNotSlowedAfterwards` |
| 254 | [Two `token create` gave one revision to two lists](bug-254-two-lists-one-revision.md) | Fixed | `TestOfTwoOffersOfOneRevisionTheFirstStays` |
| 255 | [A renewal by root took the credentials from the node's user](bug-255-renewal-takes-the-directory.md) | Fixed | `TestRenewedCredentialsStayReadableByTheNodesUser` |
| 256 | [Nodes under a supervisor left their permits for a first start](bug-256-permits-left-by-a-supervisor.md) | Fixed | `TestUpFoundsNoShardThatASupervisorHasRun` |
| 257 | [A late reservation hid a gap](bug-257-late-reservation-hides-a-gap.md) | Fixed | `TestALateReservationHidesNoGap` |
| 258 | [A row that restated a number wrote under another row's claim](bug-258-restated-number-shares-a-claim.md) | Fixed | `TestARowThatRestatesANumberDoesNotWriteUnderAnotherRowsClaim` |
| 259 | [An attempt that had already looked wrote after the request's 404](bug-259-attempt-writes-after-a-404.md) | Fixed | `TestEveryHomeLogsThatASubscriberWasAbsent` |
| 260 | [A batch and a plan still ran again after the upgrade](bug-260-batch-and-plan-across-upgrade.md) | Fixed | `TestAPlanThatTheLastReleaseSetIsNotSetAgain` |
| 261 | [A plan was set again after a restore](bug-261-plan-across-a-restore.md) | Fixed | `TestARequestFromBeforeTheRestoreIsInDoubt` |
| 262 | [A backup with many consumers never restored](bug-262-many-consumers-spoil-the-backup.md) | Fixed | `TestABackupWithManyConsumersRestores` |
| 263 | [After a restore, a new directory took another's records](bug-263-new-store-after-restore.md) | Fixed | `TestARestoredFederationKeepsRecordsForEveryConsumer` |
| 264 | [A top-up with another `if_version` got the old 412](bug-264-if-version-and-the-key.md) | Fixed | `TestAnotherIfVersionIsAnotherRequest` |
| 265 | [A former home reset a live SIM's SQN](bug-265-former-home-resets-the-sqn.md) | Fixed | `TestAFormerHomeResetsNoSQN` |
| 266 | [Uplink that came while its pool's route was withdrawn was billed and dropped](bug-266-uplink-before-its-route.md) | Fixed | `TestAGatewayThatComesBackBillsNothingThatAReversePathCheckDrops` |
| 267 | [Strangers took an answered call's voice](bug-267-strangers-take-a-calls-voice.md) | Fixed | `TestStrangersTakeNoVoiceFromAnAnsweredCall` |
| 268 | [A prepaid call came back late after a fade](bug-268-prepaid-call-late-after-a-fade.md) | Fixed | `TestAPrepaidCallIsBackAtOnceAfterAFade` |
| 269 | [After `--accept-loss` the streams were out of step, and `status` said that all was well](bug-269-accept-loss-leaves-streams-stuck.md) | Fixed | `TestAShardThatHasLostWhatAPeerActedOnSaysSoAndHasNoLeaseWithIt` |
| 270 | [Cells above the header were lost](bug-270-cells-above-the-header.md) | Fixed | `TestNoCellAboveTheHeaderIsLost` |
| 271 | [One fade slowed a fast download for 100 s](bug-271-a-fade-slows-a-fast-download.md) | Fixed | `TestFadesInAFastDownloadSlowItForSecondsAtMost` |
| 272 | [A node that waited for a processor was "down"](bug-272-stalled-node-called-down.md) | Fixed | `TestAPeerThatWasGivenUpIsDoubtedUntilItAnswersOrIsSurelyDown` |
| 273 | [A late refusal doubled a packet of the next session](bug-273-refusal-for-an-earlier-session.md) | Fixed | `TestARefusalOfAnEarlierSessionsPacketDoublesNothing` |
| 274 | [A reckoning could pass counts that were still to come](bug-274-reckoned-too-soon.md) | Fixed | `TestAReckoningComesBehindTheDraftsThatItsHomeMayBeWaitingFor` |
| 275 | [A claim below the floor could still create](bug-275-claim-below-the-floor.md) | Fixed | `TestAClaimThatTheFloorHasPassedCreatesNothing` |
| 276 | [Revocations at the same time were refused](bug-276-revocations-at-once.md) | Fixed | `TestRevocationsAtTheSameTimeAllHold` |
| 277 | [Encrypted keys were read as plain ones](bug-277-encrypted-keys-read-as-plain.md) | Fixed | `TestNoRowVanishesAndNoValueIsReadAsAnother` |
| 278 | [A partner's try for Baton's own keys left no trace](bug-278-own-network-refusal-unaudited.md) | Fixed | `TestOnlyALocalAMFGetsKeysInTheHomesOwnName` |
| 279 | [The lab passed a run that delivered packets twice](bug-279-lab-passes-doubled-packets.md) | Fixed | `TestADataPacketThatArrivesTwiceFailsTheRun` |
| 280 | [A repair made by 0.4.0 was not fenced after the upgrade](bug-280-repair-before-the-upgrade.md) | Fixed | `TestAProcessThatARepairLeftBehindIsRefused` |
| 281 | [A gateway that could not forward stayed ready](bug-281-gateway-cannot-forward.md) | Fixed | `TestAGatewayThatCannotForwardIsNotReady` |
| 282 | [Damaged SIM files were imported](bug-282-damaged-sim-files.md) | Fixed | `TestNoRowVanishesAndNoValueIsReadAsAnother` |
| 283 | [Old losses to a phone held a whole balance](bug-283-old-losses-hold-the-balance.md) | Fixed | `TestLossesThatAPhoneHasConfirmedAreNotHeldAtARestart` |
| 284 | [Deleting a receiver locked its sender's credit](bug-284-deleted-receiver-locks-credit.md) | Fixed | `TestWhatIsOpenAtAReceiverThatIsDeletedComesBack` |
| 285 | [Old losses to a phone held a whole balance](bug-283-old-losses-hold-the-balance.md) | The same as 283 | `TestLossesThatAPhoneHasConfirmedAreNotHeldAtARestart` |
| 286 | [`apply` moved a whole shard that it could not tell](bug-286-apply-moves-an-untold-shard.md) | Fixed | `TestNoNodeMovesUntilItsLeaderHasSeenTheLastOneStart` |
| 287 | [`apply --check` passed a move that `apply` never made](bug-287-move-onto-a-siblings-address.md) | Fixed | `TestApplyMovesANodeOntoAnAddressThatAnotherLeaves` |
| 288 | [A store that was refused took records all the same](bug-288-refused-store-takes-records.md) | Fixed | `TestASecondStoreIsRefusedAtTheHomeThatTheFirstHasMissed` |
| 289 | [SrsRAN's OPc was stored as if it were an OP](bug-289-opc-read-as-op.md) | Fixed | `TestOPTypeDecidesWhateverItsColumnIsCalled` |
| 290 | [An invalid consumer name took a directory for good](bug-290-invalid-name-takes-the-directory.md) | Fixed | `TestAnInvalidConsumerNameLeavesTheDirectoryFree` |
| 291 | [`load --every` exited if the database was down at its start](bug-291-load-every-needs-the-database-first.md) | Fixed | `TestLoadEveryWaitsForADatabaseThatIsDownAtItsStart` |
| 292 | [An attach that was granted as its home's leader died took 4 s](bug-292-new-leader-refuses-a-granted-attach.md) | Fixed | `TestANewLeaderRefusesNoAttachThatTheLastOneGranted` |
| 293 | [Retiring a plane made other cores' nodes panic](bug-293-retiring-a-relay.md) | Fixed | `TestAPlaneThatHasRelayedMayBeRetired` |
| 294 | [The API differed from its manual in small ways](bug-294-api-unlike-its-manual.md) | Fixed | `TestAnUnknownRouteGetsAProblem` |
| 295 | [A peer that was cut off did not show a shard's loss](bug-295-cut-off-peer-hides-a-loss.md) | Fixed | `TestALossIsFoundThoughItsOnlyWitnessIsCutOffForLong` |
| 296 | [`replace` took a revoked node's disk, and then failed](bug-296-replace-of-a-revoked-node.md) | Fixed | `TestReplaceLeavesARevokedNodesDiskAlone` |
| 297 | [One repair with new keys refuses every later return](bug-297-rekeyed-for-good.md) | Fixed | `TestNewKeysRefuseOnlyTheReturnToADiskThatTheyDoNotOpen` |
| 298 | [Uplink that was open under an old balance was held against a new one](bug-298-old-open-uplink-under-a-new-balance.md) | Fixed | `TestWhatWasOpenUnderAnOldBalanceIsNotHeldAgainstANewOne` |
| 299 | [An edit in place can still cut a running node off](bug-299-edits-in-place-that-still-pass.md) | Fixed | `TestNoStartAdoptsAnEditThatRunningNodesRefuse` |
| 300 | [A gateway that could forward was not ready](bug-300-a-forwarding-gateway-not-ready.md) | Fixed | `TestAGatewayThatCannotForwardIsNotReady` |
| 301 | [A snapshot took too many turns of a busy loop](bug-301-a-snapshot-in-too-many-steps.md) | Fixed | `TestASnapshotOfManySubscribersIsTakenInSteps` |
| 302 | [A node that was moved by hand and started at once was never accepted](bug-302-a-quick-move-by-hand-refused.md) | Fixed | `TestANodeThatIsMovedAtOnceMayStartAtOnce` |
| 303 | [A gateway that could forward was not ready](bug-300-a-forwarding-gateway-not-ready.md) | The same as 300 | `TestAGatewayThatCannotForwardIsNotReady` |
| 304 | [After `--accept-loss`, a subscriber was billed for another's bytes](bug-304-a-loss-that-only-a-gateway-saw.md) | See its later row | |
| 305 | [Uplink that was open under an old balance was held against a new one](bug-298-old-open-uplink-under-a-new-balance.md) | The same as 298 | `TestWhatWasOpenUnderAnOldBalanceIsNotHeldAgainstANewOne` |
| 306 | [A forgotten consumer was refused at a home that its new store had missed](bug-306-forgotten-consumer-at-a-missed-home.md) | Fixed | `TestANewStoreUndoesAForgettingAtTheHomeThatItHadMissed` |
| 307 | [A snapshot took too many turns of a busy loop](bug-301-a-snapshot-in-too-many-steps.md) | The same as 301 | `TestASnapshotOfManySubscribersIsTakenInSteps` |
| 308 | [`renew` beside systemd moved a shard to second disks](bug-308-second-disks-beside-a-supervisor.md) | Fixed | `TestNoCommandGivesASupervisedNodeASecondDisk` |
| 309 | [Apply gave routes to a gateway that could not forward](bug-309-routes-for-a-gateway-with-no-way.md) | Fixed | `TestAGatewayIsGivenNoRouteThatItCannotReach` |
| 310 | [A gateway behind a blackhole stayed ready, and billed](bug-310-gateway-behind-a-blackhole.md) | Fixed | `TestAGatewayTakesNothingForARouteThatDiscards` |
| 311 | [A phone's drafts rested on one replica](bug-311-drafts-rest-on-one-replica.md) | Fixed | `TestAPhoneThatDiesWithItsShardIsBilledThoughItsFirstReplicaLogsNothing` |
| 312 | [A snapshot was copied in tiny pieces where the log is short](bug-312-a-snapshot-in-tiny-pieces.md) | Fixed | `TestASnapshotThatIsFarLargerThanTheLogIsCopiedInFewRoundTrips` |
| 313 | [A subscriber that was created anew had all its balance held](bug-313-a-new-subscriber-with-all-held.md) | Fixed | `TestASubscriberThatIsCreatedAnewBesideACutOffPlaneHasAllItsBalance` |
| 314 | [Denied downlink counted as spent again in each session](bug-314-denial-spent-in-each-session.md) | Fixed | `TestWhatAPhoneHasDeniedCountsAsSpentInOneSessionOnly` |
| 315 | [A gateway repeated voice by the replica that had its other leg](bug-315-a-repeat-by-the-other-legs-replica.md) | Fixed | `TestVoiceThatWentToADeadAnchorReplicaGoesAgainApartFromItsOtherLeg` |
| 316 | [A receiver that had forgotten a flow never answered its Close](bug-316-a-forgotten-flow-is-never-closed.md) | Fixed | `TestWhatIsOpenInAFlowThatItsReceiverHasForgottenComesBack` |
| 317 | [A burst that met a handover was delivered twice, and billed twice](bug-317-burst-doubled-at-a-handover.md) | Fixed | `TestASlowLegsCopyOfABurstIsNotTakenAfterAHandover` |
| 318 | [A node that had missed a revision led, and cut a new plane off](bug-318-node-that-missed-a-revision.md) | Fixed | `TestNodesThatMissARevisionLearnOfItFromTheirPeers` |
| 319 | [With many routes, a gateway stayed ready on a dead link](bug-319-gateway-with-many-routes.md) | Fixed | `TestAGatewayWithManyRoutesNoticesADeadLinkAndStops` |
| 320 | [`--take-over` did not stop the old store, and both got the same records](bug-320-take-over-leaves-the-old-store-running.md) | Fixed | `TestATakeOverStopsTheJobThatWasLeftRunning` |
| 321 | [A gateway in the scrape job hid the loss of every node](bug-321-gateway-hides-an-outage.md) | Fixed | `TestPromtoolAcceptsTheMetricsAndTheAlertsFire` |
| 322 | [After its link flapped, a phone tunnelled its own datagrams](bug-322-phone-tunnels-its-own-datagrams.md) | Fixed | `TestAPhoneThatCarriesEverythingKeepsItsOwnDatagramsOutOfItsTunnel` |
| 323 | [A call with no credit waited for a frame that could not come](bug-323-lull-with-no-credit.md) | Fixed | `TestAPhoneWhoseCreditEndsAsItIsReleasedSaysSoAtOnce` |
| 324 | [A plane that `status` did not list was retired as empty](bug-324-unlisted-plane-taken-for-empty.md) | Fixed | `TestAPlaneThatANodeDoesNotListIsNotTakenForEmpty` |
| 325 | [`status` gave the view of the core that was cut off](bug-325-status-from-the-cut-off-core.md) | Fixed | `TestStatusIsNotTheViewOfACoreThatIsCutOff` |
| 326 | [A stopped replica's last figure held credit](bug-326-a-stopped-replicas-figure.md) | Fixed | `TestTheFiguresOfAReplicaThatThePhoneHasLeftAreNotHeld` |
| 327 | [Messages that went by a dead relay cost a shard its leader](bug-327-urgent-messages-by-a-dead-relay.md) | Fixed | `TestAnAnchorNodesDeathDropsNoCallWhileThinLinksShedSecondLegs` |
| 328 | [A sender did not spend what its receiver denied and then admitted](bug-328-denied-and-then-admitted.md) | Fixed | `TestWhatAReceiverDeniesAndThenAdmitsIsSpentAfterAll` |
| 329 | [Retiring or adding a plane dropped calls under the ring, with no fault](bug-329-reshaping-the-ring-drops-calls.md) | Fixed | `TestAPhoneKeepsItsPlaneWhileTheRingIsSpacedAnewAndPassesIntoNoneThatRetires` |
| 330 | [`apply` moved a whole ground shard away from a plane that it could not tell](bug-330-home-moved-away-from-a-plane.md) | Fixed | `TestNoNodeMovesWhileAShardThatServesLacksTheLastStep` |
| 331 | [A revoked token changed a plan, after commands that all exited 0](bug-331-revoked-token-works-again.md) | Fixed | `TestANodeThatACommandStartsEmptyRevivesNoToken` |
| 332 | [`repair` was refused beside a retirement, and waited for revoked nodes](bug-332-repair-that-cannot-finish.md) | Fixed | `TestARepairWaitsForNoRetirementAndNoRevokedNode` |
| 333 | [Uplink that was open under an old balance was held against a new one](bug-298-old-open-uplink-under-a-new-balance.md) | The same as 298 | `TestWhatWasOpenUnderAnOldBalanceIsNotHeldAgainstANewOne` |
| 334 | [A change of another address stranded a gateway](bug-334-another-address-strands-a-gateway.md) | Fixed | `TestAGatewayStaysReadyWhileOtherAddressesChange` |
| 335 | [Small wrong answers of the API](bug-335-small-wrong-answers.md) | Fixed | `TestNoFieldIsTakenForSomethingElse` |
| 336 | [After a second take-over, the old directory showed records that the new one had](bug-336-second-take-over-doubles-a-hidden-file.md) | Fixed | `TestAHiddenFileIsSettledByTheTakeOverThatFollowedIt` |
| 337 | [After a restore, the store that a take-over had left took records again](bug-337-restore-lets-the-old-store-back.md) | Fixed | `TestARestoreLeavesTheOldStoreStopped` |
| 338 | [A gateway dropped what a rule forwards](bug-338-gateway-drops-what-a-rule-forwards.md) | Fixed | `TestAPacketIsAdmittedOnlyIfItMayAndWillGetOut` |
| 339 | [The words AES-128 hid encrypted keys](bug-339-aes-128-hid-encrypted-keys.md) | Fixed | `TestANoteSaysWhetherKeysAreEncrypted` |
| 340 | [After an edit with everything stopped, `baton up` worked only on the first machine](bug-340-up-refused-on-later-machines.md) | Fixed | `TestNoStartAdoptsAnEditThatRunningNodesRefuse` |
| 341 | [A phone's own host route kept the machine from putting back its own](bug-341-bypass-in-the-way.md) | Fixed | `TestAPhoneThatCarriesEverythingKeepsItsOwnDatagramsOutOfItsTunnel` |
| 342 | [`revoke` stopped a shard beside a dead node that had no API](bug-342-revoke-beside-a-node-with-no-api.md) | Fixed | `TestARevocationCountsSiblingsThatHaveNoAPI` |
| 343 | [A silent core slowed every command](bug-343-a-silent-core-slows-every-command.md) | Fixed | `TestACoreThatIsSilentIsLeftAfterTwoNodes` |
| 344 | [A phone that was unheard from its arrival on took over a second unreported](bug-344-unheard-from-the-moment-of-arrival.md) | Fixed | `TestAPhoneThatIsUnheardBeforeAndAfterAMoveTakesNoFurtherSecond` |
| 345 | [A turn that its own messages made too long was repeated for ever](bug-345-a-long-turn-repeats-for-ever.md) | Fixed | `TestAnAnswerThatTakesTooLongToSendInOneTurnStillArrives` |
| 346 | [A top-up counted at both copies of a doubled IMSI](bug-346-a-top-up-counts-at-both-copies.md) | Fixed | `TestNoCopyTakesATopUp` |
| 347 | [Once credentials had ended, a link that had only ever been one-way was of no use](bug-347-cards-over-one-way-links.md) | Fixed | `TestLinksThatWereOneWayBeforeTheFirstRevocationStayInUse` |
| 348 | [Late word of one grant withdrew the next](bug-348-late-word-withdraws-a-spare.md) | Fixed | `TestALateWordOfAWithdrawnGrantLeavesTheSpareThatThePhoneHasAskedForSince` |
| 349 | [A muted call lost its first claim at a new replica](bug-349-muted-at-a-new-replica.md) | Fixed | `TestStrangersTakeNoVoiceFromAMutedCallAtItsNextCore` |
| 350 | [A killed `--refill --take-over` stopped a directory for good](bug-350-killed-refill-strands-the-directory.md) | Fixed | `TestARefillThatTakesOverMayBeKilledAtAnyStep` |
| 351 | [A `load` in the midst of a round at a take-over stored it in both places](bug-351-load-doubles-a-round-at-a-take-over.md) | Fixed | `TestARoundThatEndsAfterATakeOverIsInNoOtherStore` |
| 352 | [After a restore from before a take-over, the old job takes records](bug-352-restore-forgets-a-take-over.md) | Fixed | `TestARestoreFromBeforeATakeOverLeavesTheOldStoreStopped` |
| 353 | [Credit came back while its count was still on a gateway's slate](bug-353-credit-back-before-the-slate.md) | Fixed | `TestCreditIsNotGivenBackWhileItsCountIsOnASlate` |
| 354 | [A disk that was half refilled hid the loss of a majority](bug-354-half-refilled-disk.md) | Fixed | `TestADiskThatIsHalfRefilledCountsAsEmpty` |
| 355 | [A planned restore lost the usage of a plane that was cut off](bug-355-planned-restore-loses-usage.md) | Fixed | `TestAFinalBackupWaitsForTheUsageThatASilentPlaneHolds` |
| 356 | [A federation that was founded again was billed the last one's counts](bug-356-slate-outlives-a-wipe.md) | Fixed | `TestAHomeThatIsFoundedAgainGivesOutNoSessionOfTheLast` |
| 357 | [A restore began below the numbers that accepted losses had skipped to](bug-357-restore-below-accepted-losses.md) | Fixed | `TestARestoreLiesAboveWhatAcceptedLossesHaveSkipped` |
| 358 | [A phone that ended without its interface paid for what that never took](bug-358-phone-ends-without-its-interface.md) | Fixed | `TestAPhoneWhoseInterfaceIsDeletedInAFloodPaysOnlyForWhatThatTook` |
| 359 | [What a replica carried just after a quick restart was not held](bug-359-first-figure-after-a-quick-restart.md) | Fixed | `TestWhatAReplicaSendsAfterAQuickRestartIsHeldUntilItsNextReport` |
| 360 | [An older count in the log ended the wait of a later report](bug-360-an-older-count-ends-a-standby.md) | Fixed | `TestAReportIsDraftedThoughAnEarlierOneIsLoggedAfterIt` |
| 361 | [A plane that had once had a revision was never offered it again](bug-361-a-plane-that-had-a-revision.md) | Fixed | `TestAPlaneThatNoLongerHasARevisionGetsItAgain` |
| 362 | [A packet that was acknowledged first and taken afterwards could be spent twice](bug-362-acknowledged-and-then-taken.md) | Fixed | `TestAnOvertakenPacketIsNotSpentTwiceThoughItsReportIsLost` |
| 363 | [A gateway stayed ready behind two dead halves of a default route](bug-363-gateway-ready-behind-two-dead-halves.md) | Fixed | `TestAGatewayIsNotReadyBehindTwoDeadHalvesOfADefaultRoute` |
| 364 | [Calls that had moved to another gateway node were called silent](bug-364-moved-calls-called-silent.md) | Fixed | `TestACallIsSilentOnlyAtTheNodeThatShouldHearIt` |
| 365 | [The worst drops counted as none](bug-365-worst-drops-count-as-none.md) | Fixed | `TestASilenceCountsAsOneDropHoweverItEnds` |
| 366 | [A repaired site that booted with its old file wedged its stand-ins' links](bug-366-old-process-wedges-its-stand-in.md) | Fixed | `TestAProcessThatARepairLeftBehindIsRefused` |
| 367 | [A refill took the records of the store before it](bug-367-refill-takes-the-earlier-stores-records.md) | Fixed | `TestADatabaseFromBeforeItsTakeOverIsRefilledWithItsOwnRecords` |
| 368 | [A node with a queue took its peers for silent](bug-368-a-queue-passes-for-silence.md) | Fixed | `TestANodeThatFallsBehindWithItsSocketTakesNoPeerForSilent` |
| 369 | [A gateway that had been stalling was slow to know of a cut](bug-369-idle-core-hides-a-cut.md) | Fixed | `TestAGatewayNodeThatHasBeenStallingKnowsAsSoonThatItIsCutOff` |
| 370 | [A sender took credit back on an answer that contradicted an earlier one](bug-370-an-answer-that-goes-back.md) | Fixed | `TestAnAnswerThatGoesBackOnAnEarlierOneGivesNoCreditBack` |
| 371 | [One slow leader stopped its whole home](bug-371-slow-leader-renews-no-lease.md) | Fixed | `TestALeaderThatIsFarFromItsFollowersPassesTheLeadershipOn` |
| 372 | [`replace` failed on a mount point, and left a linked volume](bug-372-replace-on-a-volume.md) | Fixed | `TestADiskThatIsAVolumeIsSetAsideWithinIt` |
| 373 | [One call was counted as several](bug-373-one-call-counted-as-several.md) | Fixed | `TestACallCountsOnceThoughItsPhoneIsInvitedForItsData` |
| 374 | [Calls were invited back to a slow gateway node](bug-374-invited-to-a-slow-gateway.md) | Fixed | `TestCallsAreNotInvitedBackToAGatewayNodeWhileItIsSlow` |
| 375 | [A moved gateway node's old process displaced the new one](bug-375-moved-gateway-returns.md) | Fixed | `TestAReplicaWhoseFileHasAMovedGatewaysOldPlaceForwardsNothing`, `TestAShardThatWasDownInAGatewaysMoveBillsWhatTheOldProcessSentOut` |
| 376 | [`up` and `replace` failed on a node with a volume of its own](bug-376-node-on-a-volume-of-its-own.md) | Fixed | `TestReplaceStartsANodeAgainWhoseDiskItCannotSetAside` |
| 377 | [A stranger drained a phone by attaching again](bug-377-stranger-attaches-again.md) | Partly fixed | `TestAStrangersAttachesSlowNoneOfItsVictimsData` |
| 378 | [A prepaid phone dropped packets on a radio that only reorders](bug-378-prepaid-phone-drops-late-packets.md) | Fixed | `TestAPrepaidPhoneLosesNothingOnARadioThatOnlyReorders` |
| 379 | [With several gateway nodes, most silent calls are not counted](bug-379-silence-unseen-with-several-gateway-nodes.md) | Fixed | `TestASilentCallCountsWhicheverNodeItsDownlinkEntersBy` |
| 380 | [Across a partition, two operators give one revision to two files](bug-380-two-files-of-one-revision-across-a-partition.md) | See its later row | |
| 381 | [A gateway's trials of translated addresses gave wrong bills](bug-381-trials-give-wrong-bills.md) | Fixed | `TestAGatewayBillsWhatArrivesBesideATranslationWithNoState` |
| 382 | [A second `--refill --since-take-over` skipped the store's own records](bug-382-second-refill-skips-its-own.md) | Fixed | `TestASecondRefillSkipsNoneOfTheStoresOwnRecords` |
| 383 | [A call surrendered while its target held an election, and dropped](bug-383-surrender-during-an-election.md) | Fixed | `TestACallSurvivesAnElectionAtItsTargetLateInAShortWindow` |
| 384 | [A renewal that was redone from another directory locked a disk later](bug-384-renewal-redone-from-another-directory.md) | Fixed | `TestARenewalOpensWhatAnotherDirectorysCredentialsSealed` |
| 385 | [A leader that was slow again outlasted the lease](bug-385-leader-slow-again.md) | Fixed | `TestALeaderThatIsFarMostOfTheTimePassesTheLeadershipOn` |
| 386 | [A slow site takes other sites' calls](bug-386-slow-site-takes-other-calls.md) | Fixed | `TestASlowSiteLeavesTheCallsOfAnotherSitesGatewayAlone` |
| 387 | [`up` waits on a process that is about to exit](bug-387-up-waits-on-an-old-process.md) | Fixed | `TestUpStartsANodeWhoseOldProcessExitsMeanwhile` |
| 388 | [A phone that was killed just as it moved spent a packet again](bug-388-killed-just-after-a-handover.md) | Fixed | `TestWhatAPhoneSentJustAsItMovedAndDiedIsNotSpentAgain` |
| 389 | [`revoke` took a slow answer for a shard that had already stopped](bug-389-revoke-takes-silence-for-a-stopped-shard.md) | Fixed | `TestARevocationTakesNoSilenceForAShardThatHasStopped` |
| 390 | [Saved usage was dropped if it came a week late](bug-390-late-usage-dropped.md) | Fixed | `TestUsageThatAPlaneSavedIsBilledOnceAfterAMonthAwayFromACrowdedHome` |
| 391 | [A step of a wall clock undoes a confirmed bar](bug-391-clock-step-undoes-a-bar.md) | Fixed | `TestALateUnbarUndoesNoBarWhateverTheWallClocksDo` |
| 392 | [On a thin link, bars took 15 s and half the phones were stranded](bug-392-signalling-shares-the-voices-loss.md) | Fixed | `TestALinkThatIsTooThinForItsCallsKeepsRoomForMessages` |
| 393 | [Changes of a plan hold bars up](bug-393-bars-behind-a-plan.md) | Fixed | `TestAFullFeedHoldsUpNoOtherCoresUpdates`, `TestWork` |
| 394 | [A step of the wall clock made waiting datagrams young](bug-394-clock-step-makes-datagrams-young.md) | Fixed | `TestNoStepOfTheWallClockMakesADatagramYounger` |
| 395 | [A clock that is ahead for a second erases a coverage plan](bug-395-clock-step-erases-a-plan.md) | Fixed | `TestWrongClocksEraseNoCoveragePlan` |
| 396 | [A gateway was ready, and billed, while nothing got out](bug-396-gateway-ready-while-nothing-gets-out.md) | Fixed | `TestANodeIsReadyOnlyWhilePacketsGetOutAndBack` |
| 397 | [Usage was dated when it got home, and booked to the next plane](bug-397-usage-dated-on-arrival.md) | **Open** | `TestBytesKeepTheirDateThoughTheNextCoreReportsThemFirst`, expected to fail |
| 398 | [A slow plan never carried a fragmented datagram](bug-398-slow-plan-drops-fragments.md) | Fixed | `TestASlowPlanPassesOrDropsWholeDatagramsAtItsRate` |
| 399 | [A console's delayed Unbar lifted a later Bar](bug-399-late-unbar-from-the-console.md) | Fixed | `TestADelayedUnbarLiftsNoLaterBar` |
| 400 | [A second tab dismissed a top-up that the first was sending](bug-400-second-tab-dismisses-a-top-up.md) | Fixed | `TestATopUpThatOneTabIsSendingIsNoStrayInAnother` |
| 401 | [Anybody on the data network could spend a phone's credit](bug-401-data-network-drains-credit.md) | See its later row | |
| 402 | [Phones reached the gateway's machine, and private networks](bug-402-phones-reach-private-networks.md) | Fixed | `TestAPacketIsAdmittedOnlyIfItMayAndWillGetOut` |
| 403 | [A revoked token works again on a node with an emptied disk](bug-403-empty-disk-revives-a-token.md) | Fixed | `TestNodesPassARevocationOnToOneThatWasAwayOrIsEmpty` |
| 404 | [One `amf` token gets keys in the name of any serving network](bug-404-amf-token-names-any-network.md) | Fixed | `TestAnAMFTokenGetsKeysOnlyInTheNamesOfItsOwnNetworks` |
| 405 | [A moved node leaves SIM keys on its old machine](bug-405-moved-node-leaves-its-keys.md) | Fixed | `TestAMovedNodeErasesItsOldMachineOnlyOnceItsSuccessorIsReady` |
| 406 | [A signed-out console showed a top-up's IMSI and amount](bug-400-second-tab-dismisses-a-top-up.md) | Fixed | `TestAnUnansweredTopUpOutlastsSigningOut` |
| 407 | [Changing unused plans stalls every home](bug-407-plans-walk-every-subscriber.md) | Fixed | `TestWork` |
| 408 | [Withdrawals from a large coverage plan stall a plane](bug-408-withdrawals-stall-a-plane.md) | Fixed | `TestWork`, `TestAPlanSaysWhatThePreviousLevelsWould` |
| 409 | [A batch of top-ups searches a long past for each](bug-409-top-ups-searched-in-line.md) | Fixed | `TestWork` |
| 410 | [A phone on a link inside its pool cut its own machine off](bug-410-phone-inside-a-carriers-nat.md) | Fixed | `TestAPhoneLeavesItsMachinesRouteAloneWhateverItsMetric` |
| 411 | [A node whose name is 127.0.1.1 never joins](bug-411-own-name-is-loopback.md) | Fixed | `TestANameThatLeadsToLoopbackIsNamedAsTheCause` |
| 412 | [`credentials renew` fails without `RENAME_EXCHANGE`](bug-412-renew-needs-exchange.md) | Fixed | `TestARenewalThatIsCutShortBetweenItsRenamesLosesNoKey` |
| 413 | [`billing load` stored nothing under row security](bug-413-load-under-row-security.md) | Fixed | `TestLoadNeedsFewRightsAndSaysWhoBlocksIt` |
| 414 | [Times in records varied in width](bug-414-times-vary-in-width.md) | Fixed | `TestTimesAreOfOneWidth` |
| 415 | [A column `latitude_degree` was refused](bug-425-console-and-report.md) | Fixed | `TestFilesAsGISToolsSaveThem` |
| 416 | [A phone that waits out a lease is reported as a copied SIM](bug-416-waiting-phone-taken-for-a-copy.md) | Fixed | `TestAPhoneThatWaitsOutALeaseIsNotTakenForACopiedSIM` |
| 417 | [Ended sessions took a home past its sizing](bug-417-ended-sessions-outgrow-the-sizing.md) | Fixed | `TestArchivedTabsLeaveMemoryAndBillEachByteOnce` |
| 418 | [No call could be made on a plan of voice alone](bug-418-voice-only-plan-makes-no-call.md) | Fixed | `TestAPlanOfVoiceAloneCarriesCallSignallingAndNoOtherData` |
| 419 | [An alert for a gateway node that never ran](bug-419-alert-for-a-gateway-that-never-ran.md) | Fixed | `TestOnlyAGatewayNodeThatHasRunCanBeDown` |
| 420 | [`baton restart` beside another release asks for a token](bug-420-restart-asks-for-a-token.md) | Fixed | `TestRestartNamesAReleaseThatItCannotRunBeside` |
| 421 | [A first packet was lost after a top-up](bug-421-first-packet-after-a-top-up.md) | Fixed | `TestPacketsThatHadNoCreditUseUpNoRate` |
| 422 | [`billing load` ignored a demand for encryption](bug-422-libpq-settings-ignored.md) | Fixed | `TestTheDefaultListOfRevokedCertificatesIsObeyed` |
| 423 | [Nausf's answers to a wrong method or coding; the least kernel; Parquet's encodings](bug-425-console-and-report.md) | Fixed | `TestAWrongMethodOrCodingIsAnsweredWithTheRightOne` |
| 424 | [The lab's page hid an outage, and what each fault did](bug-425-console-and-report.md) | Fixed | `TestEachFaultShowsWhatItDidAlsoOnANarrowScreen` |
| 425 | [Six small faults of the console](bug-425-console-and-report.md) | Fixed | `TestProblemsComeFirstAndOnlyTheyAreRed` |
| 426 | [An old owner sent on for 5 to 8 s](bug-426-old-owner-that-cannot-be-told.md) | See its later row | |
| 430 | [A leader that is told to stop costs its shard an election](bug-430-stopping-leader-costs-an-election.md) | Fixed | `TestRestartsDropNoCallInShortMovesThatNobodyForesaw` |
| 435 | [A replica that had halted could still give a snapshot](bug-435-snapshot-of-a-halted-replica.md) | Fixed | `TestAReplicaThatHasHaltedGivesNoSnapshot` |
| 440 | [Many large requests at once starve a node's control loop](bug-440-decoding-starves-the-log.md) | Fixed | `TestALargeBodyWaitsItsTurnToBeDecodedAndASmallOneDoesNot` |
| 455 | [The test of a narrow path failed on a newer kernel](bug-455-narrow-path-below-the-kernels-floor.md) | Fixed | `TestASenderLearnsOfANarrowPathAndDoesItsOwnFragmenting` |
| 465 | [A phone's new stamp never reached a gateway](bug-465-new-stamp-never-reaches-a-gateway.md) | Fixed | `TestACallSurvivesTheLossOfItsSourcesLastState` |
| 475 | [Pauses in three cores at once can drop a call (partly fixed)](bug-475-pauses-in-three-cores.md) | **Open** | `TestAPlanesReplicaKeepsItsAnchorReplicaWhenTheLegsChangePlaces` |
| 476 | [A call left a sound core when its own radio stalled](lucky-seeds.md) | Fixed | `TestCallStaysThroughAStallOfItsOwnRadio` |
| 477 | [A sound route gave way to a guess through a dead relay](lucky-seeds.md) | Fixed | `TestNoFrameIsLostWithASiteWhileTheSendingGatewayLives` |
| 480 | [A long session's downlink was underbilled once its branches ran out](bug-480-branches-run-out.md) | See its later row | |
| 481 | [A restarted edge answered a rescued UE from its old copy](bug-481-restarted-edge-uses-a-rescued-copy.md) | Fixed | `TestAnEdgeThatRestartsUsesNoCopyOfAUEThatWasRescuedMeanwhile` |
| 482 | [A late commit of an idle move took a UE from its call](bug-482-late-commit-of-an-idle-move.md) | Fixed | `TestALateCommitOfAnIdleMoveTakesNoUEFromItsCall` |
| 483 | [An edge that was cut off answered a rescued UE from its old copy](bug-481-restarted-edge-uses-a-rescued-copy.md) | Fixed | `TestAnEdgeThatWasCutOffUsesNoCopyOfAUEThatWasRescuedMeanwhile` |
| 495 | [A link that data overfilled carried a third less than it could](bug-495-data-leaves-a-link-idle.md) | **Open** on real processes | `TestDataThatOverfillsALinkWithALongQueueStillFillsIt` |
| 500 | [A refill of the old place took its successor's records](bug-500-refill-of-a-place-that-was-left.md) | Fixed | `TestAStoreThatWasLeftIsNotRefilledWithItsSuccessorsRecordsUnasked` |
| 501 | [The manual's way back from a finalised upgrade did not work](bug-501-no-way-back-after-finalise.md) | Fixed | `TestARestoreFinalisesNoUpgradeAndUndoesNone` |
| 502 | [A billing job of the earlier release stopped at `finalise`](bug-502-old-billing-job-stops.md) | Fixed | `TestTheLastReleaseGoesForwardBackForwardAndIsFinalisedUnderCalls` |
| 503 | [`status` blamed an edge for its silent core](bug-503-edge-blamed-for-its-core.md) | Fixed | `TestAnEdgeIsCalledDownOnlyByACoreThatAnswers` |
| 504 | [Downlink was billed for a gNB that had died](bug-504-downlink-for-a-dead-gnb.md) | Fixed | `TestGNBsThatFail` |
| 505 | [A peer's fast clock was taken for a queue](bug-505-fast-clock-taken-for-a-queue.md) | Fixed | `TestADelayThatTheRoundTripLacksIsNoQueue` |
| 506 | [The lab said that a UE had accepted a superseded epoch](bug-506-stale-stamp-in-the-lab.md) | Fixed | None |
| 507 | [A restart left UEs connected at their gNB, and deaf to pages](bug-507-connections-that-a-restart-lost.md) | **Open** for a kill | `TestACallOutlivesARestartOfEitherEdgeInMidHandover` |
| 508 | [A UE was sent NAS that it could not open](bug-506-stale-stamp-in-the-lab.md) | Fixed | `TestWholeEdgeSeeds` |
| 509 | [An idle phone was not told of a bar that came while its core had no lease](bug-509-bar-that-came-before-the-lease.md) | Fixed | `TestAnIdlePhoneIsToldOfABarThatCameWhileItsCoreHadNoLease` |
| 510 | [Lossy crosslinks dropped standard UEs' calls](bug-506-stale-stamp-in-the-lab.md) | Fixed | `TestStandardCallsMoveBesideALossyCrosslink` |
| 511 | [Renewing a running edge's credentials took it out of service](bug-511-renewal-cuts-off-a-running-edge.md) | Fixed | `TestNoEdgeThatMayBeRunningIsShutOut` |
| 512 | [A revoked edge went on carrying its UEs](bug-512-revoked-edge-carries-on.md) | Fixed | `TestARevokedEdgeCarriesNothingMoreAndItsUEsAreServedElsewhere` |
| 513 | [The lab took voice that had lost its mark for doubled data](bug-513-lab-takes-unmarked-voice-for-copies.md) | Fixed | `TestAFrameThatHasLostItsMarkIsDeliveredOnceAndNotHeard` |
| 514 | [Standard UEs' calls dropped when their whole plane died](bug-514-standard-calls-die-with-their-plane.md) | Fixed | `TestAStandardCallOutlivesItsPlane` |
| 515 | [The standard storm misses its bound on the gap in some runs (open)](edge-second-thread.md) | **Open** | `TestKnownTheStandardStormMeetsItsBounds` |
| 530 | [A feeder cut dropped calls that were moving between edges](standard-storm.md#530-calls-dropped-under-a-cut-feeder) | Fixed | `TestACallIsHandedToTheGroundWhileTheFeederIsCut` |
| 531 | [The two ends of a call between UEs moved in the worst order](standard-storm.md#531-the-two-ends-of-a-call) | Fixed | `TestTheEndsOfACallMoveTogetherOrWellApart` |
| 532 | [Checkpoints kept a footprint's handovers waiting](standard-storm.md#532-a-storm-that-did-not-finish) | Fixed | `TestAHandoverDoesNotWaitBehindCheckpoints` |
| 533 | [A busy edge was not asked for its UE](standard-storm.md#533-sessions-lost-in-a-healthy-storm) | Fixed | `TestAnEdgeThatIsBusyIsStillSpokenTo` |
| 534 | [An idle arrival died with the only replica that knew of it](bug-534-arrival-that-one-replica-knew.md) | Fixed | `TestAnIdleArrivalOutlivesTheOnlyReplicaThatKnewOfIt` |
| 540 | [A restart took a call off its voice flow](bug-507-connections-that-a-restart-lost.md) | Fixed | `TestRestarts` |
| 550 | [A restarted edge underbilled a balance that had come with an arrival](bug-550-whole-edges-in-the-simulation.md) | Fixed | `TestAnEdgeThatRestartsBillsExactlyUnderABalanceThatCameWithAnArrival` |
| 551 | [A UE with little credit lost its session when its source was cut off](bug-550-whole-edges-in-the-simulation.md) | Fixed | `TestAUEWithLittleCreditKeepsItsSessionWheneverItsSourceIsCutOff` |
| 552 | [A paused target answered a UE that it had given back](bug-550-whole-edges-in-the-simulation.md) | Fixed | `TestATargetThatWasPausedDoesNotAnswerAUEThatItHasGivenBack` |
| 553 | [A Registration Reject was sent plain behind Security Mode Command](bug-550-whole-edges-in-the-simulation.md) | Fixed | `TestWholeEdgeSeeds` |
| 554 | [A restarted edge used NGAP IDs again, and a fetch gave up too soon](bug-550-whole-edges-in-the-simulation.md) | Fixed | None |
| 555 | [An edge that was killed left its last turn unbilled](bug-555-killed-in-mid-turn.md) | Fixed | `TestAnOutboxSendsWhatWasCountedOnceThoughItsProcessIsKilled` |
| 556 | [A cut-off edge told a stranger to give up its session](bug-550-whole-edges-in-the-simulation.md) | Fixed | `TestAnEdgeThatIsCutOffTellsNoStrangerToGiveUpItsSession` |
| 557 | [A source that had thawed let a prepaid sender overspend](bug-550-whole-edges-in-the-simulation.md) | Fixed | `TestASourceThatHasThawedCallsNoPacketLostThatItsTargetMayTake` |
| 558 | [A UE could never leave the edge that had rescued it](bug-550-whole-edges-in-the-simulation.md) | Fixed | `TestARescuerThatWakesTheFirstOfTwoSecretsCanHandItsUEOn` |
| 570 | [A phone that took a new pool for the data network could send no more data](bug-570-stalled-by-a-new-pool.md) | Fixed | `TestAPhoneThatTookANewPoolForTheDataNetworkCanStillSendData` |
| 580 | [A large federation file is not passed on, and nobody is told](bug-580-large-file-is-not-passed-on.md) | Fixed | `TestAMachineNeedsNothingAfterItsBundle` |
| 581 | [A cut-off core's beacon outgrows a datagram](bug-581-beacon-outgrows-a-datagram.md) | Fixed | `TestABeaconFitsADatagramHoweverManyShardsAreLost` |
| 590 | [Nobody had an address in its session's last moments](bug-590-address-released-early.md) | Fixed | `TestASessionHadItsAddressWhileTheEntryThatEndsItWasFilling` |
| 591 | [An overloaded gateway that is cut off and then dies leaves too much unbilled](bug-591-overloaded-gateway-cut-off.md) | See its later row | |
| 600 | [The lab judged standard UEs as native phones](bug-600-standard-ues-judged-as-native.md) | Fixed | `TestTheHistoryNamesTheGroupsOfStandardUEs` |
| 610 | [The wrong subscriber was named for an address](bug-610-holder-of-an-unknown-time.md) | Fixed | `TestASessionWhoseStartHasExpiredDidNotHaveAnothersAddress` |
| 611 | [A rollback lost the signed federation file](bug-611-signed-file-lost-in-a-rollback.md) | Fixed | `TestThePreviousReleaseCanPassOnARevisionThatWasKeptBeforeFinalising` |
| 612 | [A gateway node came back ready, without a new pool](bug-612-gateway-returns-with-an-old-file.md) | Fixed | `TestAGatewayThatMissedANewPoolIsGivenNoneOfItsPackets` |
| 613 | [A UE that registered twice lost its second session](bug-613-two-registrations.md) | Fixed | `TestAUEThatRegistersTwiceKeepsTheSecondSession` |
| 620 | [A quick renewal undid part of an edge's revocation](bug-620-renewal-undoes-a-revocation.md) | Fixed | `TestARenewalLeavesARevokedEdgeNoSession` |
| 621 | [Two restarted replicas of three could not publish a revision](bug-621-two-restarted-replicas-publish-nothing.md) | Fixed | `TestNoClaimSupersedesAFileThatALogHas` |
| 622 | [A restore renewed an allowance twice](bug-622-restore-renews-twice.md) | Fixed | `TestARestoreRenewsNobodyWhoHasTheComingMonth` |
| 623 | [An import counted allowances and bundles twice](bug-623-import-counts-expiring-bytes-twice.md) | Fixed | `TestNoImportCountsBytesThatExpireTwice` |
| 624 | [Thresholds went by next month's allowance](bug-624-thresholds-of-the-wrong-size.md) | Fixed | `TestThresholdsGoByTheAllowanceThatWasGiven` |
| 625 | [`apply` and `init` took a pool that cannot be routed](bug-625-pool-that-cannot-be-routed.md) | Fixed | `TestABadLayoutLeavesNothingBehind` |
| 626 | [A prepaid subscriber ran out, and no webhook said so](bug-626-no-notice-at-the-end-of-a-prepaid-allowance.md) | Fixed | `TestAPrepaidAllowanceIsUsedUpWhenNoFullPacketFits` |
| 650 | [A storm filled an edge's loop, and every call dropped](bug-650-a-full-edge.md) | Fixed while the edge has the processor time; see 515 | `TestStorms`, `TestSignallingNeitherStarvesPacketsNorIsStarved` |
| 651 | [An edge sent billed packets into a tunnel that it had released](bug-651-answer-for-a-released-tunnel.md) | Fixed | `TestStorms` |
| 660 | [A restarted source missed its target's rejection](bug-613-two-registrations.md) | Fixed | `TestAUEWithLittleCreditKeepsItsSessionThoughItsSourceMissesTheRejection` |
| 661 | [A UE was refused a session long after a top-up](bug-613-two-registrations.md) | Fixed | `TestAUEThatIsRefusedASessionLearnsOfATopUpThatItsEdgeMissed` |
| 662 | [Downlink was billed and sent to a released tunnel](bug-613-two-registrations.md) | Fixed | `TestSessions` |
| 663 | [Two edges billed one sender's packets](bug-613-two-registrations.md) | Fixed | `TestASourceThatHasThawedCountsNoPhonesPacketThatItsTargetMayTake` |
| 664 | [An upgrade left an edge stopped](edge-restart.md) | Fixed | `TestAnEdgeIsUpgradedUnderCalls` |
| 665 | [A paused target and a third edge billed one sender's packet twice](bug-665-second-sweep-of-whole-edges.md) | Fixed | `TestASenderPaysOnceThoughAPausedTargetCommitsAfterAThirdEdge` |
| 666 | [A UE got its dead target's packets again at a third edge](bug-665-second-sweep-of-whole-edges.md) | Fixed | `TestAUEWhoseTargetDiedGetsNoPacketAgainAtAThirdEdge` |
| 667 | [A source that took an epoch after its snapshot lost the session](bug-665-second-sweep-of-whole-edges.md) | Fixed | `TestAHandoverIsOffIfItsSourceTakesAnEpochAfterItsSnapshot` |
| 668 | [An edge sent away a UE that it had just fetched](bug-665-second-sweep-of-whole-edges.md) | Fixed | None |
| 669 | [A UE that went back in the middle of its rescue lost its session](bug-665-second-sweep-of-whole-edges.md) | Fixed | `TestAUEThatGoesBackInTheMiddleOfItsRescueKeepsItsSession` |
| 670 | [UEs were sent away because their edge was behind](bug-670-holder-that-is-behind.md) | Fixed | `TestAUEIsNotSentAwayBecauseItsEdgeIsSecondsBehind` |
| 671 | [A full edge pages late, so `bad-day` strands standard UEs (open)](bug-790-bars-behind-a-backlog.md) | **Open**; the collapse is 792 | `TestKnownStandardUEsGetThroughABadDay` |
| 710 | [A plane that its beacons overloaded carried no emergency call](bug-710-beacons-starve-emergency-calls.md) | No longer shows: 260 seeds, 100 of them with 0.8.0 | `TestAnEmergencyCallGetsThroughAPlaneThatItsBeaconsOverload`, `TestAnEmergencyCallLosesNoFramesAsAPlanesOtherCallsDrop` |
| 711 | [A bar during a standard UE's emergency call never deregistered it](bug-711-bar-during-a-standard-emergency.md) | Fixed | `TestABarredUEIsDeregisteredThoughItSaysNothingAfterItsEmergencyCall` |
| 720 | [The lab sent its bills to a gateway's host](bug-720-bills-sent-to-a-gateways-host.md) | Fixed | `TestHostsWithPhonesPassBillsWhileTheirGatewaysAreElsewhere` |
| 721 | [A busy host and a stalling one took both legs of a call](bug-721-a-busy-hosts-gate-keeps-shutting.md) | Partly fixed | `TestCallsOutliveAHostThatKeepsStallingBesideABusyOne` |
| 740 | [A backup lost or doubled a moving subscriber's texts](bug-740-backup-misses-a-moving-mailbox.md) | Fixed | `TestABackupHasAMailboxWheneverThatChangesHomes` |
| 741 | [A text's report was lost if a taker had created its sender](bug-741-report-for-a-sender-that-the-taker-created.md) | Fixed | `TestAReportReachesASenderThatTheTakerHasCreated` |
| 742 | [A restore sent a native phone its old letters again](bug-742-restore-repeats-letters.md) | Fixed | `TestARestoreRepeatsNoLetterToAPhoneThatHasHadALaterOne` |
| 744 | [Emergency calls were listed twice after a home was emptied](bug-744-emergencies-listed-twice.md) | Fixed | `TestAnEmergencyThatAnHeirHasTooIsListedOnce` |
| 760 | [A history denied its own earliest lines](bug-760-history-denies-its-own-lines.md) | Fixed | `TestAHistoryDoesNotDenyItsEarliestLines` |
| 770 | [An earlier renewal day gave a second allowance at once](bug-770-earlier-day-renews-at-once.md) | Fixed | `TestNoChangeOfDayOrZoneEndsAMonthEarly` |
| 771 | [A kept count was refused after its anchor had parted](bug-771-kept-count-after-its-anchor-has-parted.md) | Fixed | `TestAKeptCountIsBilledThoughItsAnchorHasPartedSince` |
| 772 | [After a rehoming, a text overtook its sender's first](bug-772-text-overtakes-after-rehoming.md) | Fixed | `TestAHomeThatHasASendersEarlierSessionWaitsForItsParts` |
| 773 | [A deleted sender's texts went out under the next with its IMSI](bug-773-deleted-senders-texts.md) | Fixed | `TestNoTextOfADeletedSenderGoesOutUnderTheNextWithItsIMSI` |
| 774 | [Texts kept a retired home from ever draining](bug-774-texts-keep-a-retired-home-draining.md) | Fixed | `TestOnlyAPlanesDrainWaitsForItsOutbox` |
| 775 | [A backup restored the earlier of two copies](bug-775-backup-restores-the-earlier-copy.md) | Fixed | `TestABackupRestoresTheLaterCopyThoughBothAreOfFirstPasses` |
| 776 | [A replica took a superseded revision, and refused the later one for ever](bug-776-superseded-revision-is-taken.md) | See its later row | |
| 777 | [Who had an address was wrong after a rehoming](bug-777-who-had-after-rehoming.md) | Fixed | `TestASessionThatHasChangedHomesIsFoundForAllItsTimeAndNoMore` |
| 778 | [A history lacked some usage after a rehoming](bug-778-history-lacks-a-homes-usage.md) | Fixed | `TestEachHomesUsageIsInAHistoryOnce` |
| 779 | [An SMPP receipt overtook the answer that gave its id](bug-779-receipt-overtakes-its-id.md) | Fixed | `TestNoReceiptOvertakesTheAnswerThatGivesItsID` |
| 780 | [A deletion at its new home voided a rehomed sender's texts](bug-780-deletion-voids-a-rehomed-senders-texts.md) | Fixed | `TestADeletionAtItsNewHomeVoidsNoTextOfARehomedSender` |
| 781 | [A handover from a gNB without N3 billed what that had lost](bug-781-handover-from-a-gnb-without-n3.md) | Fixed | `TestGNBsThatFail` |
| 790 | [A bar waited 6 s behind UEs that were waking](bug-790-bars-behind-a-backlog.md) | Fixed | `TestOpenings` |
| 791 | [A UE was rescued from an edge that was only behind](bug-790-bars-behind-a-backlog.md) | Fixed | `TestOpenings` |
| 792 | [Work multiplied under an edge's backlog](bug-790-bars-behind-a-backlog.md) | **Open** | `TestOpenings`, `TestBudget`, `TestALoopThatIsFarBehindReachesFreshPackets`, `TestKnownAStarvedEdgeKeepsItsCallsAndPromises` |
| 800 | [A dead gNB's downlink was billed](dead-gnb.md) | **Open** | `TestNobodyPaysForWhatADeadGNBWasSent` |
| 801 | [A free packet that waited in its phone was billed under the next plan](bug-801-free-packet-billed-under-the-next-plan.md) | Fixed | `TestAFreePacketThatWaitsInItsPhoneIsNotBilledUnderTheNextPlan` |
| 802 | [A phone followed an edit by hand that the nodes ignored](bug-802-phone-follows-an-edit.md) | Fixed | `TestAPhoneFollowsNoEditByHand` |
| 810 | [A busy shard lost its forwarding leases in an election](bug-810-log-lags-behind-a-busy-loop.md) | Fixed | `TestReplicasThatAreBehindWithTheirPacketsStillPassAFootprintsLog` |
| 820 | [A reshape starved the calls on a machine that many nodes share](bug-820-reshape-starves-its-machine.md) | **Open** | `TestARevisionIsParsedOnceHoweverItComes`, `TestNewNodesStartInTurnBesideRunningOnes` |
| 821 | [Under load, a retired ground core could not be removed](bug-821-retired-core-never-empty.md) | Fixed | `TestAShardThatOnlyAnswersReckoningsIsEmpty` |
| 822 | [Retiring a core dropped the calls that were moving to it](bug-822-retiring-a-core-drops-arrivals.md) | Fixed | `TestADrainingCoreTakesACallThatHasNoOtherCover`, `TestARetiringCoreThatIsEmptyTakesAPhoneThatHasNoOtherCover` |
| 823 | [A gateway that dies behind a lossy link leaves too much unbilled](bug-823-uplink-unbilled-after-anchors-move.md) | See its later row | |
| 835 | [Under load, removing a ground core may never end](bug-835-removal-never-ends-under-load.md) | Fixed | `TestARemovalWaitsForNoEntryToTheFirstShard` |
| 850 | [`baton status` gave no reason for a stopped shard](bug-850-a-stopped-shard-gives-no-reason.md) | Fixed | `TestAFederationWithNoSitesIsRepairedByMachine` |
| 851 | [A partner's export dropped everybody else's records](bug-851-partner-consumer-drops-records.md) | Fixed | `TestAPartnersDatabasePassesOverEverybodyElsesRecords` |
| 852 | [A period that ends later today was refused](bug-852-a-period-that-ends-yesterday.md) | Fixed | `TestAPeriodMayEndLaterToday` |
| 853 | [An allowance seemed to be counted twice](bug-853-an-allowance-shown-twice.md) | Fixed | `TestABalanceSaysHowMuchOfItExpires` |
| 860 | [Many imports at once slow each other tenfold (open)](bug-860-many-importers.md) | **Open** | None |
| 861 | [A debt was taken twice](bug-861-a-debt-is-taken-twice.md) | Fixed | `TestCreditAgreesWithItsModelHoweverLateCountsCome` |
| 862 | [A hold outlasted its credit, and swallowed a top-up](bug-862-a-hold-swallows-a-top-up.md) | Fixed | `TestCreditThatExpiresWhileItIsHeldLeavesTheHold` |
| 863 | [Bytes that were carried slowly were charged to a later top-up](bug-863-slowed-bytes-take-a-top-up.md) | Fixed | `TestCreditAgreesWithItsModelHoweverLateCountsCome` |
| 864 | [A late count missed its allowance, or was paid for again](bug-864-late-counts-and-the-wrong-part.md) | Fixed | `TestCreditAgreesWithItsModelHoweverLateCountsCome` |
| 865 | [Replacing a balance could succeed and change nothing](bug-865-a-replaced-balance-is-kept.md) | Fixed | `TestAGivenBalanceHasOneMeaning` |
| 866 | [A second change of a plan's day renewed everybody at once](bug-866-a-second-change-of-day.md) | Fixed | `TestNoChangeOfDayOrZoneEndsAMonthEarly` |
| 867 | [A roamer undid a change of its plan by switching off and on](bug-867-a-roamer-undid-its-change-of-plan.md) | Fixed | `TestARoamerKeepsThePlanThatItWasGiven` |
| 868 | [`--refill` succeeded without a removed ledger's records](bug-868-refill-and-a-removed-ledger.md) | Fixed | `TestAHomeIsRetiredAndThenRemoved` |
| 869 | [A change of plan or balance made no notice of a low balance](bug-869-no-notice-of-a-low-balance.md) | Fixed | `TestCreditAgreesWithItsModelHoweverLateCountsCome` |
| 870 | [A repeated segment spliced long texts together](bug-870-repeated-segment.md) | Fixed | `TestSegmentsArriveAsTheyWereSent`, `TestARepeatedSegmentSplicesNoTexts` |
| 871 | [A rejected text was reported as delivered](bug-871-rejected-text-reported-delivered.md) | Fixed | `TestATextThatIsRefusedForGoodIsReportedAndHoldsUpNoOther` |
| 872 | [An SMS in a national alphabet was garbled](bug-872-national-alphabets.md) | Fixed | `TestNationalAlphabetsAreRead` |
| 873 | [A new SMS was taken for a repeat](bug-873-new-sms-taken-for-a-repeat.md) | Fixed | `TestANewSMSLikeAnEarlierOneIsDelivered` |
| 874 | [A text that had expired was delivered](bug-874-expired-text-delivered.md) | Fixed | `TestSMS` |
| 875 | [A restore delivered texts that had expired](bug-875-restore-delivers-expired-texts.md) | Fixed | `TestARestoreAgesATextAndNamesItToItsSendersHome` |
| 876 | [A restore doubled the texts that were in transit](bug-876-restore-doubles-texts.md) | Fixed | `TestATextThatABackupHasReadInTwoStagesIsRestoredOnce` |
| 877 | [An SMS came again though no acknowledgement was lost](bug-877-acknowledged-sms-come-again.md) | Fixed | `TestSMS` |
| 878 | [Running `apply` again undid a repair](bug-878-stale-copy-undoes-a-repair.md) | Fixed | `TestAStaleCopyUndoesNoLaterChange` |
| 879 | [One flipped bit made a lease of 10 s one of 90 s](bug-879-damaged-copy-of-the-file.md) | Fixed | `TestANodeGoesByNoDamagedCopyOfTheFile` |
| 880 | [A second `finalise` raised the level unchecked](bug-880-second-finalise-unchecked.md) | Fixed | `TestNoCommandFinishesAKilledFinaliseUnchecked` |
| 881 | [A restore before `finalise` raised the level](bug-881-restore-changes-the-level.md) | Fixed | `TestARestoreFinalisesNoUpgradeAndUndoesNone` |
| 882 | [A node refused every change, and `status` said that all was well](bug-882-full-disk-all-is-well.md) | Fixed | `TestStatusNamesANodeWhileItsAuditLogIsFull` |
| 883 | [A keyed repeat got 503 once its home was removed](bug-883-a-repeat-after-a-removal.md) | Fixed | `TestAnHeirKnowsWhatItsForerunnerDid` |
| 884 | [A forgotten consumer began again at a new home](bug-884-a-forgotten-consumer-returns.md) | Fixed | `TestANewHomeRefusesTheConsumersThatWereForgotten` |
| 885 | [A restart lost usage from histories](bug-885-restart-loses-usage-from-histories.md) | Fixed | `TestUsageAcrossARestartIsWholeOrNotClaimed` |
| 886 | [A cut-off node gave a stale history as whole](bug-886-stale-history-given-as-whole.md) | Fixed | `TestTheTimeSinceAReplicaLapsedIsAGap` |
| 887 | [A dropped call that never resumed was not listed](bug-887-dropped-calls-with-no-witness.md) | Fixed | `TestAHistoryHasEachDropWithItsTimePlaceAndCause`, `TestAPhoneIsTheWitnessOfAnotherThatFallsSilent` |
| 888 | [Histories lacked refusals, slowings and outages](bug-888-histories-lack-refusals-and-outages.md) | Fixed | `TestAHistoryHasTheRefusalOfAPDUSession`, `TestAHistoryHasTheAttemptsOfASIMWithOtherKeys`, `TestASlowingByAChangeOfPlanIsInTheHistory`, `TestAnOutageIsShownForAsLongAsTheSubscriberStayed` |
| 889 | [The console misled a support desk in six ways](bug-889-console-misleads-a-support-desk.md) | Fixed | `TestADeletedSubscribersHistoryIsFoundByIMSI`, `TestASubscriberOnADeadPlaneIsNotShownAsServed`, `TestCreditIsWrittenExactly`, `TestTheHistoryFollowsAChangeAndSaysItsAge`, `TestAWholeNumberIsFoundThoughItBeginsManyOthers`, `TestEachDropIsToldOnceWithItsCause` |
| 890 | [`partner_failing` kept its first reason](bug-890-partner-warning-keeps-its-first-reason.md) | Fixed | `TestTheWarningHasAPartnersLatestFailure` |
| 891 | [An Xn path switch gave a UE another subscriber's session](bug-891-a-path-switch-took-a-strangers-session.md) | Partly fixed | `TestNoIDGivesAUEAnothersSession` |
| 892 | [Downlink that a cut of N3 lost was billed](bug-892-a-one-way-cut-of-n3-was-billed.md) | See its later row | |
| 893 | [Credit that was written off for a dead gNB could not be used](bug-893-written-off-credit.md) | Fixed | `TestCreditThatRanOutInPacketsForADeadGNBComesBack` |
| 894 | [Downlink that an edge discarded was held against the UE](bug-894-discarded-downlink-was-held-against-the-ue.md) | Fixed | `TestDownlinkThatAnEdgeDiscardsIsNotHeldAgainstItsUE` |
| 895 | [A network with a three-digit MNC refused every standard gNB](bug-895-an-mnc-of-three-digits.md) | Fixed | `TestTsharkReadsAnMNCOfThreeDigitsInEveryMessage` |
| 896 | [An interrupted registration ended in Authentication Reject](bug-896-a-good-sim-was-rejected.md) | Fixed | `TestOnlyAWrongKeyGetsAuthenticationReject` |
| 897 | [An edge vouched for connections that it had lost](bug-897-an-edge-vouched-for-lost-connections.md) | Fixed | `TestAnEdgeAndItsUEsComeToAgree` |
| 898 | [A UE that deregistered during a cut kept its session](bug-898-a-goodbye-was-given-up.md) | Fixed | `TestAnEdgeAndItsCoreComeToAgree` |
| 899 | [A change of plan that crossed a handover never reached the UE](bug-899-a-new-rate-was-asked-for-once.md) | Fixed | `TestAnEdgeAndItsUEsComeToAgree` |
| 900 | [`--slow-prepaid` ended a downloading UE's session](bug-900-a-slowed-ue-loses-its-session.md) | Fixed | `TestTheHomeIsToldAtOnceWhenTheGraceBegins` |
| 901 | [A failing idle move stopped paging](bug-901-a-failing-idle-move-stopped-paging.md) | Fixed | `TestAnEdgeAndItsUEsComeToAgree` |
| 902 | [A restart stranded a UE between an edge's own gNBs](bug-902-a-restart-stranded-a-ue-between-gnbs.md) | Fixed | `TestAnEdgeAndItsUEsComeToAgree` |
| 903 | [A restart cut off a stream that the UE had asked for](bug-903-a-restart-cut-off-a-stream.md) | Fixed | `TestAnEdgeAndItsCoreComeToAgree` |
| 904 | [A new N3 address left connected UEs without uplink](bug-904-a-new-n3-address-cut-the-uplink.md) | Fixed | `TestAnEdgeAndItsUEsComeToAgree` |
| 905 | [A handover straight back lost downlink](bug-905-a-handover-straight-back-lost-downlink.md) | Fixed | `TestAnEdgeAndItsCoreComeToAgree` |
| 906 | [A shared gNB was refused](bug-906-a-shared-gnb-was-refused.md) | Fixed | `TestPeersThatDifferFromTheUsual` |
| 907 | [The network's own DNN was refused in full](bug-907-a-full-dnn-was-refused.md) | Fixed | `TestPeersThatDifferFromTheUsual` |
| 908 | [An emergency record named a cell that the caller had left](bug-908-an-emergency-record-named-a-former-cell.md) | Partly fixed | `TestAnEmergencyRecordNamesTheCellThatTheGNBLastReported` |
| 909 | [An emergency caller waited out a dead satellite's lease](bug-909-an-emergency-caller-waited-out-a-lease.md) | Fixed | `TestAnEmergencyCallerWaitsForNoSilentCore` |
| 910 | [An attached phone could not call the centre while its anchor was away](bug-910-an-emergency-call-needed-its-anchor.md) | Fixed | `TestAnEmergencyCallGoesRoundAnAnchorThatHasGone` |
| 911 | [Stand-ins were lent twice, or sought at a dead home](bug-911-stand-ins-lent-twice-or-by-the-dead.md) | Fixed | `TestCallersWhoDialAtOnceTakeNobodysStandIn` |
| 912 | [A new roamer needed every home](bug-912-a-new-roamer-needed-every-home.md) | Fixed | `TestANewRoamerNeedsOnlyItsOwnHome` |
| 913 | [A UE's RP-ERROR was ignored](bug-913-rp-error-ignored.md) | Fixed | `TestSMS` |
| 914 | [A silent home sent UEs away for 15 to 30 minutes](bug-914-a-silent-home-sent-ues-away-for-long.md) | Fixed | `TestPeersThatDifferFromTheUsual` |
| 915 | [An unknown NGAP extension loses its message](bug-915-an-unknown-extension-loses-a-message.md) | **Open** | `TestAnUnknownExtensionThatMayBeIgnoredIsPassedOver` |
| 916 | [Smaller departures in SMS and SMPP](bug-916-sms-and-smpp-departures.md) | See its later row | |
| 916 | [Smaller departures from NGAP and NAS](bug-916-smaller-departures-in-ngap-and-nas.md) | See its later row | |
| 917 | [An application could have a subscriber's number](bug-917-application-with-a-subscribers-number.md) | Fixed | `TestAnApplicationAndASubscriberDoNotGetOneNumber` |
| 918 | [A pattern let an application send as a subscriber](bug-918-pattern-sends-as-a-subscriber.md) | Fixed | `TestAPatternDoesNotCoverASubscribersNumber` |
| 919 | [The next holder of a name got what was the last one's](bug-919-names-given-out-again.md) | Fixed | `TestNoReportGoesToTheNextHolderOfAnIMSI` |
| 920 | [`baton pull` missed a revocation](bug-920-pull-misses-a-revocation.md) | Fixed | `TestARevocationWithNoRevisionReachesEveryDirectory` |
| 921 | [`finalise --stopped` never named the unbound tokens](bug-921-finalise-hides-unbound-tokens.md) | Fixed | `TestFinaliseNamesUnboundTokensThoughANodeIsStopped` |
| 922 | [An emergency session carried ordinary downlink](bug-922-an-emergency-session-carried-other-downlink.md) | Fixed | `TestAnEmergencySessionCarriesNoOtherDownlink` |
| 923 | [A replayed Authentication Response disconnected its UE](bug-923-a-replayed-answer-disconnected-a-ue.md) | Fixed | `TestAReplayedAnswerToAChallengeChangesNothing` |
| 924 | [One phone's download ended other phones' calls](bug-924-a-download-ends-calls.md) | Fixed | `TestDataAtOneReplicaIsRoomForTheCallsOfAll` |
| 925 | [A drifting delay and a little loss ended half the calls](bug-925-drift-and-loss-end-calls.md) | Fixed | `TestADelayThatDriftsEndsNoCall` |
| 926 | [A refusal long ago dropped a later call](bug-926-an-old-refusal.md) | Fixed | `TestARefusalLapses` |
| 927 | [Subscribers with no voice took the places of calls](bug-927-data-takes-the-places-of-calls.md) | Fixed | `TestOnlyWhatThePlanCarriesAsVoiceNeedsAPlace` |
| 928 | [G.711 calls took 128% of a stated feeder](bug-928-large-calls-overfill-a-stated-feeder.md) | Partly fixed | `TestLargeCallsThatComeTogetherKeepToAStatedRate`, `TestCallsThatGrowLongAfterTheirAdmissionKeepToAStatedRate` |
| 929 | [Phones that had spoken at another core passed the budget](bug-929-calls-from-another-core-pass-the-budget.md) | Fixed | `TestOnlyACallThatPausedAtThisShardIsSureOfItsPlace` |
| 930 | [`--slow-prepaid` stopped the calls of a plan with only voice](bug-930-a-slowed-voice-plan-stops-calls.md) | Fixed | `TestAnOverdrawnSubscriberWithOnlyVoiceKeepsItsCalls` |
| 931 | [An expired text locked SMPP clients out](bug-931-expired-text-locks-smpp-out.md) | Fixed | `TestAnInboxIsTakenThroughALetterThatHasLeftIt` |
| 932 | [One refused text stopped an inbox](bug-932-one-refused-text-stops-an-inbox.md) | Fixed | `TestATextThatIsRefusedForGoodIsReportedAndHoldsUpNoOther` |
| 933 | [One refused notice, or a rate limit, stopped all of a home's webhooks](bug-933-one-notice-stops-all-webhooks.md) | Fixed | `TestNoticesThatAreNotTakenHoldUpNoOthersAndAreNotLost` |
| 934 | [A restore with `layout` deleted never finished](bug-934-restore-without-layout.md) | Fixed | `TestAFileWithNoLayoutIsRefoundedOnTheShardsThatStay` |
| 935 | [Two ground cores on three machines could not be repaired](bug-935-no-sites-no-repair.md) | Fixed | `TestAFederationWithNoSitesIsRepairedByMachine` |
| 936 | [After a move, the giver had no address left](bug-936-giver-has-no-address-left.md) | Fixed | `TestAGiverKeepsItsShareOfTheFreeAddresses` |
| 937 | [A moved subscriber's fixed address could be given to nobody](bug-937-fixed-address-lost-after-a-move.md) | Fixed | `TestAnAddressThatItsAllocatorCannotUseCanBeFixedWhereItWas` |
| 938 | [After clocks were set right, every bundle was refused as expired](bug-938-no-bundle-after-wrong-clocks.md) | Fixed | `TestABundleIsSoldWhileTheLoggedTimeStandsAhead` |
| 939 | [The audit failed a right bill](bug-939-audit-fails-a-greeting.md) | Fixed | `TestOnlyAGreetingPastTheLimitOnStrangersIsFree` |
| 940, 944, 945 | [Checks that are missing](bug-940-checks-that-are-missing.md) | **Open**, but for 940 | None |
| 941 to 943 | [Rules of the audit could not fail](bug-941-audit-rules-that-could-not-fail.md) | Fixed | `TestEveryRuleCanFail` |
| 946 | [Prepaid UEs ended with 3 to 7 kB that they could not use](bug-946-the-last-kilobytes.md) | Fixed | `TestNothingIsHeldForThePacketThatDidNotFit` |
| 947 | [An edge's restart silenced its calls](bug-947-what-the-audit-still-fails.md) | **Open** on busy processors | `TestAnEdgeListensBeforeItPreparesItsHeap` |
| 948, 999 | [What the audit still fails](bug-947-what-the-audit-still-fails.md) | **Open** | The audit's schedules |
| 949 | [Smaller faults of applications' texts](bug-949-smaller-faults-of-applications.md) | Fixed | `TestATextBetweenApplicationsMakesAChargingRecord` |
| 950 | [A full ledger hid emergency calls](bug-950-a-full-ledger-hid-emergencies.md) | Fixed | `TestAnEmergencyIsListedWhileTheLedgerIsFull` |
| 951 | [A text from a forgotten run was delivered and billed twice](bug-951-forgotten-run.md) | Fixed | `TestARunIsRememberedWhileACoreMayHaveItsParts` |
| 952 | [An outage's uplink was dated at its end](bug-952-uplink-dated-at-an-outages-end.md) | Fixed | `TestUplinkKeepsItsDateThoughItsGatewayIsKilledWhileItsHomeIsAway` |
| 953 | [A text that a cut-off core carried was billed with no address](bug-953-a-carried-text-had-no-address.md) | Fixed | `TestATextThatACutOffCoreCarriedIsBilledWithItsSessionsAddress` |
| 954 | [A gateway that is killed between a write and its count leaves those packets unbilled](bug-954-killed-between-write-and-count.md) | See its later row | |
| 965 | [A long text to 1,100 subscribers reached none](bug-965-many-long-texts-at-once.md) | Fixed | `TestAnApplicationMayBeginManyLongTextsAtOnce` |
| 966 | [A phone on an old directory had its texts swallowed](bug-966-old-directory-swallows-texts.md) | Fixed | `TestAnOldDirectoryReusesNoID` |
| 967 | [A deleted subscriber's late bytes came off the next holder's allowance](bug-967-the-last-holders-bytes.md) | Fixed | `TestLateBytesOfADeletedSubscriberCostTheNextHolderNothing` |
| 968 | [A keyed text was saved again after a restore](bug-968-keyed-text-saved-again.md) | Fixed | `TestATextThatWasFirstSentBeforeARestoreIsNotSavedAgain` |
| 969 | [SMPP delivered a text that was reported as expired](bug-969-smpp-delivers-an-expired-text.md) | Fixed | `TestATextIsNotSentAgainOnceItHasExpired` |
| 970 | [A session that changed homes was billed under two identifiers](bug-970-two-identifiers-for-a-session.md) | Fixed | `TestASessionHasOneIdentifierInEveryLedger` |
| 971 | [`billing consumers` left out a home that the job had never reached](bug-971-nothing-seems-to-wait.md) | Fixed | `TestRecordsWaitForAConsumerAtAHomeThatItHasYetToReach` |
| 972 | [`billing show` counted exported records, once a partner had a job](bug-972-show-counts-exported-records.md) | Fixed | `TestOnlyItsOwnSubscribersRecordsAreUnexportedForAPartner` |
| 973 | [A revoked token read an inbox through a long poll](bug-973-long-poll-outlives-its-token.md) | Fixed | `TestATokenThatIsRevokedWhileItWaitsIsGivenNoText` |
| 974 | [A silent UE missed what came while its edge was cut off](bug-974-a-silent-ue-missed-what-came-in-a-cut.md) | Fixed | `TestAnEdgeAndItsCoreComeToAgree` |
| 975 | [A partner's new certificate was not used](bug-975-a-partners-new-certificate-was-not-used.md) | Fixed | `TestAPartnersCertificatesTakeEffectOnAConnectionThatIsOpen` |
| 976 | [A barred UE got a text that its edge held](bug-976-barred-ue-gets-a-held-text.md) | Fixed | `TestSMS` |
| 977 | [After a restore, texts were lost and reported as delivered](bug-977-restored-homes-count-in-step.md) | Fixed | `TestAnotherHomesNumberAcknowledgesNoLetterOfANewSubscriber` |
| 978 | [The SMPP server never found nodes that had moved](bug-978-smpp-misses-moved-nodes.md) | Fixed | `TestAClientThatRunsForLongFollowsItsDirectory` |
| 979 | [Taking more than 2,000 letters was refused](bug-979-large-take-refused.md) | Fixed | `TestOneRequestTakesAnyNumberOfLetters` |
| 980 | [`finalise` passed over an edge that it did not hear](bug-980-finalise-passes-over-an-edge.md) | Fixed | `TestFinaliseRefusesWhileAnEdgeIsNotHeard` |
| 981 | [Retiring an edge dropped its calls, unasked](bug-981-retiring-a-running-edge.md) | Fixed | `TestNoEdgeThatMayBeRunningIsShutOut` |
| 982 | [`who-had --at 14:02` named the wrong subscriber](bug-982-who-had-looks-at-one-second.md) | Fixed | `TestAtStandsForAllOfTheMinuteOrDayThatItNames`, `TestAMinuteNamesEveryHolderOfAnAddress` |
| 983 | [A restore gave emergency records another core's name](bug-983-restore-renames-cores.md) | Fixed | `TestEmergencyRecordsOutlastARestoreIntoOtherCores` |
| 984 | [An agreement's plan could be deleted, or mistyped](bug-984-an-agreement-with-no-plan.md) | Fixed | `TestAnAgreementsPlanCannotBeDeleted` |
| 985 | [The audit log did not list a bar that an import had made](bug-985-audit-log-lacks-bars.md) | Fixed | `TestTheAuditLogHasTheBarAndBalanceThatAPutSets` |
| 986 | [A removal after a restore lost emergency records](bug-986-restore-into-an-emptied-home.md) | Fixed | `TestEmergencyRecordsOutlastARestoreIntoOtherCores` |
| 987 | [A planned restore into the same pools lost fixed addresses](bug-987-restore-loses-fixed-addresses.md) | Fixed | `TestAPlannedRestoreIntoTheSamePoolsKeepsEveryFixedAddress` |
| 988 | [`token revoke` and `drain` went by a directory's old file](bug-988-commands-go-by-an-old-file.md) | Fixed | `TestADirectoryThatIsBehindLeavesOutNoNewNode` |
| 989 | [`--abandon` waited for another plane's drain](bug-989-abandon-waits-for-a-drain.md) | Fixed | `TestAnAbandonedPlaneWaitsForNoOtherToDrain` |
| 990 | [`apply` gave out the old pool straight after a restore](bug-990-apply-gives-out-an-old-pool.md) | Fixed | `TestEmergencyRecordsOutlastARestoreIntoOtherCores` |
| 991 | [Two lists of tokens of one revision blocked every revocation](bug-991-forked-tokens-block-a-revocation.md) | Fixed | `TestCatchingUpEndsATieOfTwoLists` |
| 995 | [A barred UE's address went to another phone before it was told](bug-995-a-barred-ue-lost-its-address-untold.md) | Fixed | `TestAnEdgeAndItsUEsComeToAgree` |
| 996 | [A UE with little credit was not rescued](bug-996-a-ue-with-little-credit-is-not-rescued.md) | Fixed | `TestAUEWithLittleCreditIsRescued` |
| 997 | [Silent UEs could not be reached after their edge had lost its memory](bug-997-silent-ues-after-an-edges-reboot.md) | Fixed | `TestASilentUEIsReachedOrToldAfterItsEdgeHasLostItsMemory` |
| 998 | [A new key changed every federation's fingerprint](bug-998-a-new-key-changed-the-fingerprint.md) | Fixed | `TestAFileHasTheFingerprintThatTheLastReleaseGaveIt` |
| 999 | [Credit is held after a rescue](bug-999-credit-is-held-after-a-rescue.md) | **Open** | `TestARescuedUECanUseItsCreditWhileItsOldPlaneIsAway` |
| 999 | [A UE's texts passed those in a cut-off core](bug-999-a-ues-texts-pass-earlier-ones.md) | Fixed; 1273 is **open** | `TestAUEsTextsPassNoneThatACutOffCoreHolds` |
| 1001 | [Held credit stopped a subscriber whose plan should slow it](bug-1001-held-credit-stops-a-slowed-plan.md) | Fixed | `TestAPlanThatSlowsDoesNotStopASubscriberWhoseCreditIsHeld` |
| 1002 | [A plan that began while clocks were ahead renewed nobody until that date](bug-1002-a-first-allowance-under-wrong-clocks.md) | Fixed | `TestAPlanThatBeganUnderWrongClocksRenewsOnceForEachMonth` |
| 1010 | [An accepted loss held texts up and repeated others](bug-1010-accepted-loss-and-texts.md) | Fixed | `TestAnAcceptedLossHoldsUpNoTextAndRepeatsNone` |
| 1011 | [Every segment got a receipt, though one had asked](bug-1011-a-receipt-for-each-segment.md) | Fixed | `TestOnlyTheSegmentsThatAskAreReportedAsDelivered` |
| 1030 | [Of two lists of tokens, one lost its new token](bug-1030-two-lists-of-tokens.md) | Fixed | `TestTwoOperatorsWhoAreApartLoseNoToken` |
| 1031 | [A node that was a moment behind denied a new home's ledger](bug-1031-new-home-is-denied.md) | Fixed | `TestANodeThatHasYetToLearnOfAHomeDoesNotDenyItsLedger` |
| 1040 | [At a peak of its measure, each replica gave the same places](bug-1040-replicas-give-the-same-places.md) | Fixed | `TestAProvedBudgetFollowsNoPeakAndGivesUpItsNewestCalls` |
| 1041 | [Second legs and messages overfilled links that had room for their calls](bug-1041-second-legs-overfill-thin-links.md) | Fixed, but for 1043 | `TestLegOneReturnsToARestedAlternateByDegrees` |
| 1042 | [Second legs came back late, or by the first leg's feeder](bug-1042-second-legs-come-back-late.md) | Fixed, but for 1043 | `TestADirectLinkOnTrialTakesNoLegOffItsRoute` |
| 1043 | [A thin link still overflows before it is measured (open)](bug-1043-thin-links-still-overflow.md) | **Open** | `TestAStormOntoThinLinksHurtsNoSettledCall` |
| 1050 | [One lost datagram hides a session's end from a silent UE](bug-1050-one-lost-datagram-hides-a-sessions-end.md) | Fixed | `TestASilentUEIsToldOfItsDeletionThoughOneDatagramIsLost` |
| 1051 | [A registration hung when its home's leader died](bug-1051-a-second-challenge-was-ignored.md) | Fixed | `TestARegistrationOutlivesTheLeaderThatGaveItsKeys` |
| 1060 | [A history by address ignored a home that did not answer](bug-1060-history-by-address-ignores-a-silent-home.md) | Fixed | `TestAHistoryByAddressIsRefusedWhileAHomeIsSilent` |
| 1061 | [Histories shed events with no gap named](bug-1061-shed-events-leave-no-gap.md) | Fixed | `TestAFullQueueOfSightingsSaysWhatTimeItLacks`, `TestASubscriberWithTooManySightingsGetsAGap`, `TestEveryReaderGetsWordOfShedEvents`, `TestTheTimeOfShedEventsIsAGap` |
| 1062 | [A history did not say that it lacked a removed shard's events](bug-1062-history-after-a-removal.md) | Fixed | `TestAGroundCoreIsRetiredAndThenRemoved` |
| 1070 | [A damaged page of a ledger was answered with 409](bug-1070-a-damaged-page-answered-409.md) | Fixed | `TestALeaderThatCannotReadItsLedgerHaltsWithoutRefusing` |
| 1071 | [The simulation's checker forgot a pause](bug-1071-the-checker-forgot-a-pause.md) | Fixed | `TestTheCheckerRemembersAPauseUntilItsShardHasHadTimeToSave` |
| 1072 | [A history lacked the usage that waited for a full ledger](bug-1072-a-full-ledger-left-no-gap.md) | Fixed | `TestAHistoryHasAGapWhileTheLedgerIsFull` |
| 1100 | [Silent UEs of a dead replica missed their bars](bug-1100-a-dead-replicas-ues-missed-their-bars.md) | Fixed | `TestSilentUEsOfADeadReplicaAreToldWhatCameDuringACut` |
| 1101 | [An emergency caller who only listened lost the centre](bug-1101-a-listening-caller-lost-the-centre.md) | Fixed | `TestACallerWhoOnlyListensKeepsItsDetour` |
| 1102 | [No emergency call passed an anchor that had lost the gateway](bug-1102-an-anchor-without-its-gateway.md) | Fixed | `TestAnEmergencyCallGoesRoundAnAnchorThatHasLostTheGateway` |
| 1103 | [A barred UE that dialled was dismissed](bug-1103-a-barred-ue-that-dialled-was-dismissed.md) | Fixed | `TestAUEThatHasNotHeardOfItsBarCanDial` |
| 1104 | [An unbarred UE was dismissed as barred](bug-1104-an-unbarred-ue-was-dismissed.md) | Fixed | `TestAnEdgeAndItsUEsComeToAgree` |
| 1115 | [A restore dropped segments from level 4](bug-1115-restore-drops-old-segments.md) | Fixed | `TestARestoreKeepsSegmentsFromLevel4` |
| 1116 | [A text out of order that ended like the last was spliced](bug-1116-ending-out-of-order.md) | See its later row | |
| 1117 | [A repeated last segment still spliced texts](bug-1117-repeated-ending-makes-a-copy.md) | Fixed | `TestSegmentsArriveAsTheyWereSent`, `TestARepeatedSegmentSplicesNoTexts` |
| 1118 | [A PUT of a plan and a balance left another balance than it gave](bug-1118-a-put-of-plan-and-balance.md) | Fixed | `TestAPutOfAPlanAndABalanceIsOneChange` |
| 1119 | [A PUT of a plan and a balance sent a false `balance.low`](bug-1119-a-false-notice-of-a-low-balance.md) | Fixed | `TestAPutOfAPlanAndABalanceIsOneChange` |
| 1120 | [Before `finalise`, a rejected text stopped an SMPP inbox](bug-1120-rejection-before-finalise.md) | Fixed | `TestARejectionThatCannotBeSavedHoldsUpNoText` |
| 1122 | [The repeat of a saved text was refused](bug-1122-repeat-of-a-saved-text-refused.md) | Fixed | `TestTheHomeDecidesARepeatFromASubscribersNumber` |
| 1130 | [`who-had --at 14:02` failed during an upgrade](bug-1130-who-had-fails-during-an-upgrade.md) | Fixed | `TestAPeriodsHoldersAreFoundAtANodeOfLevel4` |
| 1131 | [A token that only a plane had taken blocked every revocation](bug-1131-a-planes-token-blocks-revocations.md) | Fixed | `TestOnlyTheGroundKeepsATokenThatALaterListHasNeverSeen` |
| 1132 | [`pull` spread a disk's damaged copy of the tokens](bug-1132-pull-spreads-damaged-tokens.md) | Fixed | `TestACopyWithNoChecksumYieldsToASoundListAndIsReplaced` |
| 1133 | [Calls with 60 ms frames were ended, though they fitted](bug-1133-long-frames-lose-their-places.md) | Fixed | `TestCallsWithLongFramesKeepTheirPlaces` |
| 1134 | [After a move, the taker had no address left](bug-1134-taker-has-no-address-left.md) | Fixed | `TestEachHomeGetsItsShareOfTheFreeAddressesWhereverTheyLie` |
| 1135 | [The audit log listed a bar that an import did not set](bug-1135-audit-lists-a-bar-not-set.md) | Fixed | `TestTheAuditLogListsOnlyABarThatWasSet` |
| 1145 | [Slow bytes took a top-up while credit was held](bug-1145-slow-bytes-take-a-top-up.md) | Fixed | `TestSlowBytesTakeNoTopUpWhileCreditIsHeld` |
| 1146 | [A dishonest plane could take over an emergency call's detour](bug-1146-a-plane-takes-over-a-detour.md) | Partly fixed | `TestNoPlaneTakesOverADetour` |
| 1147 | [A rehoming forgot a delivery's lease](bug-1147-rehoming-forgets-a-lease.md) | Fixed | `TestAMailboxsNextHomeLetsNoLetterExpireWhileAnEdgeMaySendIt` |
| 1160 | [A dead edge's machine drops calls](open-faults.md) | **Open** | `TestACallOutlivesItsEdgesMachine` |
| 1161 | [A UE pays for downlink that the radio loses](bug-1161-loss-behind-a-living-gnb.md) | See its later row | |
| 1200 | [A history named no gap of a former home](bug-1200-a-former-homes-gap.md) | Fixed | `TestAHistoryNamesTheGapOfAFormerHome` |
| 1201 | [Bundles of one size that expired together made one line](bug-1201-equal-expiries.md) | Fixed | `TestBundlesThatOneEntryExpiresAreEachInTheHistory` |
| 1202 | [A removed allowance outlived its successor](bug-1202-a-removed-allowance-outlived-its-successor.md) | Fixed | `TestAnAllowanceThatFollowsARemovalAtOnceReachesEverySubscriber` |
| 1203 | [Bytes that passed the balance at a cut-off core took later credit](bug-1203-grace-bytes-took-later-credit.md) | Fixed | `TestBytesThatPassTheBalanceAtACutOffCoreTakeNoLaterCredit` |
| 1204 | [Restarts at a cut-off core lost the drops that it had acknowledged](bug-1204-a-restart-in-a-cut-loses-drops.md) | Partly fixed | `TestADropAtACutOffCoreOutlivesItsNodesRestarts` |
| 1205 | [A cut-off core's bytes missed their bundle](bug-1205-late-dates-took-other-credit.md) | Partly fixed | `TestWhatACutOffCoreCarriedIsPaidByABundleThatHasExpiredSince` |
| 1206 | [Bytes before a loss of cover missed their bundle](bug-1205-late-dates-took-other-credit.md) | Fixed | `TestWhatCameBeforeALossOfCoverIsPaidByABundleThatHasExpiredSince` |
| 1207 | [After a restore, a phone's new texts were held for two hours](bug-1207-texts-held-after-a-restore.md) | Fixed | `TestAfterARestoreNoTextWaitsForOneThatWasLost` |
| 1208 | [A restore gave waiting texts the wrong realm, and their reports were lost](bug-1208-restore-misfiles-a-senders-realm.md) | Fixed | `TestAHomeOfTwoRealmsFindsASubscriberOnlyInItsOwn` |
| 1220 | [SMPP reported acknowledged texts as expired](bug-1220-acknowledged-texts-expire.md) | Fixed | `TestTheHomeHearsOfEachAnswerWithinASecond` |
| 1221 | [A restart billed downlink that the edge knew to be lost](bug-1221-a-restart-billed-a-known-cut.md) | Fixed | `TestDownlinkThatACutOfN3LosesIsNotBilled` |
| 1222 | [A client that repeated its window spliced two texts](bug-1222-repeated-window.md) | Fixed | `TestOnlyASegmentWhoseAnswerMayBeLostIsTakenForARepeat` |
| 1223 | [While any home was down, one `submit_sm` stopped an SMPP inbox](bug-1223-one-submit-stops-an-inbox.md) | Fixed | `TestASlowSubmitHoldsUpNoText` |
| 1224 | [After a restore onto more homes, barred roamers were served](bug-1224-a-stray-roamer-was-doubled.md) | Fixed | `TestARoamerAtAnotherHomeIsNotDoubledWhileThatIsSilent` |
| 1225 | [An emergency caller who only listened lost the centre at a handover](bug-1225-a-listener-lost-its-detour-at-a-handover.md) | Fixed | `TestACallerWhoOnlyListensIsFollowedOnItsDetour` |
| 1226 | [A bar that had been lifted dismissed a UE](bug-1226-a-lifted-bar-dismissed-a-ue.md) | Partly fixed | `TestAUEThatHearsOfItsBarAfterTheUnbarIsServedAgain` |
| 1227, 1228 | [An idle UE was never told of an end that came during a cut of N2](bug-1227-untold-ues.md) | Fixed | `TestAnIdleUELearnsOfItsEndAfterACutOfN2` |
| 1229 | [A keyed text with no age was saved again after a restore](bug-1229-a-repeat-under-a-new-token.md) | Fixed | `TestAKeyWithNoAgeIsNotTakenForNewJustAfterARestore` |
| 1230 | [A failing idle move held texts back](bug-1230-a-failing-move-held-texts.md) | Fixed | `TestATextPagesAUEWhoseIdleMoveKeepsFailing` |
| 1231 | [After the SMPP server's restart, a repeated window spliced every later text](bug-1231-restarted-smpp-server-splices.md) | Fixed | `TestOnlyASegmentWhoseAnswerMayBeLostIsTakenForARepeat` |
| 1232 | [A repeated window spliced texts](bug-1232-repeated-window-from-a-template.md) | Fixed | `TestAWindowOfTextsFromOneTemplateIsRepeated` |
| 1240 | [A partner's token read another network's subscriber](bug-1240-a-partner-read-another-networks-subscriber.md) | Fixed | `TestAPartnerFindsNoOtherNetworksSubscriberByItsNumber` |
| 1241 | [An expired `root.crl` made `billing load` drop TLS](bug-1241-root-crl-unlike-libpq.md) | Fixed | `TestTheDefaultListOfRevokedCertificatesIsObeyed` |
| 1242 | [A revoked intermediate passed, and a list of version 1 stopped billing](bug-1241-root-crl-unlike-libpq.md) | Fixed | `TestTheDefaultListOfRevokedCertificatesIsObeyed` |
| 1243 | [`repair` left nodes with no site on the lost machine](bug-1243-repair-with-some-sites.md) | Fixed | `TestANodeWithNoSiteIsAtThatOfItsMachine` |
| 1244 | [The same as 1224](bug-1224-a-stray-roamer-was-doubled.md) | Partly fixed | `TestARoamerAtAnotherHomeIsNotDoubledWhileThatIsSilent` |
| 1245 | [An election at the home hid the rest of an outage](bug-1245-an-election-hides-an-outage.md) | Fixed | `TestAnOutageOutlastsAnElectionAtTheHome` |
| 1246 | [A new customer's refusals were ascribed to an earlier holder](bug-1246-an-earlier-holder-that-never-was.md) | Fixed | `TestARefusalOfAnUnknownIMSIShowsNoEarlierHolder` |
| 1247 | [A network that `token bind` had withdrawn came back](bug-1247-a-withdrawn-network-came-back.md) | Fixed | `TestAWithdrawnNetworkStaysWithdrawnWhicheverListWins` |
| 1248 | [A phone of 0.6.0 reports a rejected text as `outcome_12`](bug-1248-an-old-phone-and-a-new-outcome.md) | [Gone with old programs](deleting-the-code-for-old-programs.md) | |
| 1249 | [`status` said that a finalised federation could go back](bug-1249-status-from-before-finalise.md) | Fixed | `TestARestoreFinalisesNoUpgradeAndUndoesNone` |
| 1250 | [A node that had just been cut off gave a stale history as whole](bug-1250-a-history-just-after-a-cut.md) | Fixed | `TestAHistoryIsNotWholeWhileItsHomeDoesNotAnswer` |
| 1251 | [The steps of a restore missed the bars that partners set](bug-1251-a-partners-bar-after-a-restore.md) | Fixed | None |
| 1252 | [`apply` retired a running edge while its core was silent](bug-1252-an-edge-retired-in-a-silence.md) | Fixed | `TestNoEdgeThatMayBeRunningIsShutOut` |
| 1260 | [A UE that registered afresh spent its open uplink again](bug-1260-open-uplink-spent-again.md) | Fixed | `TestAUEThatRegistersAfreshDoesNotSpendItsOpenUplinkAgain` |
| 1261 | [A core's wrong clocks had usage charged to the wrong credit](bug-1261-a-cores-wrong-clocks.md) | Partly fixed | `TestUsageKeepsItsDateThoughACutOffCoreRestartsWithWrongClocks`; `TestALeaderWithNoAnswerYetDatesUsageRightly` is expected to fail |
| 1262 | [A count on two hops could come after its credit was returned](bug-1262-a-count-on-two-hops.md) | Fixed | `TestAnIssuersWordCountsOnlyOnceTheGiversFeedHasFollowedIt`, `TestAnIssuerAttestsOnlyOnceTheGiverHasHadItsFeed` |
| 1270 | [An ending that 0.6.0 left over went on splicing](bug-1270-ending-left-over-by-level-4.md) | Fixed | `TestAnEndingThatLevel4LeftOverSplicesNoTexts` |
| 1271 | [Unfinished texts filled a home, and shut out their own endings](bug-1271-beginnings-fill-a-home.md) | Fixed | `TestAHomeKeepsRoomForTheEndingsOfTextsThatItHasLetBegin` |
| 1272 | [A restarted phone overtook its own texts](bug-1272-a-restarted-phone-overtakes-its-texts.md) | Fixed | `TestANewRunWaitsForThePartThatItFollows` |
| 1273 | [A text came after its sender's later ones, and was not reported](bug-1273-a-late-text-was-not-reported.md) | Fixed | `TestAUEsTextThatALaterRegistrationHasGivenUpIsReported` |
| 1274 | [Texts are lost with a cut-off core that never returns](bug-1274-texts-lost-with-a-core.md) | See its later row | |
| 1275 | [Saved texts were dropped with their sender](bug-1275-texts-lost-with-their-sender.md) | Fixed | `TestASavedTextOutlivesItsSender` |
| 1280 | [An edge that had been paused sent its whole backlog](bug-1280-a-paused-edge-sent-its-backlog.md) | Fixed | `TestALoopThatHasBeenPausedDropsWhatHasWaited` |
| 1281 | [An ended copy of a UE took the live one's place](bug-1281-an-ended-copy-took-a-ues-place.md) | Fixed | `TestARestartKeepsAUEBesideAnEndedCopyOfIt` |
| 1282 | [What the simulation of troubled gNBs found](bug-1282-what-troubled-gnbs-found.md) | Fixed | `TestAUEThatMissedItsSessionsReleaseIsPagedForAPacket` |
| 1283 | [A gNB's first packets went unbilled](bug-1283-a-first-round-went-unbilled.md) | Fixed | `TestAGNBThatOpensItsSocketLateIsBilledForAllAndSentNoEmptyPacket` |
| 1284 | [A UE's earlier attach displaced its later one](bug-1284-a-repeated-challenge-lost-its-place.md) | Fixed | `TestNoChallengeIsRepeatedBehindALaterOneThatWasAnswered` |
| 1285 | [A barred UE's address went to another before it was told](bug-1285-a-barred-ues-address-was-freed-early.md) | Fixed | `TestABarredUEKeepsItsAddressWhileAnotherEdgeAsksAfterIt` |
| 1290 | [A detour's packet that found no room ended its node](bug-1146-a-plane-takes-over-a-detour.md) | Fixed | `TestADetoursPacketThatFindsNoRoomIsOnlyLost` |
| 1291 | [The next holder of an IMSI got the last one's address](bug-1291-what-the-next-holder-still-got.md) | Fixed | `TestTheNextHoldersOfANameGetNothingOfTheLast` |
| 1292 | [`who-had` and `emergencies` marked no earlier holder](bug-1291-what-the-next-holder-still-got.md) | Fixed | `TestTheNextHoldersOfANameGetNothingOfTheLast` |
| 1293 | [The next application of a name got the last one's answers](bug-1291-what-the-next-holder-still-got.md) | Fixed | `TestTheNextHoldersOfANameGetNothingOfTheLast` |
| 1294 | [The pump sent stale datagrams](bug-1294-the-pump-sent-stale-datagrams.md) | Fixed | `TestAPumpThatStallsSendsNothingStaleAndStallsItsReader` |
| 1295 | [A phone whose file is from before level 4 pays for emergency calls](bug-1295-a-phone-with-no-authority-key.md) | [Gone with old programs](deleting-the-code-for-old-programs.md) | |
| 1300 | [A call that changed replicas left its place free for a moment](bug-1300-a-moving-call-left-its-place.md) | Fixed | `TestAFullShardKeepsItsCallsThroughANodesDeathAndReturn` |
| 1301 | [Packets that an edge had kept were delivered after a bar](bug-1301-kept-packets-passed-a-bar.md) | Fixed | `TestBudget` |
| 1310 | [A phone that has not heard of a shard's removal is not handed over](bug-1310-a-removed-shard-unheard.md) | Fixed | `TestACallIsHandedOverThoughItsPhoneHasNotHeardOfAShardsRemoval` |
| 1311 | [A planned restart can turn an unforeseen move into a resumption](bug-1311-a-restart-misses-a-move.md) | **Open** | `TestRestartsDropNoCallInShortMovesThatNobodyForesaw` |
| 1312 | [A busy node holds three times the garbage that 0.5.0 did](bug-1312-a-busy-nodes-garbage.md) | **Open** | `TestABusyHeapHoldsAtMost70MBOfGarbage` |
| 1313 | [A flood of first messages held up its gNB's handovers](bug-1313-full-queues-hold-handovers.md) | Fixed | `TestAHandoverPassesAFootprintThatIsWaking` |
| 1314 | [A drop for want of credit left the history when the phone detached](bug-1314-a-detach-hides-a-drop.md) | Fixed | `TestADetachHidesNoDropThatHasAnotherCause` |
| 1315 | [An edge ended a third of a storm's calls after a short stall](bug-1315-an-edge-ends-a-storms-calls.md) | Fixed | `TestBudget` |
| 1316 | [Five failures with standard UEs](bug-1316-untraced-with-standard-ues.md) | **Open** for one | None |
| 1317 | [The lab's gNB dropped packets that had come before their release](bug-1317-the-lab-dropped-a-timely-packet.md) | Fixed | `scenarios/standard-storm.yaml` |
| 1320 | [Second legs stayed on a thin relay until its link overflowed](bug-1320-second-legs-stay-on-a-thin-relay.md) | Fixed | `TestLegOneLeavesARelayWhoseLastQueueSeemedTransient` |
| 1321 | [Thinning left a queue at the brink, and ended too soon](bug-1321-thinning-left-a-queue-at-the-brink.md) | Fixed | `TestThinnedCallsLeaveALongQueueRoomToDrain` |
| 1322 | [A queue at every node of a core makes the mesh send more (open)](bug-1322-a-thin-card-makes-probes.md) | **Open** | `TestAThinCardAtEveryNodeOfACoreMakesNoWork` |
| 1323 | [A link's trial went by wrong findings](bug-1323-a-trial-goes-by-wrong-findings.md) | Fixed | `TestASiblingsProofLetsOlderCallsBeThinned` |
| 1324 | [Five more tests miss their bounds under other deals (open)](bug-1324-tests-that-miss-by-a-little.md) | **Open** | `TestAFeederCutAmongLongStallsNeverLosesAFrame` |
| 1330 | [A logged skew outlived the clocks that it was measured on](bug-1330-a-skew-outlived-its-clocks.md) | Fixed | `TestALeaderWithNoAnswerKeepsASkewOnlyIfItsClocksHaveRunOn` |
| 1331 | [An overflow at an edge had a cut of N3 billed](bug-892-a-one-way-cut-of-n3-was-billed.md) | Fixed | `TestDownlinkThatACutOfN3LosesIsNotBilled` |
| 1332, 1333 | [A run passed another that waited](bug-1332-a-second-registration-passes-the-first.md) | Fixed | `TestAUEsTextPassesNoneThatWaitsUnderItsLastRegistration` |
| 1334 | [A caller who had fallen silent got no detour](bug-1334-a-silent-caller-had-no-detour.md) | Fixed | `TestACallerWhoHasFallenSilentIsGivenADetour` |
| 1335 | [A UE with over 64 MiB spent credit twice](bug-1335-ample-credit-is-spent-twice.md) | Fixed | `TestAUEWithAmpleCreditSpendsNoneTwiceAcrossItsRescue` |
| 1336 | [The same as 1334](bug-1334-a-silent-caller-had-no-detour.md) | Fixed | `TestACallerWhoHasFallenSilentIsGivenADetour` |
| 1340 | [An unbind whose answers were lost spliced every later text](bug-1340-an-unbind-whose-answers-are-lost.md) | Fixed | `TestTextsWithOneMiddleAreJoinedAcrossTwoBreaks` |
| 1341 | [Grace took a later top-up if the next core reported it](bug-1341-grace-after-a-resume.md) | Fixed | `TestGraceAtACutOffCoreTakesNoTopUpThoughTheNextCoreReportsIt` |
| 1342 | [Grace became a debt at a change of plan](bug-1342-grace-at-a-change-of-plan.md) | Fixed | `TestGraceBecomesNoDebtAtAChangeOfPlan` |
| 1343 | [Texts waited for a part that their home had never had](bug-1343-a-wait-for-a-part-of-another-home.md) | Fixed | `TestAnotherCopyOfAPartEndsItsWaitForWhatCannotCome` |
| 1344 | [A `submit_sm` in doubt still stopped an SMPP inbox](bug-1344-a-submit-in-doubt-stops-an-inbox.md) | Fixed | `TestAnEarlierAttemptIsInDoubtOnlyUntilItCanNoLongerBegin` |
| 1345 | [A UE that was rescued before and after the upgrade had its texts held](bug-1345-a-rescue-across-an-upgrade-holds-texts.md) | Fixed | `TestARunFollowsNoPartThatHasNoRun` |
| 1346 | [A rescued UE that registered afresh overtook its text](bug-1346-a-rescued-ue-registers-and-overtakes.md) | Fixed | `TestAUEsTextsPassNoneThatACutOffCoreHolds` |
| 1347 | [An anchor dated a whole outage's uplink at its gateway's death](bug-1347-an-anchor-misdated-an-outage.md) | Fixed | `TestUplinkKeepsItsDatesThoughItsAnchorReportsAKilledGatewaysCountFirst` |
| 1348 | [A record of rating group 6 named no payer](bug-1348-a-record-names-no-payer.md) | Fixed | `TestARecordNamesAnApplicationThatWasDeletedWhileItsTextWaited` |
| 1360 | [The same as 1334](bug-1334-a-silent-caller-had-no-detour.md) | See 1334 | |
| 1361 | [Two operators' withdrawals had one hash](bug-1247-a-withdrawn-network-came-back.md) | Fixed | `TestOneOperatorsWithdrawalIsNotTakenForAnothers` |
| 1362 | [An outage that ended just after an election was never closed](bug-1362-an-outage-that-ends-at-an-election.md) | Fixed | `TestAnOutageOutlastsAnElectionAtTheHome` |
| 1363 | [`billing load` took a revoked certificate under `prefer`](bug-1241-root-crl-unlike-libpq.md) | Fixed | `TestTheDefaultListOfRevokedCertificatesIsObeyed` |
| 1364 | [An emergency attempt was not recorded if its phone knew no gateway](bug-1364-an-attempt-with-no-gateway.md) | [Gone with old programs](deleting-the-code-for-old-programs.md) | |
| 1365 | [A node that had just been cut off gave a stale list of drops as whole](bug-1365-drops-just-after-a-cut.md) | Fixed | `TestAHistoryIsNotWholeWhileItsHomeDoesNotAnswer` |
| 1366 | [An earlier holder's late emergency call was not marked](bug-1366-a-late-emergency-of-an-earlier-holder.md) | Fixed | `TestAnEarlierHoldersLateEmergencyIsMarked` |
| 1368 | [`PGREQUIRESSL=1` verified no server](bug-1241-root-crl-unlike-libpq.md) | Fixed | `TestRequireSSLVerifiesTheServerIfThereAreRoots` |
| 1400 | [An emergency caller with no SIM lost its address under another edge](bug-1400-a-caller-with-no-sim-was-challenged.md) | See its later row | |
| 1401 | [A UE's long text overtook one that a cut-off core held](bug-1401-a-long-text-overtook-after-a-rescue.md) | Fixed | `TestAUEsTextsPassNoneThatACutOffCoreHolds` |
| 1402 | [An emergency call ends an older call, while a newer one stays](bug-1402-an-emergency-ends-an-older-call.md) | **Open** | `TestAnEmergencyCallEndsTheNewestCallOfItsWholeShard` |
| 1420 | [An edge threw away an RP-ACK that crossed Handover Command](bug-1420-an-rp-ack-crosses-a-handover.md) | See its later row | |
| 1421 | [A SIM whose keys were replaced still sent texts](bug-1421-a-replaced-sim-still-sent-texts.md) | Fixed | `TestAReplacedSIMSealsNoMoreTexts` |
| 1422 | [The same as 1400, also in a rescue](bug-1400-a-caller-with-no-sim-was-challenged.md) | Fixed | `TestACallerWithNoSIMKeepsItsAddressUnderAnotherEdge` |
| 1423 | [An RP-ACK that an edge took during a cut never reached the home](bug-1423-an-rp-ack-in-a-cut.md) | See its later row | |
| 1424 | [A text expired though its receiver had service again](bug-1424-no-delivery-as-a-cut-ends.md) | Fixed | `TestATextIsDeliveredAsItsReceiversCoreReturns` |
| 1425 | [An expired text arrived after a pause](bug-1425-an-expired-text-after-a-pause.md) | Fixed | `TestADeliverysLeaseRunsWhileItWaitsInTheSocket` |
| 1426 | [A switch-off that crossed Handover Command left its session open](bug-1426-a-switch-off-crosses-a-handover.md) | Fixed | `TestASwitchOffThatCrossesHandoverCommandEndsTheSession` |
| 1440 | [An authority at the top of `api-ca.pem` stopped every revocation](bug-1440-own-authority-blocks-revocation.md) | Fixed | `TestAnOperatorsAuthorityMayComeFirstInTheFile` |
| 1441 | [`enrol` hid the end of the API's authority](bug-1441-enrol-hides-the-authoritys-end.md) | Fixed | `TestARenewedCertificateOutlastsItsFirstAuthority` |
| 1442 | [A billing machine showed new tokens to a revoked node](bug-1442-billing-keeps-no-revocation.md) | Fixed | `TestABillingMachineKeepsTheRevocationsThatItHearsOf` |
| 1443 | [A restart after `apply --remove` raised a lasting false alarm](bug-1443-a-restart-wants-a-removed-homes-lease.md) | Fixed | `TestAReplayedSessionWantsNoLeaseFromARemovedHome` |
| 1444 | [An export that was taken back wiped debts](bug-1444-an-export-wiped-debts.md) | Fixed | `TestAnImportedZeroKeepsADebt` |
| 1445 | [A deleted or moved subscriber's keys stayed on disk](bug-1445-erased-keys-stayed-on-disk.md) | Fixed | `TestASnapshotSoonFollowsTheErasureOfKeys` |
| 1446 | [The manual left out much that the radio shows](bug-1446-what-the-security-page-left-out.md) | Fixed | None |
| 1447 | [The manual left out places that have keys](bug-1446-what-the-security-page-left-out.md) | Fixed | None |
| 1448 | [After a restore, native phones could not reach each other](bug-1448-phones-did-not-hear-of-a-restore.md) | [Gone with old programs](deleting-the-code-for-old-programs.md) | |
| 1450 | [Another node's certificate was shown the administrator's token](bug-1450-another-nodes-certificate-gets-the-token.md) | Fixed | `TestNoTokenIsShownToAnotherNodesCertificate` |
| 1451 | [A refused change left credentials that did not fit](bug-1451-a-refused-change-leaves-credentials.md) | Fixed | `TestARefusedChangeLeavesNoWrongCredentials` |
| 1452 | [Moving a home's nodes lost its histories](bug-1452-moving-a-homes-nodes-lost-its-histories.md) | Fixed, but for 1520 and 1521 | `TestAHistoryOutlastsEveryDiskOfItsHome` |
| 1453 | [A renewal from a refused change's keys locked a node out of its disk](bug-1451-a-refused-change-leaves-credentials.md) | Fixed | `TestARefusedChangeLeavesNoWrongCredentials` |
| 1460 | [A UE with over 64 MiB spends credit twice across a handover](bug-1335-ample-credit-is-spent-twice.md) | See its later row | |
| 1461 | [A repeated PUT with `replace` lowered a balance by its allowance](bug-1461-a-repeated-put-lowered-a-balance.md) | See its later row | |
| 1462 | [An upgrade changed a profile without a new version](bug-1462-held-without-a-new-version.md) | Fixed | `TestAProfileThatSaysHeldFromLevel5HasANewVersion` |
| 1470 | [Later texts wait up to two hours behind one in a cut-off core](bug-1470-texts-wait-behind-a-cut-off-core.md) | See its later row | |
| 1471 | [Long texts whose segments can be read in two ways are failed](bug-1471-texts-in-dispute-are-failed.md) | See its later row | |
| 1472 | [A text with its own reference was held or failed after a break](bug-1472-a-first-segment-repeated-out-of-order.md) | Fixed | `TestATextWithItsOwnReferenceIsDeliveredAsSoonAsItIsWhole` |
| 1473 | [A keyed text's repeat got 404 once its application was deleted](bug-1473-a-repeat-for-a-deleted-application.md) | Fixed | `TestTheHomeDecidesARepeatForADeletedApplication` |
| 1474 | [A restore repeats the reports that were given after the backup](bug-1474-a-restore-repeats-reports.md) | See its later row | |
| 1475 | [New texts with a key and no age are refused just after a restore](bug-1475-keys-with-no-age-wait-after-a-restore.md) | A limit | `TestAKeyWithNoAgeIsNotTakenForNewJustAfterARestore` |
| 1476 | [A clock decides whether a deleted sender's text goes out](bug-1545-a-text-from-after-a-deletion.md) | See its later row | |
| 1477 | [A SIM's texts were failed once another phone had sent one](bug-1477-a-sim-in-another-phone.md) | See its later row | |
| 1478 | [A request for an emergency session that crossed Handover Command was dropped](bug-1478-an-emergency-request-crosses-a-handover.md) | Fixed | `TestAnEmergencyRequestThatCrossesHandoverCommandIsAnswered` |
| 1480 | [Downlink that a UE heard goes unbilled](bug-1480-delivered-downlink-goes-unbilled.md) | See its later row | |
| 1481 | [An edge's death left more than 600 ms unbilled](bug-1481-a-dead-edge-left-over-600-ms-unbilled.md) | Fixed | `TestAnEdgeThatDiesWithItsMachineLeavesAtMost600msUnbilled` |
| 1482 | [Credit was held after an edge's restart](bug-1482-credit-was-held-after-an-edges-restart.md) | Fixed | `TestNoCreditIsHeldForWhatAUETookBeforeItsEdgeRestarted` |
| 1483 | [A packet that was kept for a page ignored a new plan](bug-1483-a-kept-packet-ignored-a-new-plan.md) | Fixed | `TestAPacketThatWasKeptForAPageObeysTheNewPlan` |
| 1484 | [An overtaken path switch left a UE unreachable](bug-1484-an-overtaken-path-switch.md) | Fixed | `TestAUEIsReachedAfterAPathSwitchThatALaterOneHasOvertaken` |
| 1485 | [A roamer cannot be rescued](bug-1485-a-roamer-cannot-be-rescued.md) | **Open** | `TestARoamerIsRescued` |
| 1486 | [A paused edge sent 2 s of an older call's packets](bug-1486-an-old-calls-packets-waited-two-seconds.md) | Fixed | `TestAnOldCallsFrameIsDroppedOnceItHasWaitedForASecond` |
| 1490 | [An earlier holder's emergency was in the next one's history](bug-1366-a-late-emergency-of-an-earlier-holder.md) | Fixed | `TestAnEarlierHoldersLateEmergencyIsMarked` |
| 1491 | [A long list of guests went four times in each handover](bug-377-stranger-attaches-again.md) | Fixed | `TestALongListOfGuestsDelaysNoHandoverOnceAFloodIsOver` |
| 1500 | [An edge with long turns let its uplink wait for a second](bug-1500-long-turns-are-no-pressure.md) | Fixed | `TestOnlyALoopWhosePacketsKeepCrowdingOutOtherWorkIsPressed` |
| 1501 | [Another shard's download ended two calls on a link with room](bug-1501-a-trial-outlasts-a-download.md) | Fixed | `TestALinkThatDeliversAllOfItsCallsWhileItDrainsEndsNone` |
| 1510 | [Two quick Enters in the console sent two texts](bug-1510-two-enters-send-two-texts.md) | Fixed | `TestTwoQuickEntersSendOneText` |
| 1511 | [The scenario `standard-storm` sometimes drops a third to half of its calls](bug-1511-the-standard-storm-collapses.md) | **Open** in part | `TestKnownTheStandardStormMeetsItsBounds` |
| 1520 | [A window's usage is too low if every disk was emptied within it](bug-1452-moving-a-homes-nodes-lost-its-histories.md) | See its later row | |
| 1521 | [No history is copied before an upgrade is finalised](bug-1452-moving-a-homes-nodes-lost-its-histories.md) | [Gone with old programs](deleting-the-code-for-old-programs.md) | |
| 1522 | [`enrol` did not replace a missing `api.key`](bug-1522-enrol-left-a-missing-api-key.md) | Fixed | `TestEnrolReplacesAKeyThatIsMissingOrDoesNotFit` |
| 1525 | [Some restores do not reach native phones](bug-1525-some-restores-do-not-reach-phones.md) | See its later row | |
| 1540 | [A stranger drained a phone with ICMP errors](bug-1540-what-answering-by-port-broke.md) | Fixed | `TestAnAnswerCoversWhatBelongsToItAndNoMore` |
| 1541 | [Answers to many open DNS questions were dropped](bug-1540-what-answering-by-port-broke.md) | Fixed, but for 1565 | `TestAnyNumberOfOpenRequestsGetTheirReplies` |
| 1542 | [At a busy application, a repeated ending spliced later texts](bug-1542-a-repeat-behind-other-texts.md) | See its later row | |
| 1543 | [A delivered text came again after its sender moved](bug-1543-a-kept-text-goes-to-another-home.md) | Fixed | `TestAPhoneDropsItsCopyOnceItsCoreIsBack` |
| 1544 | [A moved sender's text was delivered by both its homes](bug-1544-two-homes-deliver-one-text.md) | See its later row | |
| 1545 | [A deleted subscriber sent a new text from another's number](bug-1545-a-text-from-after-a-deletion.md) | Fixed, but for 1476 | `TestNoTextGoesOutThatWasSavedAfterItsSendersDeletion` |
| 1546 | [A renewal hid a revocation from a billing job](bug-1442-billing-keeps-no-revocation.md) | Fixed, but for 1563 | `TestABillingMachineKeepsTheRevocationsThatItHearsOf` |
| 1547 | [A restore between two segments spliced later texts](bug-1547-a-restore-between-two-segments.md) | Fixed | `TestAnEndingWhoseBeginningARestoreHasLostSplicesNoTexts` |
| 1560 | [A moved sender's phone drops the only copy of a saved text](bug-1560-a-moved-phone-drops-the-only-copy.md) | Fixed | `TestAMovedSendersSavedTextIsHandedInOrReported` |
| 1563 | [A billing machine that once had a node misses renewals](bug-1563-an-empty-folder-hides-renewals.md) | Fixed | `TestABillingMachineWhoseNodeHasLeftKeepsRenewals` |
| 1564 | [A replaced SIM texts at a cut-off core](bug-1564-a-replaced-sim-texts-in-a-cut.md) | Fixed, but for 1476 | `TestNoTextGoesOutThatACoreSavedAfterItsSIMWasReplaced` |
| 1565 | [One burst of DNS questions opens every port to the server's address](bug-1565-a-burst-of-questions-opens-a-host.md) | See its later row | |
| 1561 | [A restore that is given up strands native phones](bug-1561-a-restore-that-is-given-up.md) | Fixed | `TestAPhoneHearsOfARestoreByRadio` |
| 1562 | [A deletion and a power cut erased recent histories](bug-1562-a-snapshot-ahead-of-the-histories.md) | Fixed | `TestAHistoryOutlastsAPowerCutAfterASnapshot` |
| 1640 | [An earlier holder's mark goes with the histories](bug-1640-an-earlier-holder-is-unmarked.md) | See its later row | |
| 1641 | [After a restore, a text that is out of order fails](bug-1641-a-late-first-segment-after-a-restore.md) | See its later row | |
| 1690 | [The simulation took an emergency session for a second owner](bug-1690-an-emergency-beside-a-cut-off-owner.md) | Fixed in the checker | `TestAnEmergencyCallerOvertakesASessionThatACutOffCoreStillServes` |
| 1720, 1721 | [A try at 1471 and 1116 spliced texts](bug-1720-a-try-at-1471-spliced-texts.md) | The try was withdrawn | |
| 1600 | [New credit does not pay for all that follows an overdraft](bug-1600-new-credit-is-not-drawn.md) | See its later row | |
| 1601 | [A bundle's expiry leaves a debt](bug-1601-an-expiry-leaves-a-debt.md) | See its later row | |
| 1640 | [An earlier holder's mark goes with the histories](bug-1640-an-earlier-holder-is-unmarked.md) | Fixed | `TestAnEarlierHolderStaysMarkedThroughARemovalAndARestore` |
| 1930 | [A parcel did not raise its taker to its own level](bug-1640-an-earlier-holder-is-unmarked.md) | Fixed before it was released | `TestAParcelRaisesItsTakerToItsLevel` |
| 1116, 1471, 1542, 1641 | [An application's segments were spliced, or failed](passing-segments-on.md) | Fixed | `TestSegmentsArriveAsTheyWereSent`, `TestSegmentsOutOfOrderPassAtOnceAfterARestore` |
| 916 | [A flash SMS lost its class, and a national number was taken for an international one](passing-segments-on.md) | Fixed | `TestAFlashSMSKeepsItsClass`, `TestANationalNumberIsNotTakenForAnInternationalOne` |
| 1810 | SMPP sent receipts that nobody had asked for, and optional parameters to a client of version 3.3 | Fixed | `TestEachSegmentIsBilledAndReportedAsItAsks`, `TestAClientOfVersion33IsSentNoOptionalParameters` |
| 1205 | [A cut-off core's bytes missed their bundle](rating-versions.md) | Fixed | `TestABundlePaysForAllThatACutOffCoreCarriedUnderIt` |
| 1600 | [New credit did not pay for all that followed an overdraft](rating-versions.md) | Fixed | `TestCreditThatEndsAnOverdraftPaysForWhatTheNextCoreReportsFirst` |
| 1601 | [A bundle's expiry left a debt](rating-versions.md) | Fixed | `TestABundleThatExpiresDuringTrafficLeavesNoDebt` |
| 1520 | [A window's usage was too low if every disk was emptied within it](bug-1520-the-open-window-of-usage.md) | Fixed | `TestAWindowOfUsageOutlastsEveryDisk` |
| 1461 | [A repeated PUT with `replace` undid a later top-up](bug-1461-a-repeated-put-lowered-a-balance.md) | Fixed | `TestARepeatedPUTWithReplaceKeepsALaterTopUp` |
| 776 | [A claim could supersede a confirmed revision](bug-776-superseded-revision-is-taken.md#the-claims-are-deleted) | Fixed | `TestARevisionThatFoundNoMajorityLeavesNoSecondFile` |
| 1805 | With an edge dead, the console said "All well" and showed its subscribers in green. An edge whose core was down looked dead. | Fixed | `TestADeadEdgeIsAProblemAndOneWhoseCoreIsDownIsUnknown` |
| 1806 | After a reload the console's buttons acted on the subscriber that was searched for, and not the one that was chosen. A used address left an administrator's tab signed in. The tiles did not say that they lack calls between phones. | Fixed | `TestAReloadKeepsTheSubscriberThatWasChosen`, `TestAUsedAddressSignsAnAdministratorsTabOut` |
| 1814 | A CSV of cells was refused if its geometry was WKT, or its position was in two pairs of columns | Fixed | `TestACSVWithAGeometryOrTwoPositions` |
| 154 | [A top-up's key works again at another shard](bug-154-top-ups-past-one-message.md) | A stated limit | `TestATopUpsKeyPaysOnceAtEachShard` |
| 159 | [Only one address lists an unanswered top-up](bug-159-console-changes.md) | A stated limit | `TestAnUnansweredTopUpStaysAtItsAddressAndIsNotAddedUnasked` |
| 380 | [A forced revision can be another file's too](bug-380-two-files-of-one-revision-across-a-partition.md) | A stated limit | `TestTwoFilesOfOneRevisionRaiseAWarning` |
| 1474 | [A restore repeats reports](bug-1474-a-restore-repeats-reports.md) | A stated limit | `TestARestoreRepeatsAReportOnceAndNeverAsAFailure` |
| 1800 | [Behind an OpenAirInterface gNB no downlink was billed](evidence-of-loss.md) | Fixed | `TestAGNBThatSwapsItsEchoNumbersIsBilledForAllButACut`, `TestAGNBThatGivesNoUsableAnswerIsServedAndBilledFor` |
| 1801 | [A handover waited for an Echo Response](evidence-of-loss.md) | Fixed | `TestAHandoverWaitsForNoEcho` |
| 1850 | An edge that died within 500 ms of a long stall left downlink from before the stall unbilled. `TestWholeEdgeSeeds` found it, on seed 195. | Fixed, but for 5 ms | `TestAnEdgeThatHasStalledSoonReportsWhatItHadNotProven` |
| 1841 | [A standard UE's uplink of over 1,300 bytes vanished](several-pdu-sessions.md) | Fixed | `TestALongUplinkPacketArrivesInFragments`, `TestTheSenderOfAPacketThatMayNotBeFragmentedIsTold` |
| 1274, 1470, 1476, 1477, 1544 | [A text was acknowledged before its home had it](texts-are-saved-at-the-home.md) | Fixed | `TestASavedTextOutlivesItsPhoneAndItsCore`, `TestNoTextWaitsForACutOffCore`, `TestNoClockDecidesWhetherASendersTextGoesOut`, `TestALateCopyFromAFormerCoreIsNotTaken`, `TestATextThatAnotherHomeMayHaveSentIsReportedAndNotSentAgain` |
| 1420, 1423 | [A UE's RP-ACK lived only in memory](texts-are-saved-at-the-home.md#a-receivers-acknowledgement) | Fixed | `TestAnRPACKInAHandoverOutlastsABriefLoss`, `TestAnEdgeRepeatsAnRPACKUntilItsCoreHasLoggedIt`, `TestAnAcknowledgementInACutOutlivesEveryReplica` |
| 1890 | [A clock's jump made a UE's repeated SMS a new one](texts-are-saved-at-the-home.md#what-was-wrong-on-the-way) | See its later row | |
| 1460 | [A UE with over 64 MiB spent credit twice across a handover](reserved-slices.md) | Fixed | `TestAUESpendsNoCreditTwiceIfItsSourceIsCutOffInAHandover` |
| 1824 | [A call between two UEs with under 64 MiB dropped while the crosslink was out](reserved-slices.md) | Fixed | `TestACallBetweenTwoUEsWithLittleCreditMovesWhileTheCrosslinkIsOut` |
| 480 | [A late count was refused behind 1,024 later branches](bug-480-branches-run-out.md) | Fixed | `TestASessionEndsBeforeItsHomeRunsOutOfRowsForItsBranches` |
| 397 | [A cut-off core's bytes were dated at the handover](bug-397-usage-dated-on-arrival.md#a-first-and-a-last-time) | Fixed, but for a postpaid phone's last second before a loss of cover | `TestBytesKeepTheirDateThoughTheNextCoreReportsThemFirst` |
| 1261 | [A core's wrong clocks had usage charged to the wrong credit](bug-1261-a-cores-wrong-clocks.md#at-level-6) | The charge is fixed, and the record's date is not | `TestACountIsChargedByItsVersionWhateverItsDate` |
| 1990 | [A UE that woke for one PDU session could not use its other](several-pdu-sessions.md) | Fixed | `TestAUEThatWakesGetsEverySessionsBearer` |
| 1802 | [A waiting call was sent to a core that had failed](bug-1802-a-call-was-sent-to-a-dead-core.md) | Fixed | `TestAWaitingCallIsNotSentToACoreThatHasFailed` |
| 908 | [An emergency record named a cell that the caller had left](bug-908-an-emergency-record-named-a-former-cell.md) | Fixed | `TestAnEmergencyRecordFollowsAUEWithinItsGNB` |
| 1226 | [A bar that had been lifted dismissed a roamer](bug-1226-a-lifted-bar-dismissed-a-ue.md) | Fixed | `TestAUEThatHearsOfItsBarAfterTheUnbarIsServedAgain` |
| 891 | [An Xn path switch gave a UE another subscriber's session](bug-891-a-path-switch-took-a-strangers-session.md) | Fixed | `TestAnEdgeThatHasRebootedGivesOutNoIDAgain` |
| 792 | [A starved gNB's lost frames were billed](evidence-of-loss.md#packets-that-the-gnb-refuses) | That part is fixed | `TestPacketsThatAGNBRefusesAreNotBilled` |
| 892 | [A cut of N3 that ends while the edge is away is billed](bug-892-a-one-way-cut-of-n3-was-billed.md) | A stated limit | `TestACutThatEndsWhileTheEdgeIsAwayIsBilledForARoundOrTwo` |
| 1161 | [A UE pays for downlink that the radio loses](bug-1161-loss-behind-a-living-gnb.md) | A stated limit | `TestAUEPaysForWhatItsGNBTookAndNoMore` |
| 1480 | [Downlink that a UE heard goes unbilled](bug-1480-delivered-downlink-goes-unbilled.md) | A stated limit | `TestDownlinkThatAUEHeardGoesUnbilledOnlyWithinItsLimits` |
| 1851 | An edge stalled for a second, woke with its replica dead, and died 150 ms later. What it had delivered 300 ms before the stall went unbilled, and `TestGNBSeeds` failed on seed 36. No edge can report while it is stalled. | The limit and the checker now count running time | `TestGNBSeeds` |
| 1565, 377 | [A crowded host never lapsed](bug-1565-a-burst-of-questions-opens-a-host.md), and [a long guest list was not sent](bug-377-stranger-attaches-again.md) | Fixed | `TestABurstOfQuestionsOpensItsHostForAMinuteOnly`, `TestAPhoneWithAnyNumberOfGuestsListsTheLatest` |
| 1950 | [A UE that changed edges more often than every 20 s never closed its DNS ports](bug-1565-a-burst-of-questions-opens-a-host.md) | Fixed | `TestABurstOfQuestionsOpensItsHostForAMinuteOnly` |
| 218, 823 | [A gateway behind a slow or lossy link left too much unbilled](mirrored-gateway-counts.md) | Fixed where it has a sibling | `TestAGatewayThatIsKilledBehindASlowLinkLeavesLittleUnbilled`, `TestAGatewayThatIsKilledBehindALossyLinkLeavesLittleUnbilled` |
| 1525 | [Phones did not hear of a restore at level 4](bug-1525-some-restores-do-not-reach-phones.md) | Fixed | `TestPhonesHearOfARestoreIfTheyHaveAKeyToCheckItBy` |
| 215, 216, 217, 304, 401, 426, 591, 954, 1146, 1400, and the rest of 218, 823 and 1525 | [No core can fix these](second-reading-of-the-limits.md) | Limits | That page names each |
| 1951 | [An anchor's restart silenced the calls of a gateway whose sibling could not hear it](mirrored-gateway-counts.md#what-failed) | Fixed | `TestNoTroubleOfASiblingCostsACallAFrame` |
| 1970 | [Votes, leases and bars waited in the socket, and for whole turns of packets](priority-queue.md) | Fixed; the rest of 89 is processor time | `TestAShardWhoseSocketsOverflowKeepsItsLeaderAndAppliesBars`, `TestAnEdgeWhoseSocketOverflowsLearnsOfABar` |
| 1971 | [A peer that was only behind was sent no messages](priority-queue.md) | Fixed | `TestMessagesPassTheFramesThatWaitForAPeer` |
| 1812 | [The lab counted the end of a UE's credit as a dropped call](bug-1812-silent-as-credit-ends.md) | The checker was wrong | `TestOnlyAUEsLastSecondOfCreditMayBeSilent` |
| 1811 | [Two holds lasted longer than the manual said](bug-1811-holds-outlast-the-manual.md) | One was the manual's. The other was not reproduced. | |
| 1910 | [An expiry ended the session of a UE that had a little other credit](rating-versions.md#bug-1910-an-expiry-ended-a-ues-session) | Fixed | `TestAUEKeepsItsSessionThroughAnExpiryThatLeavesLittleCredit` |
| 1911 | [Traffic pauses at an expiry that leaves little credit](rating-versions.md#bug-1910-an-expiry-ended-a-ues-session) | **Open** | `TestTrafficGoesOnThroughAnExpiryThatLeavesLittleCredit` |
| 1204 | [A cut-off core was blamed for a fade, and could lose the drop](histories-say-what-was-witnessed.md) | Fixed | `TestAFadeAtACutOffCoreIsBlamedOnTheRadioWhoeverRestarts` |
| 1803 | [Moves were missing from histories](histories-say-what-was-witnessed.md) | Fixed | `TestEveryMoveIsInItsHistory` |
| 1804 | [A dead edge's drops were blamed on the radio](histories-say-what-was-witnessed.md) | Fixed; data that is lost elsewhere has no line | `TestHistoriesBlameALostEdgeForJustWhatItCost` |
| 1931 | [A core's short stall was blamed on the radio](histories-say-what-was-witnessed.md) | Fixed | `TestACoreThatStallsDoesNotBlameTheRadio` |
| 1825 | [A gNB that used its second address was aborted](sctp-as-a-value.md) | Fixed in the edge's own SCTP | `TestAPeerMayUseItsSecondAddressAndNoOther` |
| 1807 | The lab did not count a dropped emergency call whose caller had no credit, and let the standard storm lose 17,000 frames | Fixed in the checker | The tale "neither a bar nor an empty balance excuses the silence of an emergency call" |
| 1808 | The README's 22 ms was said to include a retune, and three design pages were out of date | Fixed in the manual | |
| 2010 | A subscriber that was created again under an IMSI got a rating version ahead of its profile, so its first attach raised the version that the API had answered with. The audit's `changes_last` showed it. | Fixed | `TestTheNextHolderOfAnIMSIAttachesUnderTheVersionThatItWasCreatedWith` |
| 2011 | [A gateway node with an old file drew the downlink, and sent it to the old anchor](bug-1813-the-audit-routed-by-its-first-file.md#a-wrong-guess-that-was-a-bug-too-2011) | Fixed | `TestAGatewayThatMissedAMoveOfAnchorsDrawsNoDownlinkUntilItHasCaughtUp` |
| 1813 | [Calls were silent at a core's removal](bug-1813-the-audit-routed-by-its-first-file.md) | The audit's data network was wrong | `TestARouteIsWithdrawnWithTheCoreThatAnchorsItNow` |
| 2090 | A character that two segments share reached an application's inbox, its SMPP client and a backup as two U+FFFD. gob passes over unexported fields, and the test had left it out. | Fixed | `TestSegmentsArriveAsTheyWereSent` |
| 2092 | The changelog offered `--country-code` to a Kannel that sends international numbers with no `+`. Its texts then went to +4444…, and by default it asks for no receipt. | Fixed in the changelog; a real Kannel was run with the new step | |
| 2093 | With `--country-code 44`, a text to 07700900123 was taken, and went to +4407700900123 | Fixed: it is refused | `TestANationalNumberIsNotTakenForAnInternationalOne` |
| 2091 | No step of the upgrade restarted `baton text smpp`. After `finalise`, one of 0.7.0 delivers each segment as a whole text, and loses a character that two share. | Fixed in the steps, and in what `finalise` prints | `TestFinaliseNamesUnboundTokensThoughANodeIsStopped` |
| 2094 | Replacing an edge of 0.7.0 leaves its UEs' last downlink unbilled: 10 and 11 frames of a call in two runs, and 5 and 6 kB of data over three replacements. A prepaid UE had 55 kB held. | Stated in the guide; an edge reads no checkpoint of another release | |
| 2050 | [A verdict was dropped if its UE had deregistered, so a cut of N3 was billed](second-reading-of-level-6.md) | Fixed before it was released | `TestAVerdictCountsThoughItsUEHasDeregistered` |
| 2051 | [A verdict that is 2 s late is ignored](second-reading-of-level-6.md) | **Open** | `TestAVerdictCountsHoweverLateItComes` |
| 2052 | [After its machine's restart, an edge billed a whole cut of N3](second-reading-of-level-6.md) | Fixed before it was released | `TestDownlinkThatACutOfN3LosesIsNotBilled` |
| 2053 | [A short cut had a delivered SMS refused](second-reading-of-level-6.md) | Fixed before it was released | `TestNoSMSIsRefusedWhoseAnswerAShortCutHasTaken` |
| 2054 | [A count that is overtaken across two sales leaves a debt](second-reading-of-level-6.md) | **Open** | `TestCountsThatAreOvertakenAcrossTwoSalesLeaveNoDebt` |
| 2055 | [A source edge that is cut off from its core too lets a UE overdraw](reserved-slices.md#who-ends-the-reservation) | **Open**, by the code | |
| 2056 | [A whole long text can get the reference of its sender's own segments](passing-segments-on.md) | Fixed | `TestAWholeTextHasNoReferenceOfSegmentsThatItPassesBetween` |
| 2130 | A test of the console failed because another socket took the port that it had picked | Fixed in the test | |
| 2070 | A UE's answer to one challenge of a fetch was judged against the next, and it lost its session. Seed 50 of `TestGNBSeeds` had two edges with copies of it; a slow N2 does the same. | Fixed | `TestALateAnswerToAChallengeCostsNoUEItsSession` |
| 2071 | Another machine, at an address that a gNB only listed, ended the gNB's association by its answer to a HEARTBEAT. Linux's SCTP in a guest showed it after a cut of 0.5 s. | Fixed in the edge's own SCTP | `TestAStrangerAtAListedAddressEndsNoAssociation` |
| 2072 | A gNB that had missed a session's release refused its ID until the UE went idle | Gone with [UE retention](resuming-an-edge.md#what-went) | None |
| 2073 | A gNB that answered 10 Echo Requests a second, or one, had 2 of about 760 packets billed. To bill in spite of skipped requests would also bill a lossy N3, so the requests must follow the gNB's pace, which changes rounds and verdicts. | Open | `TestAGNBThatLimitsItsEchoResponsesIsServedAndBilledFor` |
| 2131 | `TestEdgeSeeds` seed 86 found 1,200 bytes unbilled. A core had lost a frozen source's last report, and the simulation's stand-in for an edge never gave up that idle move, as a real edge does after 10 s. The counts follow the thaw. | The stand-in was wrong | `TestEdgeSeeds` |
| 2132 | A history called a bundle's used bytes unused, since its line is written before the last of them are billed | The line now says "at most". The exact figure is **open** | |
| 2074 | A path switch was lost with a killed edge, whose successor took the UE for connected at the source. One packet drew an Error Indication, and was lost. | Open | Seed 237 of `TestUEsAreReachableAfterAnyLoss`, the only one of 600 |
| 2012 | [A registration hung for 10 s if the home's message with its keys was lost](bug-2012-an-edge-never-got-its-keys.md) | Fixed | `TestARegistrationEndsSoonAfterACutAtAnyOfItsSteps` |
| 1831 | [An idle UE's context lay at a cut-off plane](bug-1831-an-idle-ue-behind-a-cut-off-plane.md) | Fixed | `TestAnIdleUEIsReachedAfterItHasLeftAPlaneThatIsCutOff` |
| 2013 | [A call that resumed was refused by a shard that had just been replaced](bug-2013-a-call-was-refused-by-a-closed-shard.md) | Fixed | `TestACallResumesAtAShardThatItsPhoneKnowsOnlyAsAnnounced` |
| 2015 | [A barred UE's address was given out before starved edges had told it](bug-1316-untraced-with-standard-ues.md#more-tries-on-two-processors) | **Open**, seen once | None |
| 2095 | After about one start in five, in 0.7.0 too, `baton status` called a healthy edge silent, once for 10 s. Its report and its request for the coverage plan are each sent once a second, and each was left out while any bulk message was unacknowledged. On real processes that was the request. In the test, where the edge's heartbeat is in step too, the edge got no plan either. The first guess, to leave one out only while another is unsent, would still starve the request whenever both fall in one turn. | Fixed: both are always sent | `TestAReportAndARequestForThePlanDoNotKeepEachOtherOut` |
| 1809 | [`standard-storm` stranded UEs more often than 0.6.0's did](bug-1809-stranded-ues.md) | None in ten quiet runs. A slower machine still strands them: see 671. | `TestKnownTheStandardStormMeetsItsBounds` |
| 2030 | [An edge read the stale packets that it spared from a cold cache, so a stall became a collapse](bug-1809-stranded-ues.md) | Fixed. It was a cause of 1511. | `TestStalePacketsAreFetchedAheadThoughSomeAreShed`, for the downlink |
| 2031 | [A call's books grew with its edge's lateness, until they left their ring](bug-1809-stranded-ues.md) | Fixed | `TestFurtherUnprovenRoundsTakeAWordEachAndAreReadBack` |
| 2133 | [Reordered Echo Responses leave downlink unbilled](first-check-of-level-6.md#seen-at-the-edge-and-not-traced) | **Open** | |
| 1890 | [A clock's jump made an SMS that was repeated at another edge a new one](texts-are-saved-at-the-home.md#what-was-wrong-on-the-way) | Fixed | `TestAPromptRepeatIsDroppedWhateverTheClocksSay` |
| 1640 | [A record of 0.7.0 passed for the present holder's once the histories were gone](bug-1640-an-earlier-holder-is-unmarked.md) | Fixed | `TestAnOldRecordsHolderIsUnknownIfTheHistoriesBeginAfterIt` |
| 1804 | [An edge that died with its shard's leader was dated from the election](histories-say-what-was-witnessed.md) | Fixed; lost data has no line, which the limits say | `TestHistoriesBlameALostEdgeForJustWhatItCost` |
| 1835 | Path Switch Request Acknowledge gave a gNB the real algorithms of a caller with no SIM, which shares no key with it. | Fixed: it gives those that the admission gave | `TestAnXnHandoverLeavesSecurityOffForACallerWithNoSIM` |
| 1485 | [A roamer could not be rescued](bug-1485-a-roamer-cannot-be-rescued.md) | Fixed | `TestARoamerIsRescued` |
| 2051 | [A verdict that was 2 s late was ignored](handovers-as-records.md#a-late-verdict) | Fixed | `TestAVerdictCountsHoweverLateItComes`, `TestAVerdictOutlivesARestartOfEitherEdge` |
| 2073 | [A gNB that limited its Echo Responses was hardly billed](a-limit-is-not-a-cut.md) | Fixed | `TestAGNBThatLimitsItsEchoResponsesIsServedAndBilledFor` |
| 2133 | [Reordered Echo Responses left downlink unbilled](a-limit-is-not-a-cut.md#reordering) | Fixed | `TestAGNBThatReordersItsEchoResponsesIsBilledForAllButACut` |
| 800 | [More Echo Requests than the standard allows](a-limit-is-not-a-cut.md#for-a-second-reader) | A limit; a gNB that objects is asked once a minute | `TestAGNBThatEnforcesTheStandardsRateIsAskedAtThatRate` |
| 891 | [An ID could outlast the serials, or every disk](bug-891-a-path-switch-took-a-strangers-session.md) | Fixed; the rest is a limit | `TestNoConnectionOutlastsTheSerials`, `TestAnEdgeThatKnowsOfNoSerialSwitchesNoPathWhileAGNBMayHoldAnother` |
| 1837 | The edge decoded and coded RAN Status Transfer again, and the library changed a bitmap of 50,001 bits. | Fixed: its bytes are relayed | `TestARANStatusIsRelayedAsItCame` |
| 915 | [An unknown NGAP extension lost its message](bug-915-an-unknown-extension-loses-a-message.md) | Fixed | `TestAnUnknownExtensionThatMayBeIgnoredIsPassedOver` |
| 1316 | [A phone and UEs failed the roll call](bug-1316-untraced-with-standard-ues.md#thirty-more-tries-and-the-trace) | Traced: the judge's fault, which is fixed, and starved edges | `TestAPhoneThatFoundNoAddressDuringTheRollCallMayMissIt` |
| 2015 | [A barred UE's address was given out before it was told](bug-1316-untraced-with-standard-ues.md#thirty-more-tries-and-the-trace) | Fixed | `TestABarredUEKeepsItsAddressIfAnotherEdgesRefusalNeverReachesIt` |
| 2260, 2261 | [Starved edges left packets unbilled, and lost sessions](starved-edges.md) | Fixed | `TestStarvedEdges` |
| 2262 | [Starved edges stranded credit](bills-last-remainders.md#2262-what-nine-starved-audits-showed) | One cause is fixed, and 2522 was another | `TestWhatADeadEdgeHadNotReportedIsHeldUntilItIsHeardOrRetired` |
| 2523 | [A phone that stated its spend and then lost its memory overdrew by its open uplink](bills-last-remainders.md#2262-what-nine-starved-audits-showed) | Fixed. [The rest is a limit](a-slow-edge-and-the-last-packets.md#2523s-rest-is-no-fault-of-its-own) | `TestOpenUplinkStaysHeldWhileTheBillLacksWhatItsPhoneHasSpent` |
| 2524 | [Unbilled downlink on starved processors](late-proof.md) | Fixed for a deposed member's read of N3, and for its last piece if it wakes within 2 s. The rest is **open** | `TestAMemberThatWasPausedInATurnLeavesN3ToItsSuccessor`, `TestADeposedMemberSaysWhetherItsLastPieceLeft` |
| 2263, 2264 | [An address for nobody, and two changed frames](bug-1316-untraced-with-standard-ues.md#thirty-more-tries-and-the-trace) | Seen once each; both fit the audit's own limits | None |
| 1822 | [A call died with the core that it had just been handed to](bug-1822-a-way-back.md) | Fixed. A cut within 200 ms of the command, or after it, is a limit. | `TestAStandardCallOutlivesTheCoreThatItIsHandedTo` |
| 1834 | A holder took only a protected answer to its challenge, so a UE like OpenAirInterface's was stranded. That UE has also dropped its old K_AMF. To pass the vector to the asker would save one challenge, but would be more state for both edges to keep through a restart. | Fixed: the context is marked as shared, so its next edge changes the keys by a rescue | `TestAUEThatAnswersAChallengeInPlainWakesUnderAnyEdge` |
| 1821 | [The end of a call crashed OpenAirInterface's gNB](bug-1821-the-end-of-a-call-crashed-a-gnb.md) | Fixed | `TestOnlyAnIMSSessionsVoiceFlowIsReleasedAtItsGNB` |
| 1836 | The edge did not read NG-RAN-RCU, and went on giving gNBs a radio capability that the UE had withdrawn. | Fixed | `TestPeersThatDifferFromTheUsual` |
| 1828 | A registration update with no follow-on request kept its connection, which the UE left after 10 s without a word. | Fixed: it is released at Registration Complete | `TestPeersThatDifferFromTheUsual` |
| 2054 | [A count that was overtaken across two sales left a debt](rating-versions.md#bug-2054-a-late-count-displaces-later-ones) | Fixed | `TestTheOrderOfCountsChangesNoPart` |
| 2132 | A history gave only an upper bound for what an expired bundle had left | Fixed: each late bill records the expiry again, and a reader takes the least | `TestAnExpirysLineHasWhatLateBillsHaveLeft` |
| 480 | [A session ended after 512 failed handovers, however old](bug-480-branches-run-out.md#only-recent-branches-count) | Fixed; 512 recent ones are a limit | `TestASessionOutlastsAnyNumberOfBranchesUnlessACoreIsAway` |
| 397 | [A postpaid phone's last second before a loss of cover was dated at its return](bug-397-usage-dated-on-arrival.md#a-postpaid-phones-last-second) | Fixed | `TestAPhonesLastDownlinkBeforeAFadeKeepsItsDate` |
| 1261 | [A leader with no answer from its home misdated usage](bug-1261-a-cores-wrong-clocks.md#at-level-6) | Fixed | `TestALeaderWithNoAnswerYetDatesUsageRightly` |
| 1911 | [Traffic paused at an expiry that left little credit](rating-versions.md#bug-1911-the-pause-at-an-expiry) | Fixed, but after a rescue or two changes in one cut | `TestTrafficGoesOnThroughAnExpiryThatLeavesLittleCredit` |
| 2055 | [A source edge that was cut off from its core too let a UE overdraw, and any absent core kept its slice](reserved-slices.md#bug-2055-the-wrong-witness) | Fixed; a cut of over 10 minutes is a limit | `TestAUESpendsNoCreditTwiceIfItsSourceIsCutOffFromItsOwnCoreToo` |
| 999 | [Credit was held after a rescue](bug-999-credit-is-held-after-a-rescue.md#at-level-6) | Fixed for an edge that restarts, and for uplink that arrived. Two parts are limits. Uplink to a phone that never arrived is **open** | `TestARescuedUEHasNothingHeldForWhatAnotherHasTaken` |
| 2265 | [A bar took 5.4 s beside conditional handovers](serving-until-the-ue-leaves.md#what-the-tests-found) | Fixed: the source ends that handover | `TestAUEThatHasItsCommandIsDeregisteredSoonAfterItsBar` |
| 1826 | [A call dropped in a conditional handover](serving-until-the-ue-leaves.md) | Fixed | `TestACallLosesNoFrameInAConditionalHandover` |
| 2683 | A UE that had its next command just after it had arrived was unserved until it left: the home withdrew the spare that it had woken, to open the next | Fixed: that spare becomes the grant | `TestAUEHasItsNextCommandBeforeItsHomeHearsOfTheLast` |
| 2543 | A history listed a drop if a target edge stalled just before a call came, though its source had served it meanwhile | Fixed: the last state says how long the UE stayed | `TestAStallBeforeACallLeavesIsNoDropInItsHistory` |
| 2548 | `conditional-storm` misses its bound on the gap | **Open** | None |
| 2547 | [A forwarded frame came after its UE's credit had ended, and was billed](a-slow-edge-and-the-last-packets.md#bills) | Fixed: the session's release waits for it | `TestAUEKeepsTheCreditOfAForwardedFrameThatComesAfterTheRestIsSpent` |
| 2546 | [A source that had stalled delivered under the old epoch](bug-4003-old-packets-left-after-a-rescue.md) | **Open** only for a pause just before the system call | `TestDataThatReachesTheOldGNBLateIsNeitherHeardNorBilled` |
| 2545 | A busy target went on without the last state of a call that had stopped sending, as one does whose credit has just ended. It then held the last bytes for the source, and the UE was neither served nor told. | Fixed: both edges take the same UEs for calls | `TestTheLastStateOfAUEThatOnlyListensPassesOtherMessages` |
| 2544 | A source sent downlink after a UE that left at once. A stall could hold that up until the target had gone on, which breaks `single_owner`. | Fixed for ordinary handovers: downlink pauses at every command | `TestNothingIsSentAfterAUEThatLeavesAtOnce` |
| 2542 | A successor could garble a request for a session that had crossed Handover Command, so that the UE had to repeat it | Fixed: it is copied out of its record | `TestARestoredRequestOutlivesALongerRecord` |
| 2541 | A call that moved at short notice could lose a frame: no copy was asked for if the offer came before the secret | Fixed: the target edge always asks | `TestACallThatMovesAtShortNoticeLosesNoFrame` |
| 2540 | [A target's spare grant was given back while it waited for its UE](serving-until-the-ue-leaves.md#what-the-tests-found) | Fixed | `TestACallMayLeaveLongAfterItsCommand` |
| 507 | [A call dropped if an edge was killed in mid-handover](handovers-as-records.md) | Fixed | `TestACallOutlivesAKillOfEitherEdgeInMidHandover` |
| 2074 | A path switch was lost with a killed edge. The association now outlives the process, so the successor reads the request. | Fixed | The same, over Xn |
| 2230 | [Forwarded packets that a takeover delays are lost, and billed](handovers-as-records.md#forwarded-packets) | A [limit](../docs/reference/limits.md#billing) | `TestACallOutlivesAKillOfEitherEdgeInMidHandover` |
| 1840 | "IMS voice over PS" was not offered, so a phone that is set for voice left the cell. | Fixed, now that [a call works](hss-and-rx.md) | `TestIMSVoiceIsOfferedToThoseWhosePlanHasVoice` |
| 1827 | A UE whose session ended because its subscriber had registered afresh was paged under its old name for an hour, through every edge. The home has dropped the old session by the time that an edge asks, and so cannot say why it ended. A note to all edges at each registration would cost every registration. | Fixed: the old edge asks the others once, by IMSI. A name that is only on disk still gets two pages after its UE has answered, since nothing links it to the new registration. | `TestAUEThatHasRegisteredAfreshIsNotPagedUnderItsOldName` |
| 1829 | A request for DNS servers by IPCP got no answer by IPCP. Open5GS answers with Configure-Ack; RFC 1877 gives the addresses in Configure-Nak, and so does the edge. | Fixed | `TestWhatASessionRequestMayAskFor` |
| 1832 | A repeated session request drew Setup, Release and Setup. An always-on request got no indication, another SSC mode or slice was silently replaced, and T3591 and T3592 were 6 s. | Fixed | `TestWhatASessionRequestMayAskFor` |
| 1833 | [Nothing showed how full an edge was](how-full-an-edge-is.md) | Fixed | `TestHowFullALoopIs`, `TestAnOverloadedEdgeIsAProblem` |
| 2231 | [A target's successor gave up on a last state that was being sent again](handovers-as-records.md#what-a-successor-does), and a call was silent for 262 ms | Fixed | `TestATargetsSuccessorWaitsForTheLastStateToBeSentAgain` |
| 2290 | [Uplink to a phone that lost its cover was dated at that one's return](bug-397-usage-dated-on-arrival.md#bug-2290-the-same-for-the-phone-that-sent-those-packets) | Fixed | `TestUplinkToAPhoneThatFadesKeepsItsDate` |
| 2266 | The lab blamed silences on a mirror, whose packet loop does not run. | Fixed | `TestAMemberThatStandsByExplainsNoSilence` |
| 2094 | `baton upgrade` ended an edge of 0.7.0 with SIGUSR1, which leaves its last counts to a successor that cannot read them. | Fixed: it is stopped for good if either binary is below level 6. What was on its way for a prepaid UE, 1.5 to 3.6 kB of a call, is held as for any phone that loses power. | `TestReplacingAnEdgeOfTheLastReleaseLosesNoUsage` |
| 1820 | [A restart of an edge aborted its associations](n2-between-processes.md) | Fixed | `TestN2IsHeldBetweenTwoProcessesAndShutDownAfterTheLast`, `TestAnEdgeThatIsStoppedOrKilledKeepsItsSessions` |
| 1823 | A stop just after a UE had left silenced the other calls for 1.6 s. That UE reports only after it has lingered, and the edge waited for that with its calls' books closed. | Fixed: it waits first, while it serves | `TestAnEdgeThatStopsSilencesNoCallForAUEThatHasJustLeft` |
| 2170 | [The edge's own SCTP would have dropped every packet of a Linux gNB on loopback or veth](n2-between-processes.md#traps), which leave the checksum at zero | Fixed | `TestWithLinux` |
| 2291 | A UE with no credit left was rescued from a checkpoint that had some. The home had nothing to hold, so it fed no profile, and a grant from before that spend carried a packet: seed 70115 of `TestRehomingSeedsWithEdges` | Fixed: each rescue begins a profile | `TestARescuerTakesNoOfferFromBeforeItsUEsCreditRanOut` |
| 1160 | [A dead edge's machine dropped its calls](edge-pair.md) | Fixed, for an edge with a mirror | `TestACallOutlivesItsEdgesMachine`, `TestAPairKeepsItsCallsWhateverBefallsAMember` |
| 2140 | [A yield hung if the witnesses had just restarted](edge-pair.md#what-the-simulation-found) | Fixed | `TestAYieldThatNoWitnessCanGrantIsARestartInPlace` |
| 2141 | The host committed a turn without the UEs' own records | Fixed | `TestAPairKeepsItsCallsWhateverBefallsAMember` |
| 2232 | [Last states that were sent again queued behind a storm's other messages](handovers-as-records.md#what-a-successor-does), and calls dropped when both edges restarted | Fixed | `TestALastStateThatIsSentAgainOvertakesTheBacklog` |
| 2200 | A UE waited 3 s if the edge that was fetching it was taken over just as the holder's challenge came | Fixed: the holder repeats it | `TestASuccessorGoesOnFromEveryTurn` |
| 2201 | A successor refused a roamer because it had not heard a home yet | Fixed | The same |
| 2202 | A standby edge's copies were not records, so a takeover ended a rescue | Fixed | The same |
| 2292 | A new shard's third replica had yet to get its first entry when another lost its disk. It was taken for a second empty disk, and the shard waited for `--accept-loss`: seed 42 of `TestMirroredSeeds` | Fixed: a disk is empty if it has no term, and not if it has no entry. To exempt only a replica that has not restarted was not enough | `TestOneLostDiskStallsNoShardBesideAReplicaThatHasYetToGetAnEntry` |
| 2350 | AAR was answered by the flow of the last call, while that was being removed, so a full gNB could not refuse the new one. 4 runs of 20 showed it. | Fixed | `TestAGrantIsNotAnsweredByAFlowThatIsBeingRemoved` |
| 2267 | [Credit was held after a UE restarted under another edge](bug-2267-credit-was-held-after-a-restart-under-another-edge.md) | Fixed | `TestNoCreditStaysHeldForAUEThatRestartsInACallUnderAnotherEdge` |
| 2233 | A UE spoke under an edge that the plan had not named, and the plan moved its context to a third while it was being challenged. The fetch waited a second for its next round. | Fixed: the holder tells those who have asked that the UE has left | `TestAFetchFollowsAUEThatThePlanMovesMeanwhile` |
| 2268 | A UE that lost its radio just as a wrong move was announced was served after 1.4 s, where the audit allows 1 s. Two epochs went unused, which suggests a failed move, and not 2233. | **Not traced.** 370 simulated runs with about that timing took 314 ms at most. | Seed 202 of the audit's `edge_cores`, once, on a busy machine |
| 2269 | The audit called a UE stranded that sent two packets, 5.6 s apart, and lost both. Its texts went through between them. Many other phones lost uplink when it lost the second, just after a ground node crashed. | **Not traced.** It may be two separate losses. | Seed 205 of the audit's `edge_cores`, once, on a busy machine |
| 2270 | [A local call's uplink was 1,408 bytes short after a handover and a planned restart](pairs-in-the-lab.md#bug-2270-a-local-calls-uplink-was-1408-bytes-short) | Fixed: a verdict that comes after it was overdue has a checkpoint taken | `TestASuccessorGoesOnFromAReceiptThatALateVerdictHasProven` |
| 2203 | The simulation's checker took a shard to keep its quorum for a second after its last commit, and so allowed less than is promised: seed 222 of `TestWholeEdgeSeeds` | Fixed | That seed |
| 2400 | Both members were stopped, the witnesses restarted, and the former mirror began afresh. When the other came back, its old records outranked those in use, and every UE lost its session. Only the witnesses had known its tenure. | Fixed: a beginning's tenure is at least the date. A wrong clock leaves it as it was. | `TestAMemberThatReturnsWithOldRecordsRefusesNothingAndGivesWay` |
| 2401 | After a change of a pair's `core`, `baton restart` took the mirror first, and waited for a pairing that only the other's restart allows | Fixed | `TestAPairIsRestartedInFrontOfAnotherCore` |
| 2402 | A member announced the MAC address that its interface had had at its start, so after a change nothing reached the edge | Fixed | `TestAMemberFollowsItsInterfacesMACAddress` |
| 2403 | `baton status` listed every mirror under the release "earlier" | Fixed | `TestAPairKeepsItsCallsWhateverBefallsAMember` |
| 2404 | The guide did not say that to retire a pair's first node retires the edge, nor how to move a member | Fixed in the guide | None |
| 2406 | A member that came back from a cut with old records overheard the live association, and aborted it, in the millisecond before it gave way | Fixed: it refuses nothing until it has been answered | `TestAnUnknownAssociationIsAbortedUnlessItMayBeTheOtherMembers` |
| 2405 | An active member that was heard and heard nothing, or that had lost only its core, kept the edge from a sound mirror for as long as that lasted. The deaf one won its claim and never knew. | Fixed: the mirror takes it for silent, and an active member's claim costs one more round trip to the witnesses | `TestTheMirrorTakesOverFromAMemberThatIsDeafOrHasLostItsCore` |
| 2407 | For 10 s after an edge was killed, the edge of a restored federation could not start at its N2: the keeper of the old sockets had it | Fixed: a keeper that only waits lets go when it is asked | `TestAnotherEdgeGetsN2FromAKeeperThatOnlyWaits` |
| 2380 | A call's interval that began before its gNB's first packet named no gNB, so a successor billed that interval's unproven frames. Found by reading, within the hour. | Fixed: a path has its gNB's ID from the start | `TestASuccessorBillsNoFrameThatWentToAGNBWhichHadHadNone` |
| 2420 | [A source's successor left 20 ms of a forwarding UE's downlink unbilled](second-reading-of-the-pair.md#two-changes-that-were-undone) | Fixed | `TestACallOutlivesAKillOfEitherEdgeInMidHandover` |
| 2421 | [A successor took a gNB for dead if their association had ended with the last process](second-reading-of-the-pair.md#two-changes-that-were-undone) | Fixed | `TestEdgesThatFail` |
| 2422 | [A takeover could leave a whole backlog unbilled](bills-last-remainders.md#2422-a-turn-leaves-in-pieces) | Fixed; the last piece is a limit | `TestATakeoverLeavesOnePieceOfABacklogUnbilled` |
| 2423 | [The audit allowed a takeover a packet on each side of its silence](second-reading-of-the-pair.md#changes-that-accept-more) | Fixed | `TestWhatAnEdgesFaultAllows` |
| 2424 | [A promise of `skews` allowed a slow answer's error in every run](second-reading-of-the-pair.md#changes-that-accept-more) | Fixed | `spec/run skews` |
| 2425 | [Rounds that a gNB had answered went unbilled if it died just after a lost request](second-reading-of-the-pair.md#two-changes-that-were-undone) | Fixed | `TestWhatAGNBHasAnsweredForIsBilledThoughItDiesJustAfterALostRequest` |
| 2055 | [A cut of over 10 minutes still let a UE overdraw](bills-last-remainders.md#2055-no-time-frees-an-edges-downlink) | Fixed | `TestAUESpendsNoCreditTwiceHoweverLongItsOldEdgeIsCutOff` |
| 2520 | So did a rescue or a new registration beside such a cut, and a cut of a minute if the session ended after a handover with no last state | Fixed, with 2055 | The same |
| 2521 | An edge gave up its counts after 30 minutes with no answer, though a home takes them for a week | Fixed | The same |
| 891 | [An ID can be another edge's after the federation has passed 63 cores](bug-891-a-path-switch-took-a-strangers-session.md) | Fixed | `TestAnEdgeOfAGrownFederationGivesOutNoOlderEdgesID` |
| 2073 | [A large quota of Echo Requests was still taken for a cut](bills-last-remainders.md#2073-a-trial-as-long-as-the-last-run) | Fixed; one that is set later is a limit | `TestAGNBThatLimitsItsEchoResponsesIsServedAndBilledFor` |
| 1804 | [Lost data has no line in a history](second-reading-of-the-pair.md#bugs-that-were-closed-as-limits) | **Open** | None |
| 2440 | Each Rx request had a goroutine of its own, so a session's ran in any order. An STR just behind its AAR got 5002 and the flow stayed for 3 minutes, in 30 tries of 30. Of two AARs the older won, in 20 of 20. | Fixed | `TestThePolicyFunctionAnswersRx` |
| 2441 | After two quick handovers, every call of a UE was refused for room. The test gNB had sent Handover Required before its own Handover Notify, got Error Indication, and has no timer to end that handover. | It was the product's: see 4221 | None |
| 2442 | A handover ended the removal of a voice flow that the UE had already made. Its context still had the flow, so the next call was granted with none, and the target held radio for 10 s. | Fixed: the flow is in doubt until the UE answers, as a rate is | `TestCallsThatCrossHandoversGetTheirFlowsAndLeaveNone` |
| 2443 | An RTR that is owed to an absent S-CSCF is dropped when another takes the subscriber. | **Open:** a row has one S-CSCF, and no call is routed to the former | None |
| 2630 | A saved SMS got RP-ERROR 50 when its UE repeated it after an emergency registration, and was delivered | Fixed: the home judges every repeat, and a barred UE's gets no answer | `TestASavedSMSIsNotRefusedAfterAnEmergencyRegistration` |
| 2631 | The keys of a refused PUT stayed in the log until it had grown, and so did those of a repeat that came after a deletion | Fixed: any entry with keys that the home does not hold asks for a snapshot | `TestASnapshotSoonFollowsTheErasureOfKeys` |
| 2632 | The SMPP server asked only once to take the letters that had passed a refused one, so a delivered text could be reported as expired | Fixed | `TestALetterThatHasPassedAnotherIsTakenThoughTheFirstRequestFails` |
| 2633 | `text smpp` and `text inbox --follow` learnt of a revocation only from their directory, and went on showing that node their token | Fixed: they ask the nodes every 5 s | `TestAnApplicationsMachineHearsOfARevocation` |
| 2634 | `subscriber add` and the API quoted a key that was given as an IMSI, a number, a core or a flag: 10 of 13 such mistakes | Fixed | `TestNoErrorShowsAMisplacedKey` |
| 2635 | A UE that had sent to a free destination could not be handed over or restored. The last field of its state was there only if bytes followed, and more fields were then added. | Fixed before it was released | `TestSignallingIsNoWayToHaveFreeData` |
| 2636 | Just after `finalise`, a text that its home had taken was also reported as `unconfirmed`, when a copy came from a core that was still at level 5. Seed 36 of `TestTextingSeedsThroughAnUpgrade` found it. | Fixed: a run notes the last part that it has passed over | `TestAnOldCoresCopyOfATextThatHasGoneOutIsNotReported` |
| 2637 | The audit called a text lost that waited in a mailbox. It had counted that place for an earlier text, which a deletion had taken, and whose report waited too. | Fixed: a mailbox holds the latest | Two records of `edges` on starved processors, judged again |
| 2638 | A successor forgot a UE that had missed its session's end, if its gNB set up again before its connection was restored | Fixed | `TestASuccessorGoesOnUnseen`, and `TestGNBSeeds` 14 |
| 2444 | [Kamailio took the next holder of an address for the last, and kept an old number](hss-and-rx.md#who-has-an-address-now-bug-2444) | Fixed | `TestKamailioKnowsWhoHasAnAddressAndANumberNow` |
| 2445 | A node that answered 3004 withdrew its order, and so ended the grant that the P-CSCF had then got from another node: 3 calls of 4, at an edge that was down for 5 s. The model has one author. | Fixed | `TestANodeThatGivesUpEndsNoGrantOfAnother` |
| 2446 | OpenAirInterface's UE keeps both sessions through a handover, also in a call. Any later PDU Session Resource Modify costs it its radio: the target gNB repeats `reconfigurationWithSync`, and then ignores the preamble. Before a handover, flows come and go with no loss. | OpenAirInterface's; the guide says so | None |
| 2447 | A gNB refuses a new flow while it hands its UE over, so a call that was dialled during an Xn handover was refused for room. | Fixed: a refusal stands after 300 ms, and the next gNB is asked meanwhile | `TestCallsThatCrossHandoversGetTheirFlowsAndLeaveNone` |
| 2448 | An unknown AVP of the IETF with the M bit gets no 5001, and a second User-Name no 5009. | A limit, now stated: the server has no dictionary | None |
| 2408 | A retired mirror that was started with its old file could take the edge over, and keep its only member waiting | Fixed: no witness answers it | `TestOnlyAMemberInServiceIsAnswered` |
| 2409 | On a link, 4 in 10 emergency calls were silent for 320 to 445 ms at a takeover. The successor's first turn left ahead of its ARP, so a near core answered the dead member. A call whose checkpoint had no flow held its voice, did not count as a call, and asked again only after 300 ms. | Fixed twice over: ARP goes first, which alone left none of 64 over 85 ms, and such a call asks again after 70 ms. Only the second has a test. | `TestAnEmergencyCallOutlivesATakeoverWhoseFirstAnswerIsLost` |
| 2204 | [After a takeover, a call between two UEs of one edge waited for its core's answer](resuming-an-edge.md#calls-between-two-ues-of-one-edge-bug-2204) | Fixed; it still hears its own delay, which is a limit | `TestASuccessorGoesOnUnseen` |
| 2205 | A test gNB swallowed a first message while it was being set up, and its UE waited 15 s | Fixed | The audit's schedule `edges` |
| 2206 | [A slow edge kept its calls on a dead replica](resuming-an-edge.md#a-slow-edge-kept-its-calls-on-a-dead-replica-bug-2206) | Fixed | `TestABeamWithLongTurnsFindsADeadReplicaAndNoLiveOne` |
| 2207 | [A fetch that crossed takeovers of both edges could lose its session](starved-edges.md#a-session-was-lost-2261-2207) | Fixed | `TestStarvedEdges` |
| 2208 | A packet whose refusal reached a successor was billed, if its tunnel had been closed or was yet to be restored | Fixed: closed tunnels are records. A refusal that no edge hears is a limit. | `TestPacketsWhoseRefusalReachesASuccessorAreNotBilled` |
| 2142 | [A full edge's successor restored data UEs for its stale backlog, while its calls waited](edge-pair.md#the-backlog) | Fixed | `TestEdgesThatFail` |
| 2142 | [A full edge's successor restored data UEs for its stale backlog, while its calls waited](edge-pair.md#the-backlog) | Fixed, but `edge-deaths` still drops calls at full size | `TestRestarts` |
| 2143 | [A planned restart yielded to a mirror whose heap was not prepared](edge-pair.md#the-backlog) | Fixed | None: it shows only in timing, in `edge-deaths` |
| 2460 | An SMS came again if its UE acknowledged it in a cut, and deregistered as that ended: the goodbye passed the RP-ACK's next repeat, and ended the repeats | Fixed: the RP-ACK goes before each goodbye | `TestSMS` |
| 2426 | [Calls dropped when only the active member lost its core](calls-at-a-full-edge.md#a-member-that-loses-its-core-2426) | Fixed | `TestTheMirrorTakesOverWithinHalfACallsPatienceFromAMemberThatHasLostItsCore` |
| 2381 | [A target wrote off packets whose verdict was only late](bills-last-remainders.md#2381-and-2382-only-the-source-knows) | Fixed | `TestAnOverdueVerdictCountsWhateverHasHappenedMeanwhile` |
| 2382 | [A target waited 30 minutes for a source that had lost its records](bills-last-remainders.md#2381-and-2382-only-the-source-knows) | Fixed | `TestATargetAwaitsNoVerdictFromASourceThatHasLostItsRecords` |
| 2480 | Beside an edge of 0.7.0, a replaced edge waited for ever for its answer, and no UE registered again | Fixed: below level 6, no UE waits for a silent edge | `TestReplacingAnEdgeOfTheLastReleaseLosesNoUsage` |
| 2500 | A node that had heard no peer yet said that it was not copying histories, so a peer's disk could be taken too soon | Fixed: only a sound node that has run for 3 s takes a peer's silence for its death | `TestANodeThatHearsNoPeerHasNotCopiedItsHistories` |
| 2600 | A prepaid UE overdrew by 2 kB. Its receiver was a lying phone in two halves: one denied 5 kB, which the other then admitted | A limit | `TestALiarOverdrawsItsSenderOnlyByWhatItDeniedAndThenAdmits`. The seeds of edges do not yet recognise it. |
| 2680 | [A packet that crossed the release of an inactive UE was lost and billed, and the lab called that UE stranded](bug-2680-a-packet-crossed-a-release.md) | Fixed: the command waits for it | `TestIdleUEs` |
| 2570 | [A starved edge told UEs of their bars up to 43 s late](starved-edges.md#a-bar-was-late-2570) | Fixed | `TestStarvedEdges` |
| 2571 | [Starved edges left UEs unserved behind voice that nobody heard](starved-edges.md#ues-went-unserved-2571) | Fixed, down to the time that the moves themselves need | `TestSignallingsShareGrowsWithItsWait`, `TestALargeBatchIsTakenInPartsThatAge`, `TestStarvedEdges` |
| 2572 | A UE went by Xn to another gNB and back while its edge was being taken over. The gNB's error about the connection's former ID closed the present one, so the UE heard no page. | Fixed | `TestStarvedEdges` |
| 2573 | [A full edge's successor dropped calls that it had restored in time](calls-at-a-full-edge.md#a-takeover-2573) | Fixed | `TestBudget`, `TestASuccessorIsImpatientOnlyWhileItCatchesUp` |
| 2574 | [An edge with four times its calls began handovers that it could not end](calls-at-a-full-edge.md#four-times-the-calls-2574) | Fixed in part: see 792 | `TestStarvedEdges`, `TestBudget`, `TestALoopThatIsFarBehindReachesFreshPackets` |
| 2575 | [A source's successor delivered under an epoch that its target had left behind](calls-at-a-full-edge.md#a-frame-under-the-old-epoch-2575) | Fixed | `TestASourcesSuccessorDeliversNothingUntilItKnowsThatTheUEHasNotLeft` |
| 2576 | [`edge-deaths` failed at full size](calls-at-a-full-edge.md#what-is-not-shown) | [It passes on a quiet machine](a-quick-takeover.md#a-full-edge-2576). **Open** on one that withholds time, and for the aim of 100 ms. | `TestASuccessorOwesItsCallsUplinkAndThenDownlink` |
| 1830 | [A full edge that was killed and started at once dropped calls](a-quick-takeover.md#a-restart-in-place-1830-947) | Fixed with 2576 | The same |
| 2577 | [Texts judged lost, and an overdraft, in starved audits](starved-edges.md#the-judge-was-wrong-twice-2577) | Fixed: both were the judge's | `TestAStarvedRollCallExcusesATextThatWaitsButNotOneThatIsGone`, `TestATopUpThatFailedCountsOnlyIfTheBalanceHasItWhole` |
| 2525 | [A UE that woke under another edge lost its session if its own was silent for 3 s](starved-edges.md#a-session-was-lost-2261-2207) | Fixed | `TestStarvedEdges` |
| 2600 | A prepaid UE overdrew by 2 kB across a handover, just after it had sent 7 kB to a phone that then restarted | **Open** | Seed 72 of `TestWholeEdgeSeeds` showed it while 1831 was being fixed |
| 2461 | [A call that a stalled edge had dropped was called paused](histories-say-what-was-witnessed.md#faults-about-a-handover) | Fixed | `TestHistoriesHaveJustTheDropsOfStruckHandovers` |
| 2462 | [A call between two UEs that dropped on its way to a stopped target was in no history](histories-say-what-was-witnessed.md#faults-about-a-handover) | Fixed | `TestHistoriesHaveJustTheDropsOfStruckHandovers` |
| 2501 | [An edge's lost link to its core was blamed on the radio](histories-say-what-was-witnessed.md#faults-about-a-handover) | Fixed | `TestHistoriesHaveJustTheDropsOfStruckHandovers` |
| 2502 | [A source listed drops of calls that had left it](histories-say-what-was-witnessed.md#faults-about-a-handover) | Fixed | `TestHistoriesHaveJustTheDropsOfStruckHandovers` |
| 2503 | [A UE's move that no log had was missing from its history](histories-say-what-was-witnessed.md#faults-about-a-handover) | Fixed | `TestEveryMoveIsInItsHistory` |
| 2504 | [A thawed source outran its receiver's window, and the target's repeat was taken again](histories-say-what-was-witnessed.md#faults-about-a-handover) | Fixed | `TestAThawedSourcesBacklogDoesNotHaveItsTargetsRepeatTakenTwice` |
| 1804 | [Lost data had no line in a history](histories-say-what-was-witnessed.md#lost-data) | Fixed | `TestAHistoryHasTheDataThatWasLost` |
| 2522 | A starved pair lost all its records with no fault. The mirror released a pairing that the witnesses had granted it, and the active member heard of its loss before the release. The model had no promise that some member keeps the records. | Fixed: a loser that serves waits for the other's word | `TestAMemberThatLosesItsClaimGoesOnIfTheWinnerHasReleasedThePairing` |
| 2681 | [A call that began as its UE was being released dropped, behind the others that dialled](bug-2680-a-packet-crossed-a-release.md#bug-2681-a-call-crossed-it) | Fixed | `TestIdleUEs`, `TestOpenings` |
| 2682 | A successor forgot the tunnels of a gNB whose association had ended before it had restored their UEs, so it billed the packets that this gNB then refused | Fixed: it keeps their owners for one round | `TestPacketsAreNotBilledThatAGNBRefusesOnceItsAssociationHasEndedWithTheLastProcess` |
| 2650 | [A member that was paused in a turn sent all its pieces after a takeover, unbilled](a-slow-edge-and-the-last-packets.md#bills) | Fixed: it asks before each piece | `TestACourierStopsBetweenPiecesUntilItMayGoOn` |
| 2915 | A cancel followed the last state, and the UE reached the target all the same. Both edges delivered and billed the packets that the source had passed on | Fixed: the source holds all downlink until it knows | `TestAPacketIsBilledOnceThoughACancelFollowsTheLastState` |
| 2733 | An Echo Request that went with a packet had that one's label, so a successor took an unsent packet off the bill twice | Fixed | `TestAnUnsentPacketComesOffTheBillOnceThoughARequestWentWithIt` |
| 2730 | [A source closed its forwarding tunnels while their packets waited in its socket](a-slow-edge-and-the-last-packets.md#bills) | Fixed | `TestAForwardedPacketOutlastsABacklogOnItsSourcesN3` |
| 2731 | [A target gNB refused late forwarded packets, which had been billed](a-slow-edge-and-the-last-packets.md#bills) | Fixed: they go on the ordinary tunnel | `TestForwardedPacketsThatATargetGNBRefusesGoOnItsOrdinaryTunnel` |
| 2732 | [The lab took a frame that a target gNB had taken for undelivered](a-slow-edge-and-the-last-packets.md#bills) | Fixed | `TestAStrayIsDeliveredOnceItsTargetOrItsUEHasIt` |
| 2505 | A UE's unlogged move was missing from its history if its edge then restarted: the checkpoint is from before the core's answer | Fixed: the books say so | Seed 114 of `TestEveryMoveIsInItsHistory` |
| 2684 | On a host that stalled, the lab said that 21 UEs had been served under epoch 0. By the code, it took the packets of a member that woke, but not its note of their stamp. | Fixed; that the run took this way is inferred | `TestTheStampOfAMemberThatWakesCountsUnlessALaterOneIsKnown` |
| 2601 | [Lanes carry neither a quick storm](lanes.md#what-still-fails) nor [a footprint of calls](a-frames-steps.md#one-edge-many-calls) | **Open** | `quick-storm`, `standard-disaster` |
| 3300 | [A mirror wrote a late turn's list again for each piece, and so fell further behind](a-frames-steps.md#one-edge-many-calls) | Fixed | `TestAMirrorWritesLittleForEachPieceOfALateTurn` |
| 3301 | [A few of a new edge's first UEs registered 15 s late](open-faults.md#seen-and-not-traced) | **Not traced** | None |
| 3340 | [Nothing bounded the idle moves under way, and a burst of them ended a target's calls](a-quick-storm.md) | Fixed | `TestIdleMovesWaitWhileManyAreUnderWay` |
| 3341 | [After one lost datagram, a short stall cost a link its window](a-quick-storm.md) | Fixed | `TestARouteThatWasLeftForAStallKeepsItsWindowUnlessItIsAtFault` |
| 3342 | [An edge reported unread messages as lost, and their sender left the direct link for 2 s](a-quick-storm.md) | Fixed | `TestNoPacketIsTakenAheadOfAMessageThatCameBeforeIt` |
| 2720 | [A keeper could take a session](bug-2720-a-keeper-could-take-a-session.md) | Fixed | `TestAKeeperCannotTakeASessionWithNoAnswerFromItsSIM`, `TestAKeepersClaimGetsNoEpochAndItsKeyOnlyForTheSIMsAnswer` |
| 2721 | [Below level 6 a fetch gave up on a replaced edge that was only behind](bug-2720-a-keeper-could-take-a-session.md#which-edges-are-waited-for-2721) | Fixed: such an edge says that it is busy | `TestBeforeAnUpgradeIsFinalisedAUEWaitsForAReplacedEdgeThatIsBehind`, `TestBeforeAnUpgradeIsFinalisedAUEWaitsForAnEdgeThatHasStalled` |
| 2760 | [A replica that had restarted admitted all the calls that its siblings refused](bug-095-overload.md#why-level-6-dropped-more-than-070) | Fixed | `TestAReplicaThatHasRestartedKeepsToItsSiblingsBudget`, `TestInAShortageACallThatChangesReplicasTakesItsAgeAlong` |
| 2761 | In the simulation, a takeover while a replica was out of reach put a drop of 340 ms in the history of a call whose far end sent nothing. The successor had searched for so long, but its uplink was silent for 76 ms. | [Fixed](what-a-witness-of-a-drop-knows.md): a phone that sends while it searches has no symptom, and Acks end a silence that no voice can | `TestAHistoryHasADropJustIfItsCallHeardOne` |
| 2870 | A takeover just as the core's leader was paused put a drop in the history of every call. That leader dated the successor's first beat by its own waking. | Fixed: it first waits 300 ms for fresh beats. To wait always was tried, and blamed calls that had come meanwhile. | `TestAnEdgesStopIsNotMadeLongerByItsLeadersPause` |
| 2871 | A successor sent calls to a gateway node that they had left, which took their absence for a drop | Fixed: a change of receiver is checkpointed | `TestAQuickRestartOfAnEdgeWhoseCallsHaveJustChangedGatewayNodeIsNoDrop` |
| 2872 | A call between two UEs had no drop in either history, if one lost its radio and another edge fetched it. Later it was in only one's, since the other's edge took it for a pause. | [Fixed](what-a-witness-of-a-drop-knows.md): an edge that lists a silence of its uplink leaves out numbers | `TestAUEThatLosesItsRadioInACallHasTheDropThoughAnotherEdgeFetchesIt`, `TestAHistoryHasADropJustIfItsCallHeardOne` |
| 2701 | One dead node made a third of a plane's silent UEs deaf to its other UEs. A callee answered the caller's Ask by its leg 0, which it did not know to be dead. For other callers the anchor answers. | Fixed: a note is answered by the replica that brought it | `TestASilentPhoneOfADeadReplicaHearsACallFromItsOwnPlane` |
| 2702 | [Calls that began together passed a budget of transit calls](bug-2702-calls-that-begin-together.md) | Fixed | `TestCallsThatBeginTogetherKeepToABudgetOfTransit` |
| 2700 | [While a serving shard's log stood still](bug-192-pledge-holds-the-third-out.md#the-bar-no-longer-waits), an old SIM sent to other UEs for 19 s after new keys. Those end a session by a recall, and only profiles passed the log. | Fixed: a replica withholds a session whose recall has come early | `TestNewKeysDoNotWaitForALogThatStandsStill` |
| 2506 | [A call that died with its target edge, before any core served it there, had no witness](histories-say-what-was-witnessed.md#faults-about-a-handover) | Fixed | `TestACallThatDiesWithItsTargetIsInItsHistory` |
| 2507 | [A next handover within a core displaced a spare that had just been woken](second-reading-of-level-6.md) | Fixed, as 2683 | `TestAUEHasItsNextCommandBeforeItsHomeHearsOfTheLast` |
| 2508 | A target delivered forwarded voice under the last state's profile, though its core had offered a later one | Fixed: it then waits for its core's answer | Seed 29 of `TestEdgeSeeds` |
| 2860 | A Diameter listener could be given its node's API's port, or TLS peers at a node that has no certificate. Both files were accepted, and could not work. | Fixed: they are refused with their line | `TestADiameterListenerMustFitItsNodesAPI` |
| 2861 | A mistyped address, a tab or a pasted fence in a YAML file was refused in a library's words, and a key with a foreign letter for its length | Fixed | `TestARefusalNamesItsCause`, `TestAKeyOfTheRightLengthIsNotBlamedOnItsLength` |
| 2790 | [An edge took the wait at its gate for a queue on the link, and slowed its messages to a crawl](an-edge-that-falls-behind.md) | Fixed. It was the main cause of 204's stranded UEs. | `TestEdgesOnBusyMachinesStillPassAStormsMessages`, `TestEdgesWhoseTurnsWaitStillYieldToARealQueue` |
| 2791 | [After its own stall an edge took its core for deaf, and all its calls fled](an-edge-that-falls-behind.md) | Fixed | `TestACoreIsDeafOnlyToWhatHasLeft` |
| 2792 | [Members that both kept stalling kept taking over from each other](an-edge-that-falls-behind.md) | Fixed | `TestMembersThatBothKeepStallingDoNotTakeTurns` |
| 2793 | [Calls' handovers waited seconds behind those of other UEs](an-edge-that-falls-behind.md) | Fixed | `TestStarvedEdges` |
| 2910 | A phone that had woken its grant at a shard whose log stood still was not stopped by new keys: the recall went to the core that it had left. It sent to other phones until that log moved. | Fixed: the holders of its grants are told too | `TestAPhoneIsStoppedThatHasWokenItsGrantWhereTheLogStandsStill` |
| 2912 | Nor did a bar stop such a phone, once its home had withdrawn that grant | Fixed: a change goes also to a shard that has yet to confirm the withdrawal | The same |
| 2913 | A successor forgot that a UE was due at its standby edge, and replaced that copy with a sealed one, from which no late UE is paged | Fixed: the record says so | Seed 200502 of `TestEdgeSeeds` |
| 2950 | [The two ends of a call that were to move together went up to 30 ms apart](what-the-gap-waits-for.md) | Fixed | `TestEachKindOfCallMovesWithinItsGap` |
| 2951 | [A UE that followed its partner's move to the ground missed the shortcuts](what-the-gap-waits-for.md) | Fixed | `TestEachKindOfCallMovesWithinItsGap` |
| 2952 | [After a stall, both copies of each last state took a detour for 2 s](what-the-gap-waits-for.md) | Fixed | `TestFramesBetweenEdgesTakeADirectLinkThatIsOnProbation` |
| 2953 | [A Handover Command went into a silence that a cut had just begun](what-the-gap-waits-for.md) | Fixed | `TestNoCommandGoesIntoASilenceThatHasJustBegun` |
| 2980 | [A new edge released UEs as they asked for their sessions, and they waited 15 s](a-newcomers-try.md#bug-2980) | Fixed | `TestAnOldIDIsKeptUntilItsUEHasAttached` |
| 2981 | On two processors the demo called the machine too small, and advised flags that it lacks | Fixed: the estimate counts a pair once | `baton demo` on two processors |
| 2954 | [An idle UE that had not moved 15 s after its window was never moved](what-the-gap-waits-for.md#idle-moves) | Fixed: its edge keeps the window for 5 minutes | `TestIdleMoves` |
| 2955 | [The last idle moves were due with only 15% of the window left](what-the-gap-waits-for.md#idle-moves) | Fixed: 30% | `TestIdleMoves` |
| 2794 | [Late acks passed for a policer, and cut a window to 256 bytes](an-edge-that-falls-behind.md#late-acks-passed-for-loss-2794) | Fixed | `TestSegmentsThatOnlySeemLostAreNotTakenForAPolicer` |
| 2914 | [A flood of attaches filled a thin feeder, and dropped calls](bug-2914-attaches-filled-a-thin-feeder.md) | Fixed | `TestAFloodOfAttachesAtAThinFeederDropsNoCallAndKeepsNobodyOut` |
| 2916 | [The simulation called a round's write-off an underbilling](verdicts-of-the-release.md#seeds), if the edge learned of an association's end from the next | Fixed, in the checker | Seed 211085 of `TestGNBSeeds` |
| 2917 | [An idle UE was not paged for 17 s after its edge was lost](verdicts-of-the-release.md#the-audit). In the rig, one that answered its page and moved within the next 15 ms never heard the refusal, and waited 16 s. No UE confirms a refusal, so word from the edge that sent it would not help. That fits the audit's UE, but is not shown to be its cause. One that moved just after its new registration took 15 s, and one that left a served connection unannounced took 41 s, as it does with no fault | Fixed: one that has answered is paged again after 1, 6 and 36 s, behind all that have not. `edges` has since passed once with seed 8104 | `TestAUEThatLeavesBeforeItIsToldOfItsLostSessionIsSoonPagedAgain` |
| 2873 | An SMS came again if its UE deregistered just after a takeover or a handover. A successor or a target told the home of an RP-ACK only once it had been sent the letter again, and knew nothing of one that its predecessor was still repeating. | Fixed: the UE's context says how many parts the letter has, and the phone's state has the RP-ACK that is not yet logged | `TestAnSMSDoesNotComeAgainToAUEThatDeregistersAfterATakeoverOrAHandover` |
| 3063 | A gateway node that failed within 5 s of joining could be shown as `not joined`, with no warning. An anchor noted who had joined only as it made a status. `TestPhonesLeaveAGatewayNodeThatHasNoWayOut` failed so once in CI, on 6e9eefd8; the cause was read in the code. | Fixed: the mesh remembers who has been ready | `TestAPeerThatWasReadyIsKnownToHaveJoined`, `TestASilentGatewayNodeIsNamedAndIsGraveUnlessAnotherHasItsRoutes` |
| 3062 | [A history listed drops that were only guessed, as an edge died](bug-3062-a-drop-that-was-only-guessed.md) | Fixed, by the code; the record that showed it is lost | `TestACallThatEndsJustBeforeItsEdgeDiesIsNoDrop` |
| 3061 | [A history had a drop of 310 ms that nobody heard](outside-check-of-the-release.md#the-repeat-that-failed), at a gateway's pause beside a takeover. The simulation showed one of 316 ms: the gateway had counted its own pause. | [Fixed](what-a-witness-of-a-drop-knows.md) | `TestAGatewayListsNoDropThatItHasNotWitnessed` |
| 3181 | A successor's leap in the numbers was taken for a loss, so a pause between two calls became a drop | [Fixed](what-a-witness-of-a-drop-knows.md): a leap is too long to be a loss | The same |
| 3182 | A successor passed on its checkpoint's time of the last voice as its own. A target then listed a drop from that time: twice in one outside check, and two more were misdated. | [Fixed](what-a-witness-of-a-drop-knows.md): the state says since when its phone has been a witness | `TestAHistoryHasADropJustIfItsCallHeardOne` |
| 3183 | A UE that dialled the data network within 3 s of hanging up had a drop | [Fixed](what-a-witness-of-a-drop-knows.md) | The same |
| 3184 | A stalled gateway numbered its backlog with no gap, so the downlink's drop was in no history | [Fixed](what-a-witness-of-a-drop-knows.md) | The same |
| 3185 | An edge that lost its memory, and was back within 400 ms, left its dropped calls out of their histories | [Fixed](what-a-witness-of-a-drop-knows.md): it says that it has begun afresh | The same |
| 3186 | A leader that was cut off delivered its word of an edge's stop late, and the drops were dated late | [Fixed](what-a-witness-of-a-drop-knows.md): the edge's own phones report a short stop | The same |
| 3187 | [A UE lost its session if its target was lost just after the commit](bug-3187-a-target-lost-just-after-its-commit.md) | Fixed | `TestAUEKeepsItsSessionThoughItsTargetDiesAsAConditionalHandoverEnds` |
| 3189 | The first form of the fix of 2872 listed a restart between two calls as a drop, by a checkpoint of the first | Fixed: a call's end is checkpointed | `TestARestartBetweenTwoCallsOfTwoUEsIsNoDrop` |
| 3190 | `TestAHistoryHasTheDataThatWasLost` failed once a handover's timing had shifted. It asked for a packet that the simulated UE had dropped between two gNBs. | The test was wrong: no edge ever had that packet | The same |
| 3191 | A drop was blamed on the gNB, though its UE had spoken to a dead target and come back | Fixed: a silence in a handover that is given up is the handover's | `TestHistoriesHaveJustTheDropsOfStruckHandovers`, with `-takes 12` |
| 3192 | `TestGNBSeeds` failed once, under seed 47, on a branch of 2c4c6f60. A subscriber was deleted and provisioned again just after a failed Xn handover. Its idle UE kept its address, and could not be reached. The next change of timing hid it. | **Open**, not traced | None |
| 3180 | [Three IMS calls failed that were dialled 3 s after a Diameter node had died](outside-check-of-the-release.md#runs-with-the-narrower-rules). Kamailio went on asking that node until its watchdog fired, 10 s after the death. | **Open** | `test/outside/run`, by chance |
| 3193 | [One replica could date a drop early](bug-3193-one-replica-misdates-a-drop.md) | Fixed | `TestOneReplicaDoesNotMisdateASighting` |
| 3194 | A leader dated an edge's loss of memory from an earlier cut, through which the calls had gone on. That test failed for it under seed 93. | Fixed: a replica dates each call from when it last heard it | `TestADropIsNotDatedFromWhenTheCoreLastHeardItsEdge` |
| 3188 | [A history can miss a drop under a second fault](what-a-witness-of-a-drop-knows.md#what-is-left) | **Open** | The same, with `-takes 300` |
| 2874, 2875 | [Two calls had a drop in their histories that nobody heard](outside-check-of-the-release.md#findings) | Their records are lost. 3181 and 3182 each give such a line, and are fixed. | `TestAHistoryHasADropJustIfItsCallHeardOne` |
| 3000 | An SMS came again if its RP-ACK was lost on the way to the core, and its UE deregistered in the middle of the next long text, whose RP-ACK had replaced it | Fixed: both go before the goodbye | `TestAnSMSDoesNotComeAgainToAUEThatDeregistersInTheMiddleOfTheNextText` |
| 3001 | A home whose log was slow logged each repeat of an edge's request for a secret | Fixed: a repeat is dropped until the first is applied. Its share of peak 3's backlog is not measured. | `TestASlowHomeLogsAnEdgesRequestForASecretOnce` |
| 3002 | [A queue that was left at one replica ended calls, and limited its link](bug-3002-a-slow-anchor-replica.md) | Fixed | `TestAQueueThatWasSharedOnlyForAMomentEndsNoCall` |
| 3003 | [Queues at two slow nodes pass for a thin link](bug-3002-a-slow-anchor-replica.md) | [Fixed](slow-machines.md) | `TestSlowMachinesEndAndRefuseNoCallInAStorm` |
| 3004 | [Idle moves wait for a slow home leader, which does not hand over to its sound followers](a-lab-that-can-give-a-verdict.md#the-runs) | [Fixed](slow-machines.md): it hands over | `TestAHomesLeadershipLeavesASlowMachineAndNoCallHearsIt` |
| 3060 | [A source's successor held the downlink of a commanded UE that only listened for 500 ms](a-quick-takeover.md#a-ue-that-only-listens-3060) | Fixed: the target's answer ends the doubt | `TestAUEThatOnlyListensHasItsCallSoonAfterItsSourcesTakeover` |
| 3020 | [A UE that came back from a dead target had no downlink until it spoke](probing-a-ue-after-a-cancel.md) | Fixed: the source probes it | `TestAUEThatComesBackFromADeadTargetHasItsDownlinkThoughItSendsNothing` |
| 3021 | [Replicas that restarted in turn kept each other's budget alive](second-reading-of-the-release.md#a-budget-that-never-ended-3021) | Fixed: a replica offers only a budget that it has seen reached | `TestReplicasThatRestartInTurnKeepNoBudgetAlive` |
| 3040 | [A target that was behind released an inactive UE ahead of its forwarded packets, which had been billed](a-slow-edge-and-the-last-packets.md#the-wrong-bills-that-are-left) | Fixed: the release waits for them | `TestAnInactiveUEIsReleasedOnlyAfterItsForwardedPacket` |
| 3041 | [A source's full N3 socket lost forwarded packets, and a target's release overtook the first](late-proof.md#forwarded-packets-3041) | Fixed: they have a queue of their own, and the release waits | `TestAFloodOfUplinkDisplacesNothingThatABillDependsOn`, `TestAForwardedPacketThatTheSourcesSocketDropsIsNotBilled`, `TestAnInactiveUEIsNotReleasedAheadOfItsFirstForwardedPacket` |
| 3100 | [A gNB's answers to an edge's last process proved lost packets of the next](late-proof.md#each-write-off-and-whose-lateness-it-was) | Fixed | `TestASuccessorTakesNoAnswerToItsPredecessorForItsOwn` |
| 3101 | [A UE that left a stalled gNB was not billed for what that then delivered](late-proof.md#a-ue-that-leaves-a-silent-gnb) | Fixed, unless its credit is nearly spent | `TestASilentGNBCanStillProveThePacketsOfAUEThatHasLeft` |
| 3102 | [A forwarded packet that the source could not pass on stayed billed](late-proof.md#forwarded-packets-3041) | Fixed | `TestAPacketThatTheSourceCannotPassOnIsNotBilled` |
| 3103 | [A takeover beside a stalled gNB left up to 700 ms unbilled](late-proof.md#a-takeover-beside-a-silent-gnb) | Fixed | `TestASilentGNBCanStillProveItsPacketsToASuccessor` |
| 3104 | [A member that was paused between N3's two queues took its successor's answers](late-proof.md#a-takeover-beside-a-silent-gnb) | Fixed; found by reading | `TestAMemberThatIsPausedBetweenN3sQueuesLeavesTheSecond` |
| 3380 | [A full edge's queue stood at 160 ms, and its newer calls had no frame at all behind it](short-queues-at-a-full-edge.md) | Fixed | `TestAQueueThatStandsIsCutShortAndOneStallLosesNothing`, `TestShedding` |
| 3381 | [An edge ended calls for frames that a storm's signalling had cost, and halved them again before that had shown](short-queues-at-a-full-edge.md) | Fixed | `TestShedding` |
| 3382 | [A full target refused a call only after it had been sent that call's voice, last states and repeats](short-queues-at-a-full-edge.md) | Fixed | `TestShedding` |
| 3383 | [A loop that kept being paused signalled for 300 ms in one turn](short-queues-at-a-full-edge.md) | Fixed | `TestSignallingEndsItsTurnThoughItKeepsBeingPaused` |
| 3384 | [An emergency call's first frames waited in a full queue for the question after its gateway, and for the answer](short-queues-at-a-full-edge.md#an-emergency-calls-first-frame-3384) | Fixed in part: the frame itself still waits once | `TestAnEmergencyCallAsksForItsGatewayAheadOfEveryQueue` |
| 3385 | [A starved edge dropped 44 settled calls as its core's leader died](short-queues-at-a-full-edge.md#the-proof-on-new-seeds): `starved-edge`, seed 6425 | Fixed | `TestShedding` |
| 3386 | [An emergency call at a starved edge fell silent as a replica came back](bug-3386-an-emergency-call-on-one-replica.md) | Fixed; `starved-edge` was not replayed | `TestAPressedBeamsCallStaysOnItsReplicaAndAnEmergencyKeepsTwo` |
| 2918 | The audit's `upgrade` demanded level 5 after `finalise`, so it could not pass | Fixed. With the fix of 2919 the schedule has passed once, with seed 8201 and 1,100 phones on six processors | None |
| 2919 | [Two subscribers ended one version above their last acknowledged change](verdicts-of-the-release.md#the-audit), after a `finalise`. No change was applied twice. A change of plan began a rating version though neither plan had an allowance. A session from level 5 is told of none, so the next one's profile differed, and needed a version of its own. A second run of the schedule, on two processors that were too full for its timing to be judged, showed it for one subscriber, after `set_plan` | Fixed: a rating version begins only if a month with bytes begins or ends | `TestAChangeBetweenPlansWithNoAllowanceMakesOneVersion` |
| 3420 | [A UE was not probed while its gNB asked for another handover](second-reading-of-the-last-changes.md#the-probes) | Fixed | `TestAUEIsProbedWhileItsGNBAsksForAnotherHandover` |
| 3421 | [One lost command left a UE too far behind its NAS COUNT to open any message](second-reading-of-the-last-changes.md#the-probes) | Fixed: each target repeats it until the UE answers | `TestAUEOpensAMessageThoughOneWasLostAmongManyHandovers` |
| 3422 | A request to end a drain that also said `last` would have begun one at a replica of 0.7.0, and ended it at the others | Fixed: the API drops `last` below level 6 | `TestNoDrainIsTheLastBelowLevel6` |
| 3260 | [A slow home was given more work than a quick one](bug-3260-a-slow-home-was-given-more-work.md) | Fixed | `TestASlowHomeIsGivenNoMoreWorkThanAQuickOne` |
| 3423 | [A piece that a member had sent into a cut was billed on its word](second-reading-of-the-last-changes.md#a-deposed-members-word) | Fixed: only a member that has stalled gives that word | `TestAPieceThatAMemberSentIntoACutIsNotBilled` |
| 3424 | [The outside check excused too many unbilled bytes, and passed refused sales and held credit](second-reading-of-the-last-changes.md#the-judge-of-credit) | Fixed | `test/outside/judge.py --spoil` |
| 3140 | [A successor's welcome waited behind its backlog, so its UEs' last states came too late](a-quick-takeover.md#a-welcome-behind-the-backlog-3140) | Fixed: a welcome has priority | `TestANodeThatStartsBehindHasItsKeysWithinARoundTrip` |
| 3141 | [A history can blame a UE's radio when its handover's target has died](a-quick-takeover.md#a-historys-cause-found-on-the-way-3141) | Fixed as 3191 | `TestHistoriesHaveJustTheDropsOfStruckHandovers`, with `-takes 30` |
| 3142 | A successor that was short of time restored no urgent UE, so a bar was late. That was so for 14 minutes of the history. | Fixed: the change is undone | `TestStarvedEdges` |
| 3143 | The transcript of rule 4 failed once a welcome's priority had shifted its timing, and did at seed 10 without that. Its first move's last request was still on its way when the target caught up, so the source rightly released the phone before the second move. | The test was wrong: the first move now ends first, and 60 seeds pass | `TestTranscripts` |
| 3261 | [A shard loses its leases when two slow replicas' cards stay full after calls have left them](slow-machines.md#calls-3003) | **Open** | `TestSlowMachinesEndAndRefuseNoCallInAStorm`, with 1.8 in place of 1.2 |
| 3425 | [An earlier message gave a half-rescued UE its old name again, and it lost its session](second-reading-of-the-last-changes.md#a-name-that-came-back) | Fixed. Seed 1074 of `TestWholeEdgeSeeds` found it | `TestAnEarlierMessageTakesNoNameFromAUEThatAwaitsItsNewKey` |
| 3450 | [A takeover during a storm drops calls that are in a pause of speech](calls-that-pause-and-other-tests.md#a-takeover-drops-calls-that-pause-3450) | **Open**, not traced | None |
| 3451 | [A short cut of N3 towards the edge leaves more downlink unbilled than the limits say](calls-that-pause-and-other-tests.md#bills-while-a-gnb-is-silent) | The limits' row had been narrowed wrongly, and is restored: no core can tell a lost answer from a lost request | None |
| 3144 | [Doubts that were billed](bug-3144-doubts-that-were-billed.md) | **Open** for 80 ms of a cut, where it was 700 | `TestACutThatAnEdgeDiesInIsNotBilled` |
| 3426 | [A successor restored all its UEs in one turn](bug-3426-a-takeovers-work.md) | Fixed | `TestAWriteOffAfterATakeoverRestoresNobody` |
| 4001 | [Forwarded packets went into a stranger's tunnel](bug-4001-forwarded-packets-reached-a-stranger.md) | Fixed | `TestForwardedPacketsFollowTheirUEThroughAnXnHandover` |
| 4002 | [Setting a balance let a bundle be spent twice](bug-4002-a-new-balance-let-a-bundle-be-spent-twice.md) | Fixed | `TestSettingABalanceLetsNoBundleBeSpentTwice`, `TestNoChangeOfCreditBesideUnreportedUsageLetsAPhoneOverspend` |
| 4003 | [A paused pair sent old packets after a rescue](bug-4003-old-packets-left-after-a-rescue.md) | Fixed | `TestACourierDropsTheLabelledDatagramsOfATurnThatHasExpired`, `TestPacketsThatHaveExpiredComeOffEveryBill` |
| 4004 | [A target's takeover lost forwarded packets that were billed](bug-4001-forwarded-packets-reached-a-stranger.md) | Fixed | `TestNobodyPaysForAForwardedPacketThatItsTargetLoses` |
| 4005 | [A takeover wrote off what a stalled gNB had delivered](bug-4005-answers-died-with-their-turn.md) | Fixed | `TestASuccessorOverhearsAllEvidenceThatAnotherMemberHasRead`, `TestAnswersThatAPredecessorHasReadStillProveTheirPackets` |
| 4006 | [A forwarded buffer held up handovers, and was dropped and billed](bug-4006-a-forwarded-buffer-held-up-handovers.md) | Fixed | `TestAForwardedBufferHoldsUpNoHandoverAndArrivesWhole` |
| 4007 | [After a restore, two UEs held one IMS address](bug-4007-a-restore-doubled-an-ims-address.md) | Fixed | `TestARestoreGivesOutNoIMSAddressOfAForerunner` |
| 4008 | [An SMPP server with a stale file spliced long texts](bug-4008-a-stale-file-spliced-texts.md) | Fixed | `TestNoClientGoesByTheLevelInItsFile` |
| 4009 | [A plan's change stopped at a full feed](bug-4009-a-plans-change-stopped-at-a-full-feed.md) | Fixed | `TestWhatACoreHasReadEarlyMakesRoomForBulkWork` |
| 4010 | [A bar missed a subscriber that had just changed homes](bug-4010-a-bar-missed-a-moved-subscriber.md) | Fixed | `TestABarReachesASubscriberThatChangesHomesWhileALogStandsStill` |
| 4011 | [Beside a dead node, one slow clock set a home's time](bug-4011-one-slow-clock-set-a-homes-time.md) | Fixed | `TestOneWrongClockBesideADeadNodeDoesNotSetTheTime` |
| 4012 | [The IMS's private hosts were open to every data session](bug-4012-ims-hosts-open-to-data-sessions.md) | Fixed | `TestTheIMSsHostsAreOpenOnlyToItsSessions` |
| 4013 | [Old IMS and emergency addresses were read by today's ranges](bug-4013-old-ims-addresses-were-misread.md) | Fixed, from level 7 | `TestAnIMSAddressIsReadByTheRangesOfItsTime` |
| 4014 | [A delivered text was reported as expired while a plane's log stood still](bug-4014-a-delivered-text-expired-beside-a-stalled-log.md) | Fixed | `TestATextIsReportedAsDeliveredWhileALogStandsStill` |
| 4015 | [Retiring a dead edge did not free its credit](bug-4015-a-retired-edge-still-held-credit.md) | Fixed | `TestWhatADeadEdgeHadNotReportedIsHeldUntilItIsHeardOrRetired` |
| 4016 | [Locked credit was not shown](bug-4016-locked-credit-was-not-shown.md) | Fixed; the hold itself is a limit | `TestWhatIsOpenAtASilentPhoneIsShownAsHeld`, `TestASilentSourcesSliceIsShownAsHeld` |
| 4017 | [The restart after a full /dev/shm lost usage](bug-4017-a-restart-after-a-full-shm.md) | Fixed | `TestAnEdgeThatHasOutgrownItsSharedMemorySavesItsCountsAsItRestarts` |
| 4018 | [A record opened up to 7 s after its bytes](bug-4018-a-record-opened-after-its-bytes.md) | Fixed | `TestARecordOpensBeforeTheBytesOfACountThatHasOvertakenItsReading`, `TestNoRecordOpensBeforeItsSession` |
| 4019 | [Histories invented losses and drops, with no fault](bug-4019-histories-invent-losses-and-drops.md) | Fixed | `TestAChangeOfAccountIsNoLoss`, `TestACallOnHoldIsNoDrop`, `TestACallThatNeedsNoCreditDoesNotDropWithTheBalance` |
| 4020 | [A rescued UE that had a top-up overdrew](bug-4020-a-rescued-ue-overdrew.md) | Fixed | `TestARescuedUEThatGoesOnSpendingSpendsNothingTwice`, `TestARescuerIsNotTakenToKnowWhatOnlyItsCoreHasRepeated` |
| 4021 | [A repeated Error Indication doubled a forwarded packet](bug-4001-forwarded-packets-reached-a-stranger.md) | Fixed | `TestARepeatedErrorIndicationDoublesNoForwardedPacket` |
| 4022 | [An SMS came twice because the edge dropped its answer](bug-4022-an-sms-whose-answer-was-dropped.md) | Fixed | `TestAnSMSWhoseAnswerCrossesSomethingComesOnce`, `TestAnEdgeThatIsStoppingSendsNoSMS` |
| 4023 | ["All is well" while UEs had no service](bug-4023-all-is-well-while-ues-are-unserved.md) | Fixed, but for the console's tile of drops | `TestStatusNamesALostGNBAndAnEdgeThatHasForgottenItsUEs` |
| 4030 | [An empty member outranked one that had stalled](bug-4030-an-empty-member-outranked-a-stalled-one.md) | Fixed | `TestAMemberWithNoRecordsWaitsForOneThatHasStalled` |
| 4031 | [All but 64 half-rescued UEs lost their sessions](bug-4031-half-rescued-ues-that-go-back.md) | Fixed | `TestAnyNumberOfHalfRescuedUEsMayGoBack` |
| 4032 | [A pair that began afresh paged none of its idle UEs](bug-4032-a-mirror-had-no-names.md) | Fixed, from level 7 | `TestAPairThatHasLostItsMemoryPagesItsIdleUEs` |
| 4033 | [A keeper that had rebooted got no copies for five minutes](bug-4033-a-rebooted-keeper-got-no-copies.md) | Fixed, from level 7 | `TestAKeeperThatHasRebootedIsSentItsCopiesAgain` |
| 4034 | [A mirror whose interface was replaced took over, and served nobody](the-sounder-member-serves.md) | Fixed | `TestAMemberKnowsWhenItsInterfaceHasNoCarrierOrHasBeenReplaced`, `TestAMirrorWithNoCarrierIsReportedAndTakesOverOnlyToSaveTheRecords` |
| 4035 | [A member with no carrier or a lossy link kept its role](the-sounder-member-serves.md) | Fixed; the carrier from level 7 | `TestAMemberWithNoCarrierGivesWayAtOnce`, `TestTheMirrorTakesOverFromALossyMemberWithinACallsPatience` |
| 4036 | [A moved member came back, and served beside its successor](bug-4036-a-moved-member-came-back.md) | Fixed, from level 7 | `TestAProcessThatTheFileHasLeftBehindIsToldSoWhereItIs` |
| 4037 | [With SCTP in UDP, a takeover dropped calls in mid-handover](bug-4037-sctp-in-udp-was-not-overheard.md) | Fixed | `TestAMirrorOverhearsSCTPInUDP` |
| 4038 | [A new n3 cut a pair off from its core](bug-4038-a-new-n3-cut-a-pair-off.md) | Fixed | `TestAPairOnTwoMachinesStaysWhereItsCoreLooksForIt` |
| 4039 | [A restart stranded UEs that were registering](bug-4039-a-restart-stranded-a-registering-ue.md) | Fixed | `TestASuccessorGoesOnFromEveryTurn` |
| 4040 | [A gNB with short timers did not outlast a restart](bug-4040-a-gnb-with-short-timers.md) | Fixed | `TestAKeeperAnswersHeartbeatsAndKeepsWhatItHasRead` |
| 4041 | [A restart just after a change of core left a pair dark](bug-4041-a-restart-after-a-change-of-core.md) | Fixed | `TestAMirrorThatIsStoppedJustAfterItsWitnessesHaveGoneStopsNoEdge`, `TestAPairsMirrorMayBeRestartedFirstInFrontOfAnotherCore` |
| 4042 | [One Error Indication after a takeover read every connection for each gNB](bug-3426-a-takeovers-work.md) | Fixed | `TestErrorIndicationsAfterATakeoverReadEachConnectionOnce` |
| 4043 | [A takeover was quadratic in a UE's unsent packets](bug-3426-a-takeovers-work.md) | Fixed | `TestATakeoverHandlesEachUnsentPacketOnce` |
| 4044 | [A takeover erased calls' ages](bug-4044-a-takeover-erased-calls-ages.md) | Fixed | `TestBudget` |
| 4045 | [An hour of needless pages, and a serial that came round](bug-4045-an-old-name-and-a-wrapped-serial.md) | Fixed | `TestAUEThatHasRegisteredAfreshIsNotPagedByAnEdgeThatAsksItsHome`, `TestSerialsThatComeRoundPassOverLivingUEs` |
| 4046 | [A slow member kept its role beside a sound mirror](the-sounder-member-serves.md) | Fixed, from level 7 | `TestASlowMemberGivesWayToASoundOneAndToNoOther` |
| 4050 | [A quiet UE's release ended a stranger's call](bug-4050-a-release-named-a-strangers-ran-id.md) | Fixed | `TestARANIDGoesWithItsConnection` |
| 4051 | [A request that outlived its NG Reset ended a stranger's emergency call](bug-4051-a-request-outlived-its-ran-id.md) | Fixed | `TestARANIDGoesWithItsConnection`, `TestWhatGivesOrFreesARANIDKeepsItsPlaceAmongFirstMessages` |
| 4052 | [An emergency session that met a handover waited 16 s, or was rejected](bug-4052-a-setup-that-met-a-handover.md) | Fixed | `TestAnEmergencySessionThatMeetsAHandover` |
| 4053 | [One session's release held up texts and the voice flow for 80 s](bug-4053-one-session-held-up-the-rest.md) | Fixed | `TestOneSessionsProcedureHoldsUpNothingElse` |
| 4054 | [A packet during Initial Context Setup stalled its session for 10 s](bug-4054-a-setup-before-the-radio-was-secure.md) | Fixed | `TestOneSessionsProcedureHoldsUpNothingElse` |
| 4055 | [A new tunnel in Modify Response was ignored](bug-4055-a-tunnel-that-moved.md) | Fixed | `TestOneSessionsProcedureHoldsUpNothingElse` |
| 4057 | [Data that was marked as voice held calls' places at an edge](bug-4057-marked-data-held-calls-places.md) | Fixed | `TestBudget` |
| 4080, 4081 | [Derived files that nobody could read](bug-4080-derived-files-that-nobody-could-read.md) | Fixed | `TestNoDerivedFileHasAKeyFromAfterItsLevel` |
| 4082, 4083 | [An upgrade left an edge down, or its UEs stranded](bug-4082-a-killed-upgrade-left-an-edge-down.md) | Fixed | `TestAnUpgradeStartsTheEdgeThatAnEarlierRunHasStopped`, `TestAnEdgeOfTheLastReleaseGoesForwardAndBackUnderCalls` |
| 4090 | [Many senders to one UE silenced its edge](bug-4090-many-senders-silenced-an-edge.md) | Fixed | `TestManySendersCostAnEdgeABoundedAmountEach`, `TestAUEThatThousandsHaveSentToIsReachedByOthers` |
| 4091 | [Segments with a curly apostrophe stalled a home](bug-4091-a-curly-apostrophe-stalled-a-home.md) | Fixed | `TestASegmentThatNoTableHasIsNotTriedInEach` |
| 4095 | [The lab took a barred UE's refusal for no answer](bug-4095-the-lab-took-a-bar-for-no-answer.md) | Fixed | `TestAUEThatIsBarredBesideAnEmergencyServiceHasItsAnswer` |
| 4096 | [The lab's checker reported two violations that were none](bug-4096-the-labs-checker-blames-the-product.md) | Fixed, by the code; no record was kept | `TestAUEThatGetsPacketsIsServedThoughNoNoteSaysSo`, `TestOnlyAPhoneThatHasPaidForItsUnansweredBytesIsGreetedFree` |
| 4100 | [A deposed member could take its successor's answer](bug-4005-answers-died-with-their-turn.md) | Fixed | `TestASuccessorOverhearsAllEvidenceThatAnotherMemberHasRead` |
| 4101 | [A cut of N3 that met an overflow was billed](bug-3144-doubts-that-were-billed.md) | Fixed | `TestACutThatMeetsAnOverflowIsNotBilled` |
| 4102 | [Unproven packets were billed if their gNB left the file during a restart](bug-3144-doubts-that-were-billed.md) | Fixed | `TestWhatAGNBHadYetToProveIsNotBilledIfItLeavesTheFileDuringARestart` |
| 4103 | [Packets that came back while no edge read N3 were billed](bug-3144-doubts-that-were-billed.md) | Fixed | `TestACallOutlivesAKillOfEitherEdgeInMidHandover` |
| 4104 | [A full queue on N3 passed for a limit on Echo, and its loss was billed](bug-4104-a-full-queue-passed-for-a-limit.md) | Fixed | `TestLossInAFullQueueOnN3IsNotTakenForALimitOnEcho` |
| 4105 | [A forwarded buffer that a takeover loses stays billed](packets-that-are-handed-back.md#a-buffer-that-is-lost-stays-billed-4105-open) | **Open**, narrowed | `TestAForwardedBufferThatATakeoverLosesIsNotBilled`, `TestAUEHasAsManyBytesFreeAsATakeoverHasLostOfItsBuffer` |
| 4106 | [A phone did not pay for packets that came back to a target which had forgotten it](packets-that-are-handed-back.md#a-sender-that-the-target-has-forgotten-4106) | Fixed; never released | `TestAPhonesPacketThatComesBackIsDeliveredOnlyIfItsSenderCanBeBilled` |
| 4107 | [Expired packets were billed if their member was deposed just then](bug-4003-old-packets-left-after-a-rescue.md) | Fixed; never released | `TestAPacketThatHasExpiredIsNotBilledThoughItsMemberIsLost` |
| 4108 | [An idle UE crashed its edge](bug-4108-an-idle-ue-crashed-its-edge.md) | Fixed; never released | `TestAPhoneThatHasCarriedNoPacketMayKeepToOneReplica` |
| 4109 | [A buffer that was still crossing was dropped and billed](packets-that-are-handed-back.md#a-buffer-that-was-still-crossing-4109) | Fixed | `TestABufferThatIsStillCrossingReachesItsUE` |
| 4110 | [An edge that woke sent what had waited in its socket to rescued UEs](bug-4003-old-packets-left-after-a-rescue.md) | Fixed | `TestAnEdgeThatHasStalledForTooLongForACallDropsTheDownlinkThatHasWaited` |
| 4111 | [A socket dropped billed packets after a pause](bug-4003-old-packets-left-after-a-rescue.md#a-socket-dropped-billed-packets-without-a-word-4111) | Fixed | `TestACourierTellsOfTheLabelledDatagramsThatItsSocketHasHeldTooLong` |
| 4112 | [The tape of N3 and the associations' tags garbled each other](bug-4005-answers-died-with-their-turn.md#runs) | Fixed; never released | `TestASuccessorOverhearsAllEvidenceThatAnotherMemberHasRead` |
| 4113 | [A forwarded packet that N3 repeats is heard twice](second-reading-of-the-bills-in-doubt.md) | Open | `TestAForwardedPacketThatN3RepeatsIsHeardOnce` |
| 4130 | [A mirror that had stalled waited 100 ms longer for a sound member that had died](the-sounder-member-serves.md) | Fixed, from level 7 | `TestAMirrorThatStallsTakesOverFromASoundMemberAsSoonAsAnyOther` |
| 4131 | [Under a wrong date, old records outranked those in use](bug-4131-a-wrong-date-let-old-records-win.md) | Fixed, from level 7. It closes what 2400 had left | `TestAMemberThatReturnsWithOldRecordsRefusesNothingAndGivesWay` |
| 4132 | [A pair lost every session to one death beside a restart of its witnesses](bug-4132-witnesses-forgot-at-a-restart.md) | Fixed for restarts; a limit for reboots | `TestAMemberKeepsItsRecordsIfItsMirrorDiesAsEveryWitnessRestarts` |
| 4133 | [A member yielded while its loop ran](bug-4133-a-paused-member-took-its-loop-for-hung.md) | Fixed | `TestAMemberThatWakesFromALongPauseDoesNotTakeItsLoopForHung` |
| 4134 | [A pairing that never arrived could not be released](bug-4134-a-pairing-that-never-arrived.md) | Fixed, from level 7 | `TestAMirrorReleasesAPairingThatItNeverHad` |
| 4135 | [`baton down` exited 0 while a supervisor ran an edge](bug-4135-down-missed-a-supervised-edge.md) | Fixed | `TestDownSaysThatASupervisorStillRunsAnEdge` |
| 4136 | [An upgrade waited for the second node of a retired edge](bug-4136-an-upgrade-waited-for-a-retired-pair.md) | Fixed | `TestNoUpgradeWaitsForTheSecondNodeOfARetiredEdge` |
| 4137 | [A member that goes deaf just after its claim keeps the edge](the-sounder-member-serves.md#what-is-left) | **Open** | `TestKnownAMemberThatGoesDeafJustAfterItsClaimKeepsTheEdge` |
| 4138 | [Loss on a card that only the gNBs use moves no member](the-sounder-member-serves.md#what-is-left) | **Open** | None |
| 4139 | [A restart yielded to a mirror that could not serve](bug-4139-a-restart-yielded-to-a-lame-mirror.md) | Fixed | `TestAMirrorThatCannotServeCountsAsNoneAndIsNotYieldedToInARestart` |
| 4160 | [A forged message cost a half-rescued UE its session](bug-4031-half-rescued-ues-that-go-back.md) | Fixed | `TestAForgedMessageChangesNothingOfAUEThatAwaitsItsNewKey` |
| 4161 | [No real edge ever told its core that it had begun afresh](bug-4033-a-rebooted-keeper-got-no-copies.md) | Fixed | See 4033 |
| 4162, 4163, 4164 | [A captured edge could read any UE's NAS, take its session, and plant or spoil its copy](bug-4162-a-captured-edge.md) | Fixed, from level 7. They close what 2720 had left | `TestACapturedKeeperLearnsNoKeyAndHarmsNoSession`, `TestAUEIsRescuedFromAKeepersCopyHoweverItAnswers` |
| 4165 | [An edge that came back empty lost sessions of which keepers had copies](bug-4165-an-edge-that-comes-back-empty.md) | Fixed, from level 7 | `TestAnEdgeThatComesBackEmptyGetsItsUEsFromTheirKeepers` |
| 4166 | [A roamer lost its session with its edge unless a move was announced](bug-4166-a-roamer-lost-its-session-with-its-edge.md) | Fixed, from level 7 | `TestARoamerIsRescuedFromItsKeepersCopy` |
| 4167 | [Forged copies made an edge refuse genuine records](bug-4167-forged-copies-cost-records.md) | Fixed | `TestAForgedCopyCostsNoRecord` |
| 4168 | [No keeper has a copy under a UE's new name for 200 ms](bug-3187-a-target-lost-just-after-its-commit.md) | **Open** | `TestAUEKeepsItsSessionThoughItsEdgeIsLostJustAfterItsRenaming` |
| 4169 | [A surrender withdrew a spare that an edge had woken](bug-4169-a-surrender-withdrew-a-woken-spare.md) | Fixed, from level 7 | `TestASurrenderLeavesTheSpareThatAnEdgeHasWoken` |
| 4170, 4172 | [A UE whose session had ended was paged late, or never](bug-4170-a-deleted-ue-was-told-late.md) | Fixed. Both fit 3192, and neither is shown to be its cause | `TestAUEThatIsDeletedInAFailedXnHandoverIsSoonTold`, `TestASessionOfAnotherHomeIsNoSuccessor` |
| 4171 | [Within one shard, the next spare displaces one that has been woken](bug-4169-a-surrender-withdrew-a-woken-spare.md) | **Open** | `TestASpareThatAnEdgeHasWokenOutlastsTheNext` |
| 4173 | [The fix of 4162 let a stale copy block the next rescue](bug-4162-a-captured-edge.md) | Fixed | `TestACopyThatWasPassedLongAgoCostsNoUEItsNextRescue` |
| 4174 | [A takeover just after a fresh start left its UEs unpaged](bug-4165-an-edge-that-comes-back-empty.md) | Fixed; not shown to be the cause of the run that suggested it | `TestAnEdgeThatComesBackEmptyGetsItsUEsThoughItIsTakenOverAtOnce` |
| 4190 | [A hold freed credit that its session had spent](bug-4190-a-hold-trusted-credit-that-had-ended.md) | Fixed | `TestAMonthThatAPhoneNeverHeardOfCoversNoneOfItsHold`, `TestWhatAnEndedBundlePaysFreesNoneOfAHold` |
| 4191 | [Three more steps grew with what a user had sent](bug-4091-a-curly-apostrophe-stalled-a-home.md#the-same-mistake-elsewhere-4191) | Fixed | `TestAnExpiryDoesNotCopyItsRoute`, `TestSettlingMovesOnlyTheNearerSideOfAnInbox` |
| 4192 | [A new home forgot what bundles had paid](bug-4192-a-new-home-forgot-what-bundles-had-paid.md) | Fixed | `TestALateCountTakesItsBundleAtANewHomeToo` |
| 4193 | [A delivered text was reported as expired after a cut](bug-4193-a-delivered-text-expired-in-a-cut.md) | Fixed, but for an election during the cut once the phone has left that core | `TestATextWhoseAnswerIsInACutOffCoreIsNotReportedAsExpired` |
| 4194 | [Waiting texts made a move of subscribers stall both homes](bug-4194-waiting-texts-stalled-a-move.md) | Fixed | `TestAParcelIsBoundedByItsTextsToo` |
| 4195 | [A deleted subscriber's address was reused within seconds](bug-4195-a-deleted-subscribers-address-was-reused.md) | Fixed | `TestADeletedSubscribersAddressIsNotReusedWhenItsIMSIIs` |
| 4196 | [A lost IMS packet has as much data rated as the IMS's](bug-4196-lost-ims-packets-move-data-into-their-group.md) | **Open** between phones and on N3 | `TestKnownALostIMSPacketMovesNoDataIntoItsGroup`, `TestAnIMSPacketThatIsLostBeforeItsGatewayMovesNoDataIntoItsGroup` |
| 4197 | [A gateway's count passed for a rescuer's packets](bug-4020-a-rescued-ue-overdrew.md#a-gateways-count-passed-for-the-rescuers-packets-4197) | Fixed | `TestAUEThatIsRescuedAgainAndAgainSpendsJustItsCredit`, `TestWhatARescuedUESendsToAPhoneInVainIsNotSpent` |
| 4198 | [A UE that was rescued twice spent a new balance twice](bug-4198-a-second-rescue-spent-a-new-balance-twice.md) | Fixed | `TestANewBalanceIsHeldAtASecondRescueWhileTheFirstIsUnsettled` |
| 4199 | [A delivered text is `expired` if its edge is cut off](bug-4199-a-delivered-text-expired-behind-an-edge.md) | Fixed for the report; **open** for the second copy | `TestADeliveredSMSDoesNotExpireBehindACutOffEdge`, `TestAnSMSDoesNotComeAgainAfterARescue` |
| 4220 | [An emergency request waited for a conditional handover](bug-4220-an-emergency-request-waited-for-a-conditional-handover.md) | Fixed | `TestAnEmergencyRequestDoesNotWaitForAConditionalHandover` |
| 4221 | [An early Handover Required got only an Error Indication](bug-4221-handover-required-at-a-target.md) | Fixed | `TestHandoverRequiredBeforeHandoverNotifyFailsAsAHandover` |
| 4222 | [A prepaid UE that sent to many phones took its edge's time](bug-4090-many-senders-silenced-an-edge.md) | Fixed | `TestAPrepaidUEThatSendsToManyPhonesHasARationOfCheckpoints` |
| 4223 | [A UE's checkpoint grows with the phones that it has sent to](bug-4090-many-senders-silenced-an-edge.md) | **Open** | `TestKnownACheckpointGrowsWithThePhonesThatAUEHasSentTo` |
| 4224 | [A flood of Resumes fills a thin feeder](bug-2914-attaches-filled-a-thin-feeder.md) | **Open** | `TestKnownAFloodOfResumesFillsAThinFeeder` |
| 4225 | [A UE that came in its edge's first moment was released at once](bug-4225-a-guessed-id-was-released-at-once.md) | Fixed | `TestAUEThatComesBeforeItsEdgeHasASerialKeepsItsConnectionForAWhile` |
| 4226 | [One dead gNB's pages dropped the calls at 255 others](bug-4226-paging-at-many-gnbs-silenced-an-edge.md) | Fixed | `TestPagesForADeadGNBsUEsFillNoTurn` |
| 4227 | [Four lists that one UE or gNB could make as long as it liked](bug-4227-what-one-peer-could-pile-up.md) | Fixed | `TestWhatOneUEOrGNBCanHaveAnEdgeKeepIsBounded`, `TestAnAddressThatHasHadManySessionsCostsLittleAndRepeatsNoPacket` |
| 4228 | [A call is silent if its source core dies after its command](bug-4220-an-emergency-request-waited-for-a-conditional-handover.md#what-is-left-4228) | **Open** | `TestKnownACallIsSilentIfItsSourceCoreDiesAfterItsCommand` |
| 4250 | [Confirmed changes were missing from the audit log](bug-4250-confirmed-changes-missed-the-audit-log.md) | Fixed | `TestNoChangeIsConfirmedBeforeTheAuditLogHasItsOutcome` |
| 4251 | [A mailbox read as empty while its subscriber changed homes](bug-4251-a-mailbox-read-empty-during-a-move.md) | Fixed | `TestAMailboxIsNotReadAtAHomeThatItsSubscriberHasLeft` |
| 4252 | [Adding a shard raised a critical alert](bug-4252-a-new-shard-paged-the-operator.md) | Fixed | The alerts' own cases |
| 4253 | [A move to the first home broke changes of plans, and texts](bug-4253-a-move-to-the-first-home-broke-plans.md) | Fixed | `TestAChangeThatIsNoBatchOutlastsAMoveToTheFirstHome` |
| 4254 | [A partner that failed every roamer raised no warning](bug-4254-a-failing-partner-raised-no-warning.md) | Fixed | `TestOnlyWhatAnOperatorMustMendRaisesAWarning` |
| 4255 | [`notify` ignored a long `Retry-After`, or a date](bug-4255-a-long-retry-after-was-ignored.md) | Fixed | `TestALongRetryAfterOutlastsItsRound` |
| 4256 | [freeDiameter refused a node's certificate](bug-4256-no-origin-host-in-a-nodes-certificate.md) | Fixed | `TestANodesCertificateHasItsNameInDiameter` |
| 4257 | [Segments reached Kannel garbled](bug-4257-segments-reached-kannel-garbled.md) | **Open** for segments that come apart | `TestAClientGetsSegmentsInCodingsThatItCanJoin` |
| 4258 | [A home's outage doubled Kannel's waiting texts](bug-4258-an-outage-doubled-kannels-texts.md) | **Open** for a client that closes its connection | `TestASubmitBehindAStuckRequestIsRefusedForNow`, `TestARepeatOfATextThatWasSavedLateIsNotSavedAgain` |
| 4259 | [A restore could choose IMS ranges that held the gNBs](bug-4007-a-restore-doubled-an-ims-address.md#what-the-fix-broke-4259-4261) | Fixed; never released | `TestChosenRangesHoldNoGNB` |
| 4260 | [The end of an inbox's page gave a long text two codings](bug-4257-segments-reached-kannel-garbled.md#a-pages-end-4260) | Fixed | `TestAPagesEndCutsNoLongText` |
| 4261 | [A second restore cannot choose IMS ranges](bug-4007-a-restore-doubled-an-ims-address.md#what-the-fix-broke-4259-4261) | **Open** | None |
| 4262 | [UEs that another edge served counted as forgotten for an hour](bug-4023-all-is-well-while-ues-are-unserved.md) | Fixed; never released | `TestAForgottenUEThatNeverAnswersSoonCountsNoMore` |
| 4263 | [A pair can lose sessions that one member would keep](another-reading-of-level-7.md) | **Open** | None |
| 4264 | [A UE that leaves unannounced is out of reach for 41 s](another-reading-of-level-7.md) | **Open** | None |
| 4265 | [A pair with a robbed mirror runs unpaired in a storm](another-reading-of-level-7.md) | **Open** | None |
| 4280 | [A redial on the same ports was listed as a drop](bug-4019-histories-invent-losses-and-drops.md) | Fixed | `TestARedialOnTheSamePortsIsNoDrop` |
| 4281 | [Lost voice was listed as lost data](bug-4019-histories-invent-losses-and-drops.md) | Fixed | `TestLostVoiceIsNoLossOfData` |
| 4282 | [The wait for a new gateway node's Ack was counted as silence](bug-4282-a-gateways-hiccup-lists-false-drops.md) | Fixed | `TestTheWaitForANewGatewayNodesAckIsNoSilence` |
| 4283 | [A short stay at another gateway node was listed as a drop](bug-4282-a-gateways-hiccup-lists-false-drops.md) | Fixed | `TestACallThatIsSoonInvitedBackWasNotSilent` |
| 4284 | [A history blamed a lost gNB on the phone](bug-4284-a-lost-gnb-is-blamed-on-the-phone.md) | Fixed | `TestAHistoryBlamesALostGNB` |
| 4285 | [One loss was listed two to four times](bug-4285-a-loss-is-listed-twice.md) | Fixed | `TestALossThatIsReportedTwiceHasOneLine` |
| 4286 | [An uplink loss names the wrong packets or time](bug-4286-a-loss-names-the-wrong-packets.md) | **Open**; no fix tried | `TestAFewLostFramesAreNoLossOfLaterData` |
| 4267 | [The lab failed a core for its last packet's time in an edge](bug-4267-a-leases-last-packet-in-an-edge.md) | Fixed in the checker | None |
| 4400 | [A stall of under 800 ms sent old packets after a rescue](bug-4400-a-shorter-stall-sent-old-packets.md) | Fixed | `TestAnEdgeThatHasStalledForTooLongForACallDropsTheDownlinkThatHasWaited` |
| 4401 | [Lanes took proven rounds off the bill](bug-4401-lanes-wrote-off-proven-rounds.md) | Fixed | `TestRoundsThatAreProvenBetweenTwoLostRequestsStayBilled` |
| 4440 | [A target's stall dropped the calls that were arriving](bug-4440-a-stall-refused-arriving-calls.md) | Fixed | `TestShedding` |
| 4300 | [An Ack keeps the only frame of a pause out](bug-4300-an-ack-keeps-a-pauses-frame-out.md) | Fixed | `TestShedding` |
| 4301 | [An edge ends calls that would fit once its storm is over](bug-4301-calls-ended-for-a-storms-sake.md) | Fixed | `TestShedding` |
| 4380 | [The lab took a pause for a gap after a frame had been overtaken](bug-4380-an-overtaken-frame-made-a-pause-a-gap.md) | Fixed | `TestOnlyTheNewestFrameSaysWhichTurnsHadNone` |
| 4381 | [A caller who paused went to a core that did not know where the other end was](bug-4381-a-pausing-callers-target-was-not-briefed.md) | Fixed | `TestEachKindOfCallMovesWithinItsGap` |
| 4382 | [A replica's death dropped the pausing calls of an edge that was short of time](bug-4382-a-lost-descriptor-dropped-a-pausing-call.md) | Fixed | `TestNoCallThatPausesDropsAsItsOnlyReplicaDies` |
| 4383 | [A busy source dropped a frame that its gNB had handed back in time](bug-4383-a-busy-source-dropped-a-frame-that-came-back.md) | Fixed | `TestAFrameThatIsHandedBackToABusyEdgeFollowsItsUE` |
| 4384 | [A slow handover dropped a pausing call where a steady one survived](bug-4384-a-descriptor-fell-into-the-move.md) | Fixed | `TestCallsThatPauseOutliveASlowMoveAsSteadyOnesDo` |
| 4360 | [Idle moves began only to fail while their target was far behind](bug-4360-idle-moves-began-only-to-fail.md) | Fixed | `TestStorms` |
| 4361 | [The answer to one repeated request held back all the others](bug-4361-one-answer-held-back-all-repeats.md) | Fixed | `TestTheAnswerToOneRepeatedRequestHoldsBackNoOther` |
| 4340 | [A robbed pair waited for both members' stalls](bug-4340-a-robbed-pair-waited-for-both.md) | Fixed only while packets are shed | `TestOnlyAPressedEdgeDoesWithoutAMirrorThatIsSlow` |
| 4341 | [Late acks and one lost datagram passed for a policer](bug-4341-late-acks-passed-for-a-policer.md) | Fixed | `TestOneLostDatagramDoesNotMakeLateAcksAPolicer` |
| 4342 | [A storm alone unpaired a mirror that could have served](bug-4340-a-robbed-pair-waited-for-both.md) | Fixed; never released | `TestAStormAloneLeavesNoMirrorUnpairedThatIsAsSlowAsTheActiveMember` |
| 4343 | [A late ack of Bulk passed for a queue](bug-4341-late-acks-passed-for-a-policer.md) | Fixed | `TestRobbedEdgesPassAStormsMessagesBesideALittleBulk` |
| 4344 | [A starting member said that it was alone](bug-4344-a-starting-member-said-alone.md) | Fixed | `TestAProcessThatIsStartingDoesNotSayThatItServes` |
| 4402 | [A gNB that was behind had its losses billed](bug-4402-a-slow-gnb-was-billed-blind.md) | Fixed | `TestAGNBThatIsBehindIsNotTakenForOneThatLimitsEcho` |
| 4441 | [Stranded UEs kept two slow edges busy](bug-4441-stranded-ues-kept-slow-edges-busy.md) | **Open** | None |
| 4442 | [Kamailio crashed as it connected](bug-4442-kamailio-crashed-as-it-connected.md) | **Open**; in Kamailio | None |
| 4443 | [On a large machine the tunnel's tests could not fail CI](bug-4443-the-tunnels-tests-could-not-fail.md) | Fixed | None |
