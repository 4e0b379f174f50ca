# A restarted phone got its whole balance again

**Found by** a model testing the manual's caveats.

**How it showed.** A prepaid phone restarted under another plane, and its old one was cut off for 8 s just after it had surrendered. 3.7 MB were delivered on a balance of 2.

**Cause.** A surrender reaches the home before the replicas' last readings. The attach waited 1 s for them, and then took the home's figure for the truth.

**Fix.** The home asks the former owner for a [reckoning](reckonings.md). The attach waits for it, or for that core's lease to end, and all the credit is held until it has come. A phone that states its spend does not wait for it.

**Cost.** A prepaid phone with no memory may wait up to a lease for its attach. There is a new kind of feed entry, and one of count.

**Test.** `TestAPhoneThatRestartsAsItsOldPlaneIsCutOffDoesNotSpendAgain`: 549,500 bytes on 300,000 without the fix.
