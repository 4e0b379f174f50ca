# Bug 344: a phone that was unheard from its arrival on took over a second unreported

**Found by** the simulation, on seed 2649, and traced by a model that mended bills.

**How it showed.** A phone takes a packet, resumes at another core, and is not heard from that instant on. It is then switched off. Its last packets at the old core and 950 ms at the new went unbilled, where one second is allowed.

**Cause.** There were two.

- A new epoch cleared the phone's spell of unreported downlink, since a core had heard it ask. But that request carries no counts.
- For 100 ms after the request, the new core says that it hears the phone. The phone took that for proof that the report which it sent on arrival had come.

**Tried.** Ignoring that word for 150 ms after a resumption made a call come back late from a fade, and `TestFadeAtACutOffCoreCostsLittleMoreThanItLasts` failed.

**Fix.** The spell goes on across epochs. In the first 150 ms at a core, "I hear you" does not end it, and only lets it go on for 200 ms. A later such word ends it, and so does word that the latest report is saved.

**Cost.** A phone that only listens, and has neither word in time, keeps a packet for one radio round trip.

**What is left.** A phone that had already gone unheard for its whole second at the old core, and is then unheard again on arrival, takes up to 300 ms more.

**Test.** `TestAPhoneThatResumesAndIsThenNotHeardTakesNoFurtherSecond`.

**What was left was a bug too.** One of 8,000 seeds with reshapes met it: 1.04 s lay between the first and the last unbilled packet, and the promise names no such 300 ms.
`TestAPhoneThatIsUnheardBeforeAndAfterAMoveTakesNoFurtherSecond` plays it. To mend it with no wait for a call, the request that wakes a grant would have to carry the phone's counts.

## The rest

The grace of 200 ms is gone. During a spell, a report goes in the same datagram as each Activate with which a phone asks to be served. A replica that has heard the request then has the counts,
so "I hear you" is true from its first word, and no call waits. That needs no new format: a report behind a ticket was always taken. A request with no ticket may meet a dormant grant, which takes no report.
After one of those, "I hear you" counts for nothing in the first 150 ms.

Putting the counts inside Activate would have saved a record's 20 bytes, for a second copy of a report's format and a level to gate it on.

It costs a moving call one report to each replica. `TestAPhoneThatIsUnheardBeforeAndAfterAMoveTakesNoFurtherSecond` now has to pass.
