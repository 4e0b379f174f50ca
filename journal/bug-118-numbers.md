# Bug 118: two subscribers shared a number

**Found by** a model that tried other projects' public bug reports on Baton.

**How it showed.** `--check` passed a file with one number in two rows. `+44…` and `0044…` went to two subscribers. `--msisdn ''` kept the number, and `billing show` of nobody printed zeros, both with exit 0.

**Cause.** A file was not checked against itself, a leading `00` was kept, and an empty value was taken for none.

**Fix.** Each is refused or applied as written. A first check for duplicates slowed an import of 4 million, and is now built only for a file that is out of order: see [closed-restore.md](closed-restore.md). Races for a number were bug 152.

**Test.** `TestCheckNeedsNoFederation`, `TestADuplicateIsFoundWhereverTheOrderEnds`, `TestARequestIsAppliedAsWrittenOrRefused`.
