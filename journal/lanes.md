# Lanes: several processors behind one turn

**The problem.** One loop carried all of an edge's packets and procedures. In `standard-storm` the tail of the gap was that loop's backlog, and in `quick-storm` it dropped 258 calls and stranded 13,878 UEs.

## The shape

The plan had one free-running loop for each lane, each with a mirror stream of its own, and a front between them and SCTP.

| option | verdict |
|---|---|
| Free-running lanes | Only reasoned. Each NGAP message would cross two gates, and be a record on both sides meanwhile. Each lane would pay a turn's dozen system calls and the gate's four datagrams. As separate processes, four lanes had taken 35% more time. |
| A pipeline inside one Edge | It helps packets and no procedure. |
| **One turn, in which the lanes fork and join** | Chosen. There is one commit, one stream and one gate, so `spec/takeover.pml` stands as it is. Only the commit over nine memories is new (`spec/lanes.pml`). The lanes' output is merged in a fixed order, so the simulation plays the same code. |

Its price is a serial part: one thread reads the sockets, decodes NGAP and runs the mesh. And the slowest lane holds up the step.

| question | option | verdict |
|---|---|---|
| How many | Slots, dealt to as many lanes as there are processors | A successor with fewer would have to merge channels, journals and serials. |
| | **Always eight, on any number of threads** | Chosen. A lane with no input is not run. |
| Which lane | By the session's ID | It is known only after the UE has begun to register. |
| | **That of its registration, for life** | Chosen. Lane *i* then speaks only with lane *i*, and the channels between edges needed no change. Three bits of a 5G-TMSI outlast a renaming. |
| | The lane in the NGAP ID too | It would leave one busy lane 2^19 serials. The front has a table. |
| The radio | A port for each lane | Eight times the datagrams at a light load, at the nodes too. |
| | **The front splits and rebundles records** | Chosen. A record's tag covers only the head that its datagrams share. |
| Echo rounds | Each lane asks | 400 requests a second, and eight trials that each take the others for a limit. |
| | **The front asks, and lanes copy its rounds** | Chosen. |
| The budget of calls | Each lane's own | Tried first. Five stories failed: a lane with one call can end none, and one with only senior calls would end those. The front now judges for all. |

## What it gains

In turn on 32 processors, with one run of each seed:

| | one loop | lanes |
|---|---|---|
| `standard-storm`, gap p50, ms | 41, 30 | 32, 25 |
| Its p99.9 | 152, 111 | 68, 66 |
| Frames lost | 7,466, 211 | 52, 50 |
| Edges' processor-seconds | 101, 90 | 115, 106 |
| `quick-storm`: drops, stranded, seconds | 258, 13,878, 11.8 | 0, 941, 5.9 |

The first run of one loop was on a noisier host. With lanes the lab also gives an edge nine threads, where it gave four.

**Wrong guess: that lanes which mostly run on one thread would cost nothing.** They cost 14 to 18%. Half of their work went to steps that were long enough to share.
