# Bug 624: thresholds went by next month's allowance

**Found by** a model that read the notices' code beside the manual.

**Cause.** A plan's new size takes effect at the next renewal, but the marks were worked out from it at once. After a rise from 1 to 10 GB, the mark for 80% lay above all that anybody had left, so no such notice was made that month. After a cut, it came late.

**Fix.** Each subscriber keeps the size that it got, also in backups, for 8 bytes of memory. One size for each plan would not do: a subscriber that joins after the change gets the new one.

**Test.** `TestThresholdsGoByTheAllowanceThatWasGiven`.
