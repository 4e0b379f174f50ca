# Bug 107: a flow with fragments lost its order

**Found by** a model that tried other projects' public bug reports on Baton.

**How it showed.** One UDP flow had both fragments and whole datagrams, and a fifth arrived out of order.

**Cause.** The kernel chooses a queue by ports, which a fragment lacks.

**Fix.** The program of [bug 106](bug-106-flood-fills-the-tun.md) chooses by destination and mark, at that cost. See [tun-queues.md](tun-queues.md).

**Test.** `TestAGatewayThatIsBehindKeepsVoiceAndOrder`.
