# From one machine to 235

**Problem.** One 32-core machine cannot carry Tidewater's 100,000 calls, and the lab's many-host mode had run only over loopback.
All runs here are on 8-core virtual machines at MTU 1,500, whose network is a user-space tunnel: about 4 µs of CPU a packet, and at most
about 260,000 packets a second per machine. Processors differ by up to a factor of 2 between machines. Each run was made once.

## Tidewater's peak

The lab needed no change: `one-storm` passed on four machines with a gap p99.9 of 11.6 ms.

The default sizing would give 100,000 calls about 300 anchor nodes and 80 crowds, and too few frames between any two to share a datagram.
So `tidewater-peak` has 66 anchor nodes, 40 crowds and a 3 ms wait. That gave 11.4 frames a datagram, and 80 machines about a fifth busy.
No other sizing was tried. The wait is not free: on `one-storm`, the same settings moved the median gap from 4.1 to 6.6 ms and the median delay from 34 to 39 ms.

| run | gap p99.9 | calls dropped | longest silence | generator lag, max |
|---|---|---|---|---|
| No fault | 25.4 ms | 0 | 138 ms | 66 ms |
| A feeder cut and a machine's power cut, at half of all handovers | 21.8 ms | 0 | 243 ms | 73 ms |
| A feeder cut and two leaders' power cut, at 5% | 156 ms | 0 | 184 ms | 34 ms |

The second row was too good, and its timeline said why. Calls move first, and all had moved 2 s before the faults. The third row was added to meet them.

## Growth: a storm of searches

The first run of `growth` (960 nodes on 100 machines) collapsed 2 s after the clock started, and recovered only when the traffic stopped. Every call dropped,
and three promises were violated. Nodes sent 13 million datagrams a second without frames, against 1.3 million with. Each plane node started 16 searches
a second and each ground node 149. Every tunnel was saturated.

The code had two loops that feed themselves, and both grow with the number of planes.

1. Every plane has a quiet link to every home. When one home node stalls, each plane at once sends scouts 64 ways, to two nodes of that core.
   On the simulated network, five stalls with 80 planes cost 49,305 datagrams.
2. A relay answered roll calls from the same budget as it passed floods on. Once that was spent it looked absent, which widened the next flood.

Now a route with no frames waits for the core's other nodes to answer before it searches, which brings that test under 100 datagrams. Floods have a budget of their own,
a tenth of the old one. Routes with calls start their searches as before. The lab also began to spread its dialling over 4 s between the first run and the second, so the
improvement is not the mesh's alone.

| run | machines for nodes | datagrams without frames, per plane node | handovers stranded | gap p99.9 | calls dropped | `stale_rejected` | generator lag, max |
|---|---|---|---|---|---|---|---|
| Before | 100 | 13,678/s | 3,315,367 | 25.7 s | 99,960 | 5,218 | 422 ms |
| After | 100 | 989/s | 0 | 69 ms | 1,819 | 3 | 90 ms |
| After, with a 3 ms wait in place of 4 | 160 | not sampled | 0 | 283 ms | 1,542 | 47 | 94 ms |
| Half the cores and sessions, the same calls | 160 | not sampled | 0 | 145 ms | 0 | 0 | 81 ms |

## What failed at first

- **Stalls of up to 1.6 s remain at 300 cores.** In the second run the worst coincided with copying files off the machines. But the third had no observer and more
  machines, and was worse. In the half-size run, a probe on every machine saw no pause over 40 ms, and no packet dropped by a tunnel's device during the handovers, while calls fell silent for
  up to 181 ms. So frozen machines do not explain that run. In the last two runs, silences cluster 0.2 to 0.7 s after the window opens. Pauses inside
  a node and queues in the network are both possible. Neither has been shown.
- **`stale_rejected` fails during those stalls.** The examples are old-epoch packets that arrived 259 to 312 ms after a later epoch's, where 250 are allowed. Where they waited is not known.
- **One replica said that its shard had no leader** when the 90 s wait after the collapse ran out, although no other node failed that wait. Its log was lost, and it has not recurred.
  The search for it found [two other faults](mesh-wedges.md).
- **Leaders changed because disks stalled for over a second** while the second run's ledgers were being read. No record was lost.

## Growth: the stalls were in the network

Tracing each node's late turns settled it. In a run that dropped 14,564 calls, 960 nodes had 34 late turns between them. The tunnel of a machine is one thread, and some were at 100%.

| run | machines for phones and nodes | gap p99.9 | calls dropped | `stale_rejected` |
|---|---|---|---|---|
| Every third machine had all the leaders, since 3 divides 72 | 24 + 72 | 895 ms | 14,564 | 194 |
| Leaders spread; a home's lazy batches leave together every 250 ms (96f08ab). One tunnel queued for 2 to 3 s. | 20 + 76 | 3,252 ms | 2,916 | 12 |
| More, smaller machines, with at most one ground node each. The busiest tunnel was at 61% in the second run. | 35 + 200 | 24 and 25 ms | 0 | 0 |

So part of the gain is hardware: 235 machines in place of 135 and 195. The last row also has the wider pacing and the rest of the speed work, which were not tried apart.

A later set of 117 machines dropped 5,000 calls of `tidewater-peak` in each of two runs, with no node late and, in the second, no tunnel saturated. To rule out the changes in between, the older binary
was run there: it dropped 10,073, and UDP echoes beside it took up to 985 ms. The checker was left as it is, so those two runs count as violating `stale_rejected`.

**Still open.** Nothing turns from a link that delays packets for a moment, in less than the time that a dead one takes to notice.

## The lab did not keep up

**A run straight after another waited 5 minutes for hosts that never joined.** The first host keeps its board open for a few seconds after the verdict, until every host has said
that it has read it. A host that was quick started its next run and reached the *old* board. With the same scenario it was taken for a host coming back from a power cut, and with
another it was refused. Either way it exited, and the new first host waited for it. Over loopback, three runs in a row on eight hosts never showed this, since all left within
milliseconds. It took a lost host, for which the first waits: then two of three hosts were turned away, and the first waited as it had on real machines.
A board now has a random name, which a host learns by joining. One that is ending lets nobody join, and a straggler of the last run is told that its run is over.

**A 90 s run of 5 million phones did not finish in 500 s.** That run was not repeated, so the cause is inferred. Each of its 35 hosts with phones read the whole export to find its own
subscribers: about 50 million records, 35 times, through the homes' tunnels. A filter in the operator's API would spare the network, but the homes would still scan everything 35 times, and
no carrier needs it. Passing bills through the first host would put the whole export on one link. So the hosts share out the ledgers and post each bill to its subscriber's host.

With 8 hosts over loopback and 420,000 records, one host read 7.7 MB during the drain in place of 22.5 MB. Its processor time barely moved (0.54 s against 0.59 s, one run each on a
busy machine), so at that size something else, probably the polling, costs more than the records.

**The crowds' own time.** In `one-storm`, 27% of a crowd's time is system calls, and about 40% is the phones' protocol and its prefetching. No change of design was found for the rest.
