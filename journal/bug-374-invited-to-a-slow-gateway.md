# Bug 374: calls were invited back to a slow gateway node

**Found by** a model that tested nodes that are sick but alive.

**How it showed.** One of two gateway nodes had its links slowed by 350 to 600 ms each way. Its calls left it in time. About 2.5 s later they were invited back, and each was silent for as long as the delay.

**Cause.** Once the mesh has learnt the longer round trip, the node answers in time and is usable, and anchors even out the shares among usable nodes. The rule by which a slow replica gives way leaves gateway nodes out, since none can take another's packets.

**Fix.** An anchor invites no phone to a node whose round trip is 150 ms longer than that of the one it uses (`Mesh.FarSlower`). The finder's cases of +350 ms, +600 ms, a delay that grows to 1.5 s, and a slow site now have no silence over 145 ms.

**Not chosen:** leaving a slow node out of every choice. Anchor replicas measure it apart, so near the limit they would invite a phone to and fro, and each move changes its translated address.

**Cost.** A node that is always that much further away gets no phones back after an outage. Phones whose own node dies may still be sent to a slow one, if it is next in their order.

**Test.** `TestCallsAreNotInvitedBackToAGatewayNodeWhileItIsSlow`.
