# Bug 4196: a lost IMS packet has as much data rated as the IMS's

**Fixed for uplink to gateways, and otherwise open.** A model that read the manual's exceptions took it up. The sum of rating groups 1 and 7 is exact, and so is the balance.

**Cause.** A bill is of what receivers have taken. The IMS's share is counted by the edge, which knows only what it has sent. A gateway counts its own share too, and the home takes the greater. [The design](bills-of-the-ims.md) chose that.

**An attempt that failed.** The home went by the gateway's share alone: `paths/ims-uplink-by-the-gateway-alone.patch`. That is exact under loss. But a gateway's total also comes by way of the phone and the anchor, with no share. With the gateway cut off from the home, a whole call's uplink was then rated as data, which is the larger error. It does nothing for downlink, or for calls between phones.

**What fixed the uplink to gateways.** A model developer of bills kept both witnesses. From level 7 the home remembers how much of each gateway's total has come from that gateway, and so beside its share. The edge's figure may add to the gateways' only as much as the home has on the word of others. A gateway that is heard is then exact, and one that is cut off is as before. It costs a tab with IMS traffic one more row for each gateway. A lost packet can still move data while a gateway is unheard, or if that took data under an earlier rating before the IMS session began.

**What would fix the rest.** Every acknowledgement, receipt and proof of delivery would carry the IMS's share beside its total. That changes the packet paths of gateways, phones and edges, and was not built.

A takeover's second more or less in a call's duration was not looked into.

**Tests.** `TestAnIMSPacketThatIsLostBeforeItsGatewayMovesNoDataIntoItsGroup` is of the fix. `TestKnownALostIMSPacketMovesNoDataIntoItsGroup` shows what is left, in a call between phones. `TestTheIMSsUplinkIsInItsGroupThoughItsGatewayIsNotHeard` fails with the patch.
