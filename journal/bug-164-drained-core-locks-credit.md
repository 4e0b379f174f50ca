# Half of a balance could not be used at a drained core

**Found by** a model testing owners and bills.

**How it showed.** A gateway node restarted while a phone's only core was being drained. 1 MB of 2 stayed unusable. The other trigger, a new balance after lost packets, no longer showed once each session had a spend of its own.

**Cause.** A drained core refused every clear message, and so also the phone's question for the dead gateway's count, and its late reports.

**Fix.** It refuses only what asks for a session.

**Cost.** None.

**Test.** `TestAPhoneAtADrainedCoreGetsBackWhatAKilledGatewayNeverTook`.
