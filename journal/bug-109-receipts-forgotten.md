# Bug 109: a phone with many receivers was billed for lost bytes

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** A phone sent to 1,100 phones, lost some packets, and sent to the first again. Bytes were billed that never arrived.

**Cause.** The home kept 1,024 receipts, and forgot the rest. A gateway's tallies and the keys of top-ups were forgotten likewise.

**Fix.** Receipts that do not fit are refused, and the sender's own sum of them is billed. A phone keeps a few words for each receiver, and a top-up's key costs 24 bytes for good. See [tables-that-refuse.md](tables-that-refuse.md) and [top-ups-once.md](top-ups-once.md) for the options.

**Test.** `TestAPhoneThatSendsToMorePhonesThanItsHomeTellsApartIsBilledWhatArrived`, `TestACountNeverBeginsAgain`, `TestATopUpCountsOnceHoweverManyFollow`.
