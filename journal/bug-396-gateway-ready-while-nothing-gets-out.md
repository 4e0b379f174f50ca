# Bug 396: a gateway was ready, and billed, while nothing got out

**How it showed.** Beside a transparent proxy's `local default`, a gateway whose uplink had no carrier stayed ready and billed. So it did when a VPN's table came before its pools. With one address of a pool on its machine, it carried nothing for any phone.

**Cause.** Its model of Linux's routing took a local route in any table for a server, never looked at the way back, and asked all its questions from the pool's first address.

**Fix.** The model is [deleted](gateway-egress.md). Each flow is asked about from its own phone's address. A pool whose packets from the data network do not get to the interface makes the node not ready, and its phones are not billed.

**Tests.** `TestANodeIsReadyOnlyWhilePacketsGetOutAndBack`, which also has a firewall that drops everything and a mark that leads to a dead link.
`TestAGatewayThatCannotForwardIsNotReady` used to expect that a rule for a mark is trusted though nothing sets the mark. It now sets it.
