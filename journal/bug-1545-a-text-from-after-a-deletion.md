# Bug 1545: a deleted subscriber sent a new text from what was now another's number

**Found by** a model that tried to break the fixes of texts from outside.

**How it showed.** Its plane was cut off, it was deleted, and its number was given to another. It then sent a text, which was delivered after the cut.

**Cause.** The fix of [bug 1275](bug-1275-texts-lost-with-their-sender.md) took every saved part to be from before the deletion. A cut-off core saves later ones too.

**Fix.** The home notes the time of the deletion, and drops a part that its core has dated later.

**Cost (bug 1476, open).** A clock now decides. If the core's is wrong, a text from just before the deletion is dropped, or one from just after it goes out: `TestNoClockDecidesWhetherADeletedSendersTextGoesOut`. No message passes during a cut, so nothing else can order the two. Holding every deleted number back for a lease would make the order harmless, but refuse the requests of programs that give one out again at once.

**Test.** `TestNoTextGoesOutThatWasSavedAfterItsSendersDeletion`. Without the fix it printed "1 from before are delivered, and 1 from after".

**Runs.** Its case was right three times on real processes, and so was its control.

A change of keys had the same fault: [bug 1564](bug-1564-a-replaced-sim-texts-in-a-cut.md).
