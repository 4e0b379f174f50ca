# Bug 150: one IMSI lived at two homes

**Found by** a model reviewing the guards.

**How it showed.** Two desks created one IMSI at two homes, and the link between them was cut for 7 s. Both copies stayed. A bar reached one, and the SIM attached at the other.

**Cause.** A create wrote first, and then looked for a rival's copy in order to withdraw its own. The cut came between.

**Fix.** A create claims the IMSI at every home before it looks, and its home takes the write only under the highest claim. Nothing is left to do after the write. [claims.md](claims.md) has the other ways.

**Cost.** A log write at every ground core for each batch of creates. Copies that 0.4.0 has already doubled stay until one is deleted.

**Test.** `TestACreateThatIsCutOffAfterItsWriteLeavesNoSecondCopy`, `TestOnlyTheHighestClaimCreates`, and `spec/claims.pml`.
