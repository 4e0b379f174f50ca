# Bug 419: an alert for a gateway node that never ran

**How it showed.** `BatonGatewayDown` fired for a node that was in the file and had never been started, though the manual and `baton status` count only those that have been heard. With TLS, the manual's one Prometheus job failed for gateways.

**Cause.** `gateway_up` was exported for every node of a core that an anchor had dealt with. And gateways serve plain HTTP, where the job's `scheme` is for all its targets.

**Fix.** An anchor exports it only for nodes that it has ever heard, which it keeps on disk. The manual gives gateways a job of their own, so `BatonNodeDown` does not fire for them either.

**Test.** `TestOnlyAGatewayNodeThatHasRunCanBeDown`.
