# Bug 388: a phone that is killed just as it moves spends a packet again (open)

**Found by** a model that tried to break the fixes, and pinned down by another that checked the last record. The simulation shows it at 4eaf321 too.

**How it showed.** In 4 of 56 rounds on real processes, one with no node fault, a prepaid phone got 1,200 or 2,400 bytes over its balance. An earlier round got 4,800. Each of the four had been killed within 0.22 s of a handover, and the excess was what its killed session had left unbilled. That may go unbilled, but its credit should be held for 10 minutes. It came back within 19 s.

**Cause.** Not traced. The phone was sending to another phone and to the data network, or in one round receiving.

**Fix.** None was tried: it was found after the last change to the protocol that could still be tested.

**Cost.** None yet.

**Test.** `TestWhatAPhoneSentJustAsItMovedAndDiedIsNotSpentAgain` is expected to fail.
