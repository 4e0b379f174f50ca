# Bug 1690: the simulation took an emergency session for a second owner

**Found by** the model that fixed bug 909, and traced by one that worked on bills.

**How it showed.** A plane is cut off while it carries a call on board. A second device with that SIM dials an emergency elsewhere. Both seeds broke `single_owner`: "serves under epoch 1, and another has under 3".

**Cause.** The promise is for a session, and the checker compared all of a SIM's sessions. By rule 17 of the protocol, the emergency gets a new session on another address, and the old owner keeps its lease.

**Fix.** For a SIM that has dialled an emergency, the checker compares within each session. `promises.md` now says that such an attach does not wait. The product is unchanged.

**Test.** `TestAnEmergencyCallerOvertakesASessionThatACutOffCoreStillServes`: the caller reaches the centre and nobody else, and the old call ends with the lease. It has not been played on real processes.
