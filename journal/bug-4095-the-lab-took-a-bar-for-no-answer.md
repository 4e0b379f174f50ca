# Bug 4095: the lab took a barred UE's refusal for no answer

**Found by** a model tester of emergency calls, in a run of the lab.

**Cause.** Where there is an emergency service, an edge refuses a barred UE with 5GMM cause #12, so that its SIM stays usable. The lab knew only #7, and counted the UE under `attach.unanswered`.

**Fix.** The lab reads #12 as a bar. `Edge.denial` is its only source, and sends it only for a bar. This lets the checker accept more: a UE that is refused with #12 and is not barred is still stranded, since it is entitled.

**Test.** `TestAUEThatIsBarredBesideAnEmergencyServiceHasItsAnswer`.
