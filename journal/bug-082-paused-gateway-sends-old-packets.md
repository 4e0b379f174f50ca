# Bug 82: a paused gateway sent out a barred phone's packets

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** A gateway node was paused for 8 s while its phones moved and were barred. It sent out their packets 6.4 s after the bar.

**Cause.** Nothing limited a packet's age unless the node was overloaded.

**Fix.** It sends out nothing older than 400 ms, which can lose a packet. See [gateway-confirmations.md](gateway-confirmations.md) for three measures of age that were tried. The fix had a hole of its own: [bug 225](bug-225-pause-between-two-clocks.md).

**Test.** `TestGatewaySendsOutNothingThatHasWaitedForSeconds`, `TestAGatewayBillsOnlyWhatItsInterfaceTakes`.
