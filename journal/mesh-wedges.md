# Links that never came back

**Problem.** After an overload collapse, one replica said for 90 s that its shard had no leader ([many-machines.md](many-machines.md)). The mesh's chaos test
demanded that peers be reachable and queues empty afterwards, but never that a message arrive. A new one stalls nodes for up to 40 s, restarts them, loses up
to 90% of datagrams and delays others by up to 5 s. It then sends a message on every stream. In 14 of 600 seeds, some did not arrive.

| cause | what was done |
|---|---|
| With four keys in its ring, a node made room for its own handshake by dropping the unused keys of the peer's. When both sides shook hands at once, each dropped what the other sent under, and both began again, in step. | Used and unused keys have a limit each. A larger shared limit would only have put it off. |
| On first contact, a node kept the keys of a peer's earlier life. One late datagram under them restarted the streams at that end alone. The link looked healthy and delivered nothing. | Those keys go as soon as another life is proved. |

Now 3,000 seeds pass.

**Still unexplained.** Between two replicas, either fault would look like that report. But the first needs several handshakes on one link and the second a restart,
and the run is not known to have had either. With no restarts, 1,500 seeds passed before the fixes. So did 3,000 seeds of the replica's own chaos test, with stalls
of up to 40 s, 90% loss and 80% of messages late.
