# Bug 78: a gateway's death left 446 ms unbilled

**Found by** the simulation, at seeds 18104, 8127 and 14550, and then with real processes.

**How it showed.** The ground's datagrams to a plane were lost, and a gateway node was killed. 446 ms went unbilled, where 100 are promised.

**Cause.** The gateway trusted the anchor's confirmation, and the anchor kept no count.

**Fix.** An anchor replica keeps each gateway's latest count, and hands it home if that gateway falls silent. The table first cost 7% of an anchor's time. See [gateway-confirmations.md](gateway-confirmations.md) for the options.

**Still open then.** The bound holds through a cut only up to a round trip of 20 ms, and not when the counts die in the gateway's own queue.

**Test.** `TestGatewayThatDiesWithItsAcknowledgementsLostLeavesLittleUnbilled`.
