# The flight recorder

**Problem.** At cd0bc24, `tidewater-peak` on 272 machines dropped 812 calls with no fault injected, and no log said why. Twice, about a third of the calls in plane-37's two crowds lost
their uplink for 580 to 765 ms, just after silences of 200 ms. Echoes saw no stall at those crowds or that plane. The host of ground-4.1.0 stalled for 320 ms within a second of each, but not as they began.
A scenario with one sick anchor replica passes on one machine. Earlier hunts each built a tracer and threw it away ([peak-again](peak-again.md)).

## What to record

| option | |
|---|---|
| Decisions and stalls alone | A link that holds its datagrams stalls no process, and the decisions that follow do not say whose fault it was. Reasoned, not built. |
| The time of each call's last frame, at every hop | It would prove the hop. It costs a store for each packet, and thousands of events for one stall. Not built. It is the next step if silences stay `unexplained`. |
| **Those, with gaps on each link and counters of drops** | Chosen. The mesh's stamps and the beacons' times tell a delay from a loss, for one comparison a datagram. |

Kinds and reasons are stored as text, so a new one needs no table, and an old binary reads a new ring. The subscriber's history shares only the purpose: it is by subscriber, on disk and in the control loop.
A ring is kept after a clean stop too, or restarting a sick node would destroy the evidence.

## Cost

`bench/frames` with 1,500 calls for 8 s, on two processors of a busy machine. The builds ran in turn, and the one without has no recorder at all.

| processor seconds | without | with | mean |
|---|---|---|---|
| Nodes | 5.01, 4.65, 4.82 | 5.14, 4.71, 4.76 | +0.9% |
| Crowd and gateway | 3.54, 3.35, 3.39 | 3.61, 3.25, 3.36 | -0.6% |

One build's runs differ by 8%, so that shows only that the cost is small. By the package's benchmarks an event takes 128 ns, a radio datagram 17 ns, and a turn 477 ns: 0.05% of a processor at 1,000 turns a second.
Those runs recorded 21 to 28 events in all.

## Naming a cause

The danger is a confident wrong answer: at the peak some stall overlaps nearly any moment. So a cause must lie on the call's own path, in its direction, cover half of the silence, and account for **both** legs. Less is `partly`.
A gap in the mesh proves nothing by itself, since a node that is sent nothing passes nothing on. It counts only if its datagrams came late, or the sender missed their answers.

Wrong at first:

- Every change of route was recorded. Towards a paused peer the mesh guesses about 20 routes a second, which would fill the ring in seven minutes. Now only a route that answers is.
- A crowd's gateway loop went on marking its first node as alive while that was killed, which would have given an outage of no length. The test had killed the second node; it now kills the first.

## Gateways on hosts of their own

About 70% of the peak's silences under faults lay on a stall of a crowd's host, which also ran the calls' only gateway. The question was where the far ends go. Only the last was built.

| option | |
|---|---|
| In the crowd, over UDP | What the lab lost would be billed and not delivered, and fail a promise. |
| At the gateway, sending by its own clock | The truest. But the crowd decides when a call is answered, barred or ended, and the checker refuses a frame that the crowd has not numbered. |
| In the crowd, over TCP, with a fixed share for each node | Each stall of that one link would silence half a crowd's downlink: worse than before. |
| **The same, passing over a node that is 30 ms behind** | Chosen. The uplink is timed at the gateway, by an offset from the quickest batch, so that link's stalls do not touch it. |

A stall of the crowd's process still silences its calls, since it plays their phones. That is `own_host`.

On three hosts of one machine, `gateway-nodes` with 600 phones and two gateway nodes kept its bounds, and billed nothing that was not delivered. All 179 silences were put down to the killed node.
A run with standard UEs left the 100 silences of a killed edge `unexplained`, which exposed [bug 600](bug-600-standard-ues-judged-as-native.md). Nothing has run on separate machines, or above 1,500 calls.

## What to look for on many machines

The 812 are **not explained yet.** The question for a cluster: what took each of those calls' two legs? Run `tidewater-peak` as it is, and then with `=gateways` hosts and `--set federation.gateways=2`.
Keep `report.json` and `flight.tsv` from the first host. Check that `silences.events_overwritten` is 0, and read the episodes with `dropped` above 0.

| if they say | then look in `flight.tsv` for |
|---|---|
| `explained`, a `stall` or `network` at one replica, with a `gate` or `dropped_second_leg` in `also` | What shut the gate in the second before: the 200 ms silences may have. Then `gave up ... after N ms`, or its absence. |
| `explained`, `drops` or `level`, with `mesh_frames_throttled` | A throttle that took a stalled host for a thin link. It sheds by hash and in one direction, which would fit a third of the uplinks. |
| `refused`, or `held back N calls` | Which hop had no room. A call is held for about 2 s, which is longer than what was seen. |
| `packets_held_unheard`, or `dropped_late`, at a gateway | An anchor whose confirmations were late. That strikes only the uplink, and both crowds of one anchor together. A gateway drops at 400 ms. |
| `partly` | The other leg's replicas, by the `imsi`'s address. Something there is not recorded. |

One lead came from the first run, with 60 calls on one leg. An anchor replica was paused for 600 ms, twice, a second apart. The first pause cost the uplink 122 ms, and the second **221 ms**.
The serving replica gave up its peer 59 ms into the first, and 159 ms into the second: after late answers it waits up to `callPatience` longer. So a host that stalls again and again
gives uplink silences of 200 ms to the calls that have one leg. That is what came before the 812. It does not account for 580 ms.
