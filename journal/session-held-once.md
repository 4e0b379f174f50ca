# A session held once

**Problem.** An idle session cost 1.25 KB of resident memory in each serving replica, and 0.9 KB of live heap. The log's state and the packet path each had a copy, and
every replica kept a leader's notes. The goals were 0.5 KB, and 0.6 of a whole run's memory.

| option | verdict |
|---|---|
| The packet path reads the log's state under a lock | Not built. It would wait for the control loop. |
| The packet path keeps an encoded copy until the phone speaks | Not built. It saves a third of one copy, and every phone speaks within 10 s. |
| Keys derived, not stored | Not built. A serving core must not hold what they are derived from. |
| Both share one `Held` that is never written, and a change is made to a clone | Chosen. |

An assignment through the embedded pointer still compiles, and would be a data race. So the simulation keeps a copy of each shared `Held`, and fails if it changes.

| in a follower, bytes | before | now |
|---|---|---|
| The session | 2 × 240 | 240 |
| The rest of the log's entry | 110 | 24, and 56 in a leader |
| The rest of the bearer | 140 | 112 |
| Three tables, at their emptiest | 130 | 100: they grow by half, where they doubled |

`bench/idle`, with 200,000 sessions, one run each:

| a plane's node | 765f78d | now |
|---|---|---|
| Live heap, MB | 167 to 185 | 90 to 114, which is 0.5 KB a session |
| Most resident, less the program's pages, MB | 247 to 274 | 162 to 181, which is about 0.7 KB |

After the sharing alone the peak was still 208 MB. A snapshot's buffer was sized by the last one, so after a rush it grew in steps, and the process kept all of them.

## Expanded keys

An idle phone's signal expanded its AES key, 1,280 bytes of garbage, and a ring of 1,024 kept the latest. That was the largest thing that a storm allocated.
Signals are now sealed with ChaCha20-Poly1305, which expands nothing. In a warm benchmark a request and its answer take 580 ns against 690 to 860, and 64 bytes.
In `burst` the nodes' time fell by 6%, and the phones' by 12%. That is less than was hoped for. Packets keep AES, which is the quicker once expanded.

## A whole run: missed

| nodes' resident memory, summed, MiB | 765f78d | now |
|---|---|---|
| `one-storm` | 1,274 and 1,302 | 1,163 and 1,179 |
| Ten of Tidewater's planes | 7,762 | 6,902 and 7,094 |

A node maps 30 to 41 MB of the program, by how the kernel has cached the file. A machine holds those pages once, but the sum counts them for each node: in `one-storm`
they alone are up to 0.38 of the old figure. Unmapping them would lower the sum and free nothing, so it was not done. Of the rest of a plane's node in a storm, half is live heap,
and the other half room for garbage, holes, Pebble's tables and the runtime's own. A ground node is hardly smaller than it was: its subscribers and snapshots were not touched.

**Tried, and dropped.** Half the least room for garbage, and looking at the heap every 10 ms while it grows fast. A busy node's peak did not move, since its live heap sets the room.
An import took 30 collections in its first second, and the collector took 8% of the nodes' time.
