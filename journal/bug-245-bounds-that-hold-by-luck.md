# Bug 245: bounds that hold only on the seeds that the tests play

**Found by** a model fixing bug 137, whose change moved every run of the simulation by a millisecond.

**How it shows.** With `-takes 30`, and no change to the code:

| test | seeds that fail | what happens |
|---|---|---|
| `TestDataLosesLittleToTheDeathOfAnyNodeAndIsBilledExactly/serving` | 22 of 150 | A download loses up to 140 ms when its serving replica fails. The bound is 100. |
| `TestTroubleMakesPhonesSendNoMore/the_anchor_has_five_times_as_much` | 6 of 30 | Phones send up to a third more. The bound is a tenth. |
| `TestBriefSilenceDropsNoCallWhateverTheOtherCore/cut_off[20ms_25ms]` | 1 of 30 | A call is silent for about 700 ms, and so drops. |

The transcript of rule 4 also failed once in a moved run: the phone went back to its source instead of on to the target.

**The download.** A phone waits 45 ms from its own packet, and takes a replica for slow, and not dead, until it has been silent for 50. If the first ran out before the second, it waited a whole 45 ms more.
It now waits only for the rest of the 50, and probes the other replicas 20 ms after the first, where it was 30. Over 120 runs the loss is 70 to 100 ms, where it was up to 150. A stall of 70 ms can now move a phone's data to another replica.

**The call.** The other core had been cut off 210 ms before, and its beacons did not say so yet. They did by the time that its offer came, but the phone renounced all the same. It now ignores that offer while its own core can still save the call.
Of the eight seeds in 200 that failed, none drops the call any more. They still set out, which that test forbids.
A silence that begins within about 160 ms of the cut can still drop a call: the phone has renounced before anybody knows.

Having a core ping all its links to an anchor once one is late brought its verdict from 200 ms to 130. But a storm with a stalled target then made over a tenth more datagrams, so it was taken out.

**The repeats.** An overloaded anchor fails one leg after another, and each failure repeated the same frames. A frame is now repeated once. The worst of 30 seeds sends 16% more than in calm, where it was 35%, and four still pass the test's tenth.
The rest came from two places: a phone that was sent on repeated 400 ms of voice through the next replica, and then again whenever that turned from an anchor replica. It now repeats no voice through one that has just lost
an anchor replica too, and mends no single leg for a second after being sent on. None of 45 seeds sends over 5% more. Either rule alone left 8 to 10%. The cost is that a call with one leg loses those frames, where it might have had them late.

**Tests.** `TestADownloadLosesLittleToADeadRadioWhateverItsPhase` and `TestACallTurnsBackFromACoreThatLosesItsAnchorAsItSetsOut`.

## The drop that is left

**Cause.** Having renounced for a core that was cut off, the call waited there as any other does: until its packets were turned away, and then 300 ms more in case the anchor had only stalled.

**Fix, in part.** A call that has just renounced, has no voice, and hears that its new core has lost the anchor now leaves at once (`Beam.misled`). The longest silence, with a 20 ms retune and no way back staged:

| the stall comes after the cut by | 4 ms radio, before | after | 25 ms radio, before | after |
|---|---|---|---|---|
| 0 ms | 725 ms | 352 ms | 828 ms | 440 ms |
| 60 ms | 665 ms | 293 ms | 790 ms | 402 ms |
| 100 ms | 627 ms | 272 ms | 770 ms | 366 ms |
| 140 ms | 626 ms | 272 ms | 781 ms | 345 ms |

That is one seed. At 100 ms and the quick radio, 12 seeds of 20 keep the call, and the others miss by 1 to 2 ms.

**An earlier word.** The beacons named an anchor as lost only after the verdicts on all its replicas, and the idle ones are asked only once the first has failed. They now do so from that first verdict until any replica answers, which takes no datagram.
Of 80 plays, with the stall 0 to 180 ms after the cut and both radios, 49 dropped the call, and now 7 do: at up to 40 ms with the quick radio, and at 0 with the slow one.
The cost is that when one anchor replica dies, a core is no refuge for the round trip that its siblings take to answer.

**Why it stays open.** The phone must renounce within about 150 ms to outlive a dead core, and a cut that begins in the same instant is not known by then. What is left is the way back: a retune, two trips on the radio and one to the home.

**Cost.** If an anchor stalls just as its calls flee a core that then returns, they may make one needless move.

**Tests.** `TestACallComesStraightBackFromACoreThatTurnsOutToBeCutOff` and `TestACallSurvivesAStallJustAfterTheOtherCoreIsCutOff`. `TestACallSurvivesAStallJustAsTheOtherCoreIsCutOff` shows what is left.

## Why a stalled target makes work

`TestTroubleMakesNoWork/the_target_stalls` allows a tenth more datagrams. Its seed takes 8 to 10% more, as other changes move the run, and seven other seeds take 0 to 7%. Counted by sender and class over the second from a stall of 150 ms:

| datagrams | more than in calm |
|---|---|
| The mesh's probes, scouts and their answers, most of them relayed | About 1,900, most of them in the 300 ms around the stall's end |
| The source's records to phones that could not leave | About 350 |
| From phones | Under 100 |

Every peer takes the stall for a cut, as it must if calls are to find a detour within 300 ms. The stalled nodes then answer all that waited for them, by two routes, since it was sent in doubt.
That is a cost for each pair of nodes, and so a large share in a script of 30 calls. It is over 400 ms after the stall, and nothing in it feeds on itself. No way was found to spare it that would not slow a detour, and the bound is as it was.

**A test that changed with the narrower window.** `TestACallTurnsBackFromACoreThatLosesItsAnchorAsItSetsOut` now stalls the core 55 ms after the cut. At its old 165 ms the phone no longer sets out. It still fails without the rule that it guards, and a model that had not written the change accepted it.
