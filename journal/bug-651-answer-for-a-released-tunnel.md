# 651: an edge sent billed packets into a tunnel that it had released

Seed 100 of `TestWholeEdgeSeeds` failed with "a packet on QoS flow 2, which is not set up", after another change had dealt the seeds anew.

A UE's request for a PDU session and its repeat reached the edge together. The edge rightly sent its gNB a setup, a release and a second setup.
It then took the answer to the first setup for the answer to the second, and ignored the real one. So the UE's downlink was billed, and sent to a tunnel that the gNB had closed, until an Error Indication ended the connection.
An edge that is behind makes this likely, since a UE repeats its request while the first is still queued.

NGAP does not say which request an answer is for, but a gNB answers in order. So a connection counts the setups that are unanswered, and only the last answer gives it a tunnel.
Waiting for the release's answer before the second setup would also work, for one more procedure and a round trip.

`TestStorms` has the case. Its first form passed without the fix, because the test UE does not ask for a session while it has an address.
