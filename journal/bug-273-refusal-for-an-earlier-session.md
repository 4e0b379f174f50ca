# Bug 273: a late refusal doubled a packet of the next session

**Found by** seed 3166 of the simulation with random timers. A script then showed it with the usual timers.

**How it showed.** One voice frame went out by two gateway nodes, and was billed twice.

**Cause.** An invitation names a copy that was turned away, by its number, and the phone sends that packet again as a new one. The note named no session.
One that was held up for seconds reached the next session on that address, which numbers its packets from one again, and had just had that number delivered.
`spec/stamps.pml` has one session, so it could not see this.

**Fix.** The gateway addresses such a note to the session, and the phone acts on no other. The other notes that count or free bytes already name theirs.

**Cost.** A few bytes in that note.

**Test.** `TestARefusalOfAnEarlierSessionsPacketDoublesNothing`.
