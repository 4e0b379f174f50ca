# A node that reaches its shard and not the next hop

**Problem.** Peers choose a replica by whether they reach it. So one that had lost the gateway, or every other core, kept its share of the calls and dropped them:
in the simulation, for the whole 6 s of the fault.

| option | verdict |
|---|---|
| It says that it is not ready | One lost peer would move all of its calls, to every core. Overload looks like a lost peer, so a busy shard's replicas would give way in turn. |
| It sends each frame both ways | That doubles an overloaded machine's frames, and a data packet could be billed twice. |
| It hands frames to any sibling | When a whole core is cut off, that takes them from the detour that is about to work. |
| It asks, and hands them to a sibling that says it has the way | Chosen. One look at the mesh's state for each frame, and two small frames every 50 ms in an outage. |

The audit's workload ran for 40 s on loopback with two faults of 4 s: two anchors cut from the gateway, one of them one way; then an anchor and a plane's follower cut from
every other core. No rule broke, and the longest silence was 142 ms.

**What failed.** The first such run had 53 silences of 0.3 to 1 s. Its filter told mesh from radio by a datagram's first byte, but on loopback a run of segments passes
the filter as one, so the cut leaked and also dropped radio. The second run set `gso_max_segs 1`. A link that keeps coming back for a moment is therefore not covered.

The simulation's stand-in mesh finds out about a shard's replicas one after another, which took 460 ms. The real one probes them together, so the test has the cut node look at them all.
