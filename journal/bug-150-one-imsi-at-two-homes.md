# Bug 150: one IMSI lived at two homes

**Found by** a model reviewing the guards.

**How it showed.** Two desks created one IMSI at two homes, and the link between them was cut for 7 s. Both copies stayed. A bar reached one, and the SIM attached at the other.

**Cause.** A create wrote first, and then looked for a rival's copy in order to withdraw its own. The cut came between.

**Fix.** A create claims the IMSI at every home before it looks, and its home takes the write only under the highest claim. Nothing is left to do after the write. [claims.md](claims.md) has the other ways.

**Cost.** A log write at every ground core for each batch of creates. Copies that 0.4.0 has already doubled stay until one is deleted.

**Test.** `TestACreateThatIsCutOffAfterItsWriteLeavesNoSecondCopy`, `TestOnlyTheHighestClaimCreates`, and `spec/claims.pml`.

## Copies that 0.4.0 has left

**A first try** had every bar look at the other homes for 0.6 s. It missed a copy whose home was silent for longer, and made every bar wait in an outage. A model that read it found that a repeat after a 503 wrote nothing at the copy, and answered 200.
An unbar and a delete still reached only one copy. The root was that a home could not tell a doubled IMSI from any other, and so had to choose between confirming too early and needing every home for every bar.

**Fix.** Homes learn once which IMSIs are doubled. No create under the present rules can double one, so the answer never goes stale.

1. At the log entry that takes up the present rules, a home marks each living subscriber as *maybe doubled*.
2. Its leader asks the other homes about those, a page at a time, and logs `MarkSole` for each that no other home has marked. A create clears the mark too. A restore keeps one copy of each IMSI, and so marks none.
3. A bar, an unbar or a delete of a marked subscriber hears every home, and then writes at each copy that has not had it. If a home is silent the answer is 503, though a bar is first made wherever it can be.
4. A repeat finishes what is left, unless a copy that has had the change has since been given the opposite. The mark outlasts a delete, so that a repeat still finds the other copy; a successor has no mark, and is left alone.
5. A bar and an unbar that run at once can cross. So the request reads the copies again, and is 503 if they differ.

A `PUT` that gives a bar or replaces keys is written at one home, so for two copies it is refused.

| other way | why not |
|---|---|
| Go on looking after the answer | The bar could then take effect after its 200, and undo a later unbar. |
| One mark for a whole shard | One doubled IMSI would make every bar of that shard need every home. |
| Have each API node learn it in memory | A node that starts while a home is down would refuse every bar. |
| Merge the copies | They may have other keys and balances, and only the operator knows which is meant. Nor are two holders of a number parted. The upgrade has a step that finds both. |

**Cost.** One pass after the upgrade, which logs about 20 bytes for each subscriber and needs every home. Until it ends, a bar beside a silent home takes 2 s and gets 503. From then on no bar waits for another home, unless its IMSI is doubled.
The mark shares the snapshot's byte for `deleted`.

**The model** is `spec/copies.pml`, which has steps 3 to 5. It was written after the code, whose first version broke its rule `DELETED`: an unbar reached one copy, a bar was confirmed at both, that copy was deleted, and a repeat of the unbar then opened the other.

**Test.** `TestAConfirmedChangeHoldsAtEveryCopy`, `TestARepeatReachesNoSuccessorOfACopy`, `TestOnceHomesAreComparedABarNeedsOnlyItsOwn`, `TestASnapshotKeepsWhoMayBeDoubled`.
