# Bug 73: usage that a cut-off core had saved was lost

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** Two phones exchanged 3.4 GB on board during a cut of 20 s, were told that their counts were saved, and 1.2 GB was never billed. Setting a balance 64 times during a cut lost all of it.

**Cause.** The home took at most 4 GiB from a former owner, and kept only a session's last 64 balances.

**Fix.** A former owner is believed, and `late_usage` warns of a large amount. An account stays open for a week. The cap had protected nothing, so removing it cost nothing. See [tables-that-refuse.md](tables-that-refuse.md) for the options.

**Test.** `TestAFormerOwnerIsBilledWholeAndNamedIfThatIsALot`, `TestABalanceIsBilledForAWeekAfterItIsReplacedHoweverManyFollow`.
