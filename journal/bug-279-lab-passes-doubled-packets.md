# Bug 279: the lab passed a run that delivered packets twice

**Found by** a model that listed the manual's promises, as contradiction X7.

**How it showed.** The changelog and the audit said that no packet arrives twice. The lab counted such packets, printed "PASSED, BUT WITH 3 packets doubled", and exited 0. Only a scenario that bounded `frames.duplicated` itself could fail, and 31 of the shipped ones did not.

**Cause.** The lab judged the first eight promises, and this one came later.

**Fix.** A doubled frame or data packet is a failure of any run, and `docs/promises.md` makes the promise. It is not a ninth row of `promises`, since the report's names are a contract with other checkers.

**Cost.** A scenario that doubled packets and passed now exits 1.

**Test.** `TestADataPacketThatArrivesTwiceFailsTheRun`, and the tale "frames and delays".
