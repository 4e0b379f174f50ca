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
No promise rests on that bound. To meet it a phone would have to give up the one repeat that mends two faults.

**Tests.** `TestADownloadLosesLittleToADeadRadioWhateverItsPhase` and `TestACallTurnsBackFromACoreThatLosesItsAnchorAsItSetsOut`.

The drop that is left shows in `TestACallSurvivesAStallJustAfterTheOtherCoreIsCutOff`: 610 ms of silence, when the stall comes 100 ms after the cut.
