# Bug 1161: a UE pays for downlink that the radio loses (a limit)

**Found by** a model that compared the promises with the limits.

**How it shows.** A UE's radio fades for a second under a download, and its gNB lives. The bill has every packet.

**Why no fix is possible.** Take two runs that differ only in whether one packet, which the gNB has taken, crosses the radio. The UE is unmodified and need not answer it. Nothing below differs between the runs, so an edge bills both alike, and one of them wrongly.

| what a core can hear | why it does not tell |
|---|---|
| GTP-U Echo and End Marker (TS 29.281) | They are about the path and the tunnel. No message acknowledges a G-PDU. |
| Error Indication | Only for a tunnel that the gNB does not have |
| The PDU session container (TS 38.415) | It has the flow, sequence numbers for redundant tunnels, and delays. |
| DL Data Delivery Status (TS 38.425) | It has just this, but runs between the parts of a gNB and between gNBs, and not on N3. |
| Secondary RAT Data Usage Report | The only report of volumes in NGAP. It is for a secondary node's or unlicensed radio, and says nothing of loss. |
| RAN Status Transfer | Only at a handover. Its downlink count is the next number to assign, and not what has arrived. |
| PDU Session Resource Notify; a release for a lost radio link | They say that a guaranteed flow or the link has failed, with no count and no time. |
| NAS | A UE reports no volume. NAS Non Delivery Indication is for NAS messages. |

The NGAP rows were checked against the messages and elements of Release 17 in the ASN.1 library. The rest is from the model's knowledge of the standards.

To write off some seconds before each lost radio link would be a guess, would miss every shorter fade, and would give free data to a UE that drops its link on purpose.

So `docs/promises.md` and the limits both say that a standard UE's downlink is delivered when it reaches the gNB.

**Test.** It is now a stated limit, to which `TestAUEPaysForWhatItsGNBTookAndNoMore` and `TestOnlyACutThatFallsBetweenTwoRequestsIsBilled` hold it. The argument did not reach packets that the gNB refuses, so [those are no longer billed](evidence-of-loss.md#packets-that-the-gnb-refuses).

## The other places where the two pages differed

| the promise | the limit | now |
|---|---|---|
| The unbilled bytes are listed | A dead edge leaves 600 ms | Listed on both. Only the dead knew them, and to bill first would bill what never left. |
| One dead node drops no call | An edge's machine, or a target with no room, does | On both. The first is bug 1160, which needs a standby for an edge. |
| A handover fails after 5 s | After 4 s | Both are true: 4 s is between two edges. |
| A dead edge's UE is taken over | Not with little credit | [Bug 996](bug-996-a-ue-with-little-credit-is-not-rescued.md) |
| Others carry a process's calls in an upgrade | Nothing stands in for an edge | The guide says so. |
