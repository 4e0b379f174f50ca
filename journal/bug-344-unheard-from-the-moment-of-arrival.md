# Bug 344: a phone that is unheard from its arrival on takes over a second unreported (open)

**Found by** the simulation, on seed 2649, and traced by a model that mended bills.

**How it shows.** A phone takes a packet, resumes at another core, and is not heard from that instant on. It is then switched off. Its last packets at the old core and 950 ms at the new go unbilled, where one second is allowed.

**Cause.** There are two.

- A new epoch clears the phone's spell of unreported downlink (`beam.go`), since a core has heard it ask. But that request carries no counts.
- For 100 ms after the request, the new core says that it hears the phone. The phone takes that for proof that the report which it sent on arrival has come.

**Tried.** Ignoring that word for 150 ms after a resumption, alone, does not mend the script, because of the first cause. It also made a call come back late from a fade, and `TestFadeAtACutOffCoreCostsLittleMoreThanItLasts` failed.

**Test.** `TestAPhoneThatResumesAndIsThenNotHeardTakesNoFurtherSecond` shows it.
