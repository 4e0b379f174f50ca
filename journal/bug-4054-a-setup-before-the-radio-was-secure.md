# A packet during Initial Context Setup stalled its session for 10 s (4054)

**Found by** a model tester of standard UEs, with a gNB that answers an early setup with only an Error Indication, as srsRAN's does.

**Cause.** The edge took a connection for secure as soon as it had sent the key, and asked for a session's resources for a waiting packet.

**Fix.** Such a setup waits for the gNB's answer. One that the UE itself asks for does not, since that UE has heard the accept.

**Cost.** That packet waits for the rest of the radio's setup.

**Test.** `TestOneSessionsProcedureHoldsUpNothingElse`. Its outside case was right three times in a row.
