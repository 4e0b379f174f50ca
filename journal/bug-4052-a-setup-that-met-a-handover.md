# An emergency session that met a handover waited 16 s, or was rejected (4052)

**Found by** a model tester of standard UEs, in three orders of the messages.

**Cause.** The edge read no cause in a failed setup, so it took "handover triggered" for a want of room. A path switch that overtook a setup released the new session, of which the UE had never heard.

**Fix.** The path switch asks the target for what the source had yet to set up, with the accept. A setup that is put off is also repeated after 25 ms and then ever twice as long, eight times, since no edge is told of an Xn handover that fails. A successor sees from the connection's record which setups wait.

**Other ways.** To carry the request through an N2 handover needs a new message between edges, and delays the session by the move. To repeat at once would use up NAS COUNTs that the UE never sees, and it can bridge only 255.

**Cost.** A Handover Required that meets a setup is still refused, so the gNB must ask again. No format changes.

**Test.** `TestAnEmergencySessionThatMeetsAHandover`. Its outside case was right three times in a row.
