# Bug 922: an emergency session carried ordinary downlink

**Found by** a model that tested the edges from outside.

**How it showed.** A UE dialled during a download. The download went on in the emergency session, at ARP level 1.

**Cause.** The emergency session has the UE's one address, and the edge checked only its uplink.

**Fix.** The edge confines the UE's phone while the session is for an emergency. The phone then neither takes nor keeps a packet from any other source, so such a packet is not billed and pages nobody. To drop it in `Edge.downlink` would have been shorter, but by then it has been counted.

**Cost.** The core still sends those packets to the edge. They are [not held against the UE](bug-894-discarded-downlink-was-held-against-the-ue.md).

**Test.** `TestAnEmergencySessionCarriesNoOtherDownlink`.
