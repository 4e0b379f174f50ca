# Bug 150: one IMSI lived at two homes

**Found by** a model reviewing the guards.

**How it showed.** Two desks created one IMSI at two homes, and the link between them was cut for 7 s. Both copies stayed. A bar reached one, and the SIM attached at the other.

**Cause.** A create wrote first, and then looked for a rival's copy in order to withdraw its own. The cut came between.

**Fix.** A create claims the IMSI at every home before it looks, and its home takes the write only under the highest claim. Nothing is left to do after the write. [claims.md](claims.md) has the other ways.

**Cost.** A log write at every ground core for each batch of creates. Copies that 0.4.0 has already doubled stay until one is deleted.

**Test.** `TestACreateThatIsCutOffAfterItsWriteLeavesNoSecondCopy`, `TestOnlyTheHighestClaimCreates`, and `spec/claims.pml`.

## Copies that 0.4.0 has left

**Fixed in part.** A change stopped looking at the first home that had the IMSI. A bar now goes on for 0.6 s, and bars every copy that it finds; if one of those writes fails, the answer is 503. It passes over a subscriber that has moved to its home, since that may have been created after the bar.
`TestABarReachesASecondCopyButNoSuccessor` shows it.

**Cost.** A bar's answer waits for the furthest home, and for 0.6 s while one is silent. The bar itself takes effect as early as before.

**What stays open.** A copy at a home that is silent or slower than that, as in `TestACopyThatAnEarlierReleaseDoubledIsBarredToo`. The home that answers has no trace of the other copy, so a doubled IMSI and any other look the same from there.
To refuse the one is to refuse every bar while any home is down, and a bar must need only its own home. Nor can Baton merge two copies, or two holders of a number: they may have other keys and balances, and only the operator knows which is meant. The upgrade has a step that finds them.

| other way | why not |
|---|---|
| Go on looking after the answer | The bar could then take effect after its 200, and undo a later unbar. |
| Wait 2 s, as for a subscriber that has moved | Every bar would take that long in an outage, and a home that is down for longer is missed all the same. |
| Compare all homes once after the upgrade, and mark the copies | It would close the rest from when every home has been read. It needs a job that pages through every home, and a mark in the log and the backup. It was not built. |

A model that read this fix found one more gap. If the write at the copy fails, a repeat under the same key finds the bar decided, writes nothing there, and answers 200. Barring again on a repeat could undo a later unbar.
