# An edge's second processor

**The problem.** In `standard-storm` one loop carries 2,625 calls. After each move the lab also sends every UE a packet, at 5,000 a second, and a UE is stranded if its packet has waited a second when the run ends.
[bug-650](bug-650-a-full-edge.md) names the machines. A profile on the Xeon, over 9 s that had both calls and pages:

| share of one processor | |
|---|---|
| The loop | 89% |
| of that, downlink; uplink | 30%; 23% |
| signalling. A page takes about 60 µs in all. | 23% |
| sends | 8% |
| Other threads: SCTP, NGAP, the collector and Go's scheduler | 58% |

Prefetching took 12%, and no other function over 2.2%. A load that misses takes 150 ns there, and a line that is fetched ahead 8 to 10 ns, on a page of its own or not. So to put a call's objects side by side would gain little.

| option | outcome |
|---|---|
| Sends on a second thread, `udp.Courier` | Built. A loop that has time to sleep still sends by itself, and so does one whose courier has had no processor. |
| A UE's state fetched at once for its signalling, and one allocation for a handover's message | Taken. The rows marked Both have it. |
| Sealing, or parsing NAS, on another thread | Each is under 4% of the loop. |
| UEs split over loops | Not built. An edge already uses 1.5 processors, so on two this could gain a third at most. It is the way to use more. |

The outbox has two owners now, but each word has one: the loop appends, and the courier marks what is done. It starts again from its beginning after 2 MiB, in a turn that sends by itself.
An N2 message can now overtake the packets of its turn, so a release could reach a gNB before downlink that is billed. No run has shown that. The same patch has a writer wait for the courier, with a test.

## What each gains

`standard-storm` on 32 processors of the EPYC. The builds were run in turn, and these are all the runs.

| build | seed | gap p99.9, ms (bound: 60) | longest wait for a page, s: first move; second | other bounds |
|---|---|---|---|---|
| Neither | 301 | 58 | 5.0; 0.73 | Held |
| | 303 | **68** | 3.9; 0.62 | Held |
| The courier | 302 | **86** | 4.8; 0.14 | Held |
| | 304 | **68** | 3.7; 0.16 | Held |
| Both | 301 | **70** | 4.3; 0.15 | Held |
| | 302 | 54 | 3.9; 0.14 | Held |
| | 303 | 52 | 0.7; 0.14 | Held |
| | 304 | **80** | 2.4; 0.17 | Held |
| | 305 | 56 | 1.9; 0.22 | Held |

The courier clears the second wave of pages, for about 3% more processor time. No gain in the gap shows for it, and the other change's gain is within the noise.

Half an hour earlier, on a busier host, the build with neither passed one seed of four. Its gaps were 59, 70, 70 and 82 ms. In the last three it stranded 779 to 2,772 UEs, and a storm took 11 to 12 s.
An earlier build still, with only [790](bug-790-bars-behind-a-backlog.md) and the budget, had 56 ms twice and stranded 1,154 UEs once. With each edge kept to two processors it had 106 ms.
The courier's one run on 16 processors of the Xeon passed, with 58 ms.

## What is left

With 4,000 UEs the gap is already 46 ms, for calls that go to the ground past a cut feeder. So a queue of 15 to 30 ms anywhere breaks the bound, if six handovers meet it.
In four of the five runs that missed, the worst gaps came 3 s into a window. The target then has every call on two legs, and is still taking over 1,000 handovers a second.
A collection marks for up to 60 ms, about once a second in a storm, and is the first suspect. That was not confirmed. Less garbage from SCTP and NAS is the next thing to try.
