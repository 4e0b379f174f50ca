# Bug 257: a late reservation hid a gap

**Found by.** A model that reviewed the fixes to billing and backups.

**How it showed.** finance's first round missed ground-2. The default consumer took ground-2's records in a round that missed ground-1, and so did not hear of
finance. Its next round reserved finance's cursor behind those records. finance began there, and exited 0 without half its bytes.

**Cause.** A store with no position in a ledger guessed, from three signs, whether it had missed records. Bugs 224, 227, 246 and 263 were other wrong guesses. A
reserved cursor meant both "keep records" and "anybody may begin here", and other consumers set it.

**Fix.** Nothing is guessed. A new store writes where it begins in every ledger that answers, all or none, before any home lists it. In any other ledger it
begins at 0, so it gets each record or names it. A first cursor may lie behind the others' while the ledger keeps those records, and a reservation starts at
the oldest. So this case, and a consumer that began after a restored backup, now heal with no flag. A reservation only keeps records, and no longer revives a
forgotten name, which ends the cost of bug 247. `spec/consumers.pml` is the model.

**Tried or weighed, and left.**

| option | verdict |
|---|---|
| Call every reserved cursor above 0 a gap | It stops a first export that was killed after reserving, which has missed nothing. |
| No reservations: the 262,144 records behind the cursor are the only slack | Simplest, but a home that returns from a long outage takes in more than that at once, and the first consumer to run would drop them. |
| Each cursor says how far its mover had heard from all homes, and a reservation starts there | It would spare the false alarm below, for one more replicated position that the operator's own consumers never move. |

**Cost.** From a home that its first round missed, a consumer also gets older records. If that ledger has dropped its first record, the consumer stops once and
names records that may all be older than itself; `--take-over` goes on. The cursor's `reserve` no longer begins a forgotten consumer: `revive` does.

**Test.** `TestALateReservationHidesNoGap`, `TestAFirstRoundThatIsKilledLeavesNoGapAndNoRefusal`, `TestAHomeThatLearnsOfAConsumerTooLateNamesTheGapAndKeepsTheRest`
and `TestEveryConsumerGetsEachRecordSinceItsFirstRound`, in internal/operator/charging.
