# Bug 388: a phone that is killed just as it moves spends a packet again

**Found by** a model that tried to break the fixes, and pinned down by another that checked the last record. The simulation shows it at 4eaf321 too.

**How it showed.** In 4 of 56 rounds on real processes, one with no node fault, a prepaid phone got 1,200 or 2,400 bytes over its balance. An earlier round got 4,800. Each of the four had been killed within 0.22 s of a handover, and the excess was what its killed session had left unbilled. That may go unbilled, but its credit should be held for 10 minutes. It came back within 19 s.

**Cause.** A receiver's receipts are billed only up to what the sender or its replicas say was sent to phones. A replica left the first 64 repeats out of its count, so that a lying receiver could not bill them.
But a packet that a phone sends between two cores is first carried as a repeat. If the phone died before its next report, nobody had counted it. So the bill was short, for postpaid too, and nothing held its credit.

**Fix.** A replica counts every packet that it carries to a phone. The special case is deleted.

| option | verdict |
|---|---|
| Count repeats | The script's failures fell from 24 of 60 seeds to none. |
| Have the phone send a packet that never left as a first copy | It misses one whose first copy was lost on the way to the source. |

**Cost.** A receiver that lies could already have its sender billed for lost packets. It can now add the repeated ones, which are at most 400 ms of traffic for each move.

**What is left.** One of the rounds on real processes was of a phone that only received. That was not reproduced; [bug 362](bug-362-acknowledged-and-then-taken.md) would explain it.
`TestWhatAPhoneTookJustAsItMovedAndDiedIsNotSpentAgain` now plays it. None of 120 seeds overspent, nor of 500 at level 5, and it keeps 20. It has never been seen to fail.

**Tests.** `TestWhatAPhoneSentJustAsItMovedAndDiedIsNotSpentAgain`, under 30 seeds. `TestUplinkToPhonesIsWitnessedByClassWithItsRepeats` had asserted the faulty rule, and now asserts this one.
