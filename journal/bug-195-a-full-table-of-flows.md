# Bug 195: a phone with many senders gave up its session, or went deaf

**Found by** two models, one reviewing the guards and one testing owners and bills.

**How it showed.** After 48 senders a phone gave up its session at a core that was cut off or drained, and could not get it back. In a call, the 65th sender was refused, so a
gateway's restart made the call deaf. Behind 56 gateway nodes, with no fault, 144 of 400 packets were lost.

**Cause.** The phone had room for 64 flows. It can forget a flow only once its epoch has moved on, so it made room by surrendering its session. That needs the home, and a call was spared it.

**Fix.** The table has no size of its own, and the surrender is deleted. Flows from phones are found by address, so a packet costs the same with many as with few. Flows of earlier epochs
are still displaced past 64, and an address's earlier sessions are forgotten after an hour, as at a gateway. What is left is about 400 bytes for each session that has sent to the phone in one epoch.

Two other ways were weighed. A larger table only moves the fault. A surrender that the core may decline still loses the session when the cut is under 1.5 s old.

**Test.** `TestAPhoneWithManySendersKeepsItsEpochAndHearsNewOnes`.
