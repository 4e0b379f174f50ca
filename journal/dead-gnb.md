# Bug 800: a dead gNB's downlink was billed

**The problem.** Downlink was billed when it was sent on N3. An edge notices a dead gNB after 600 ms, and its UEs paid for what was sent meanwhile. So did the phones that had sent it. In the test that was 60,000 bytes of a balance of 200,000.

| option | verdict |
|---|---|
| Give a path up after 100 ms | It shortens the time and does not end it. Each change of a path walks all of its connections, about 25 ms for 5,000, so a gNB that merely stalls in a storm would stall its edge twice. |
| Count a packet only once the gNB has answered | What is pending would have to go into the books, the checkpoint and the last state. A source could not add to a sender's receipt after a handover, since receipts have no branches. |
| **Count at once, and report only what the gNB has answered for** | Chosen. |
| Take uplink for the sign of life, and send no more Echo Requests | An edge that is behind reads uplink that is older than the packets it has since sent. Uplink now serves only after 500 ms of unanswered requests. |
| Probe on N2 where there is no Echo | NGAP has no request that changes nothing. TS 29.281 obliges a gNB to answer Echo. |

The chosen way had first been rejected, on the guess that every stored count would need a second figure. It needs none. Stored and transferred states keep the whole count, and a short list beside the phone says how much of it is unproven.
Only reports and answers to senders subtract that. A handover's target takes them on trust, [unless the path is down](bug-781-handover-from-a-gnb-without-n3.md).

**Late is not dead.** The first design wrote the bytes off when the path went down. A gNB that had only stalled would then deliver them free. So the edge waits for the first answer, and goes by its sequence number.
A stalled gNB answers the requests that lay in its socket, and a restarted one only later ones.

**Mistakes on the way.** A UE that was barred meanwhile lost the list with its session, and its late report had the whole count. And an edge that was stopping needed a second round of reports, 600 ms later, with its calls silent. It now takes the last packets on trust.

**Cost.** Up to 60 Echo Requests a second for each gNB that is sent downlink, where TS 29.281 allows one a minute. No commercial gNB has been tried with that, and `TestAGNBIsSentOneEchoRequestAMinute` is expected to fail. At the allowed rate a dead gNB would cost a minute of wrong bills. A G-PDU for no tunnel has no such limit, but a gNB may log each, and UERANSIM does not answer it. Bills lag by 20 ms more.

**What is left** is in the manual's limits. Also, a prepaid UE whose credit ran out within the lost packets gets that back only with its next session or top-up, since its core has been told that it has stopped.

**Tests.** `TestNobodyPaysForWhatADeadGNBWasSent` and `TestGNBsThatFail`. One story of the latter had demanded the wrong bill. Another shows the limit for a gNB without Echo.
