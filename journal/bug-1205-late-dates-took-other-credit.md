# Bugs 1205 and 1206: bytes that were dated late took other credit

**Found by** a model that tested the core from outside. 0.6.0 has both.

| bug | how it showed | other credit lost |
|---|---|---|
| 1205 | A phone took 800 kB under a bundle at a cut-off core. The bundle expired, and the phone resumed elsewhere. | 803 kB |
| 1206 | A phone lost its cover in a download, and came back after its bundle had expired. | 3 to 172 kB |

**Cause.** A rise of a count is dated by the core that first saves it, and charged for good at that date. The late date is [bug 397](bug-397-usage-dated-on-arrival.md).

| option | verdict |
|---|---|
| Charge again when the old core's dated counts come | Each rise would have to remember which parts paid for it. Service could stop meanwhile, and in 1206 no such count ever comes. |
| Date a rise by when the replicas sent it | They cannot tell what the phone took from what its radio lost, so later bytes would be dated early. |
| The phone says how old a count is, within bounds that the cores set | It changes the phones' reports, does nothing for phones of 0.6.0, and lets a liar move each burst's first 10 s into an earlier tariff period. [Tried later](bug-397-usage-dated-on-arrival.md#an-attempt-that-failed-an-age-from-the-phone): it dates only the last burst. |
| **Give the subscriber the benefit of the doubt** | Chosen |

**Fix.** A tab keeps the date of its last bill in each direction. Two kinds of rise may be from any time since: what a phone reports of an epoch that it left with no handover, and the downlink that its replicas had sent after its last report.
A month or a bundle that has ended in that time pays for them, as far as it can.

**Cost.** Such a remainder may pay for bytes that came after its end. A tab has 16 more bytes.

**What is left.** The records keep the late date: `TestBytesKeepTheirDateThoughTheNextCoreReportsThemFirst` is expected to fail. So does the charge, if the first report is a receiver's receipt, or comes from a cut-off core's session that has ended.

From level 6 [rating versions](rating-versions.md) replace all this, but for phones of 0.7.0.

**Runs.** With the fix, each finder's script was right twice, and so was its control.

**Tests.** `TestWhatACutOffCoreCarriedIsPaidByABundleThatHasExpiredSince`, `TestWhatCameBeforeALossOfCoverIsPaidByABundleThatHasExpiredSince`, and as a guard `TestAnExpiredBundlePaysForNothingThatIsKnownToBeLater`.
