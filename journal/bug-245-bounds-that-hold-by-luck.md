# Bug 245: bounds that hold only on the seeds that the tests play

**Found by** a model fixing bug 137, whose change moved every run of the simulation by a millisecond.

**How it shows.** With `-takes 30`, and no change to the code:

| test | seeds that fail | what happens |
|---|---|---|
| `TestDataLosesLittleToTheDeathOfAnyNodeAndIsBilledExactly/serving` | 22 of 150 | A download loses up to 140 ms when its serving replica fails. The bound is 100. |
| `TestTroubleMakesPhonesSendNoMore/the_anchor_has_five_times_as_much` | 6 of 30 | Phones send up to a third more. The bound is a tenth. |
| `TestBriefSilenceDropsNoCallWhateverTheOtherCore/cut_off[20ms_25ms]` | 1 of 30 | A call is silent for about 700 ms, and so drops. |

The transcript of rule 4 also failed once in a moved run: the phone went back to its source instead of on to the target.

**Cause.** Not traced. The first looks inherent: the phone needs 45 to 75 ms to notice, and its word must then reach the anchor.

**Fix.** None. It is open, and the tests are unchanged.

**Test.** `TestADownloadLosesLittleToADeadRadioOnFurtherSeeds` shows the first, and is marked as known.
