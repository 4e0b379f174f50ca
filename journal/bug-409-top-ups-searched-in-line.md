# Bug 409: a batch of top-ups searches a long past for each

**How it showed.** A batch of top-ups for a subscriber who had very many silenced another's call for 2 to 6 s.

**Cause.** Each top-up searched the subscriber's past, of up to 524,288, twice from end to end. Inheriting a few built a map of them all.

**Fix.** A past of over 32 top-ups has an index by key. No entry does anything else than it did, so this holds before an upgrade is finalised too.

**Cost.** About 40 bytes for each top-up of such a past.

**Test.** `TestWork` in the simulation, and `TestEveryTopUpOfALongPastIsKnownByItsKey`.
