# Bug 823: uplink goes unbilled in one simulated move of anchors

Open; `TestKnownUplinkIsBilledThoughAGatewayDiesAsItsAnchorMoves` plays it. The cause is not known, nor whether the fault is the product's or the checker's.

    go test ./internal/verify/sim -run 'TestReanchoringSeeds$' -seeds 1 -first 14001 -steps

Subscriber 001001000000002 is billed 160 bytes of uplink. 3,160 were taken, of which the checker excuses 2,000, so 1,000 are missing.

In that seed a gateway dies twice. Node 2.0.0, of the core whose pool has the address, has 826 ms of delay to the gateway from 35.6 s, the phone changes core at 39.7 s, ranges change anchors, and a shard is removed.
Look first at the gateway's counts that an anchor keeps, which it must hand home before it parts.

It is the one broken promise in 11,050 seeds of random reshapes under faults. Commit 93af9c4 fails in the same way.
