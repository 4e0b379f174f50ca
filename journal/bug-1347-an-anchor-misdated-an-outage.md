# Bug 1347: an anchor dated a whole outage's uplink at its gateway's death

**Found by** a model that tried to break the fix of [bug 952](bug-952-uplink-dated-at-an-outages-end.md), on real processes.

**How it showed.** A home was down, and a gateway was killed meanwhile. In the simulation, 40 s of uplink were dated 42 s after their first byte.

**Cause.** The slate had the right dates. But the anchor keeps one Ack for each session, and hands it home when the gateway falls silent. If that arrives first, it dates the whole rise.

| option | verdict |
|---|---|
| The home lets gateways' counts go first for some seconds | A timer, which a cut defeats |
| The anchor keeps steps, as the gateway does | A reading has no age, so it needs a new command. |
| **The anchor hands its Acks home every 7 s while the gateway says that its homes are behind** | Chosen. They wait in its outbox, each with its date. |

**Cost.** While any home is away, each anchor replica logs a reading every 7 s for each session that sends. That was not measured under load. An outbox holds two million, which is about five minutes of 25,000 calls. Past that they merge, and are dated late again.

**Test.** `TestUplinkKeepsItsDatesThoughItsAnchorReportsAKilledGatewaysCountFirst`.

The finder's script was right three times, and so was its control.
