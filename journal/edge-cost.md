# What an edge costs

An edge must carry 25,000 UEs with 2,500 calls on two processors, and register 5,000 UEs a second. It had only met a few.
`BenchmarkEdgeFootprint` and `BenchmarkEdgeSurge` load a real one. All figures are from an Intel machine whose other 30 hardware threads were busy, where one build's cost moves by a third between runs.
The trials of single changes had shards of one node, so calls had one leg.

## The roofline

| ns, from `cmd/roofline` | |
|---|---|
| A datagram by itself, at both ends; one more in a run | 3,233; 173 |
| Sealing a record; a cache line fetched ahead; an empty turn | 154; 16; 33,800 |

**A call-second's floor is 141 µs.** 81 of that is reading 50 datagrams that the gNB sends one by one, and 31 the cipher.

**A registration's is about 15 µs,** by estimate: 11 NGAP messages (4.6, measured), four key derivations and six protected NAS messages (3), 5 kB of new state (2), and its share of bundled datagrams (5).
X25519 is the home's work and not the edge's, but under the null scheme.

At the start a call-second took 368 to 388 µs, which filled the loop, and a registration 333. Together they lost 39% of the frames.

## Voice

Three builds took turns on one footprint, three times each.

| change, on top of the one before | processors for 2,500 calls | delay p99.9, ms |
|---|---|---|
| None | 0.97, 0.92, 0.97 | 122, 101, 114 |
| Packets in batches, with their state fetched ahead; a table and a slice for two maps | 0.59, 0.57, 0.66 | 18, 17, 22 |
| Turns of 1 ms, from 250 µs | 0.47, 0.63, 0.64 | 17, 54, 23 |
| Huge pages | 0.51, 0.51, 0.75 | 21, 19, 58 |

Only the first can be told from noise. The test gNBs send once a millisecond, which hides what longer turns save. A call has about 4 kB of state, so 2,500 never stay in a cache of 2 MB.

**One seal for the link was not built.** The cipher was 11% of the voice at the start, and 9% at the end. The rest is flat: reading N3 25%, the books 18%, fetching ahead 14%.
It would gain 7% or so, for a second format of the radio and a second way through the serving path.

## Registrations

| change | gain by itself |
|---|---|
| A turn drains N3. It had read 64 datagrams for each 64 messages. | With fetching ahead: 39% of the frames lost → 0.6% |
| Five messages read, and three written, without the NGAP library | 3,122 → 174 ns, and 9,163 → 846; 60 and 104 allocations → 1 and 2. The library had been 22% of the profile. |
| The writer gets a turn's messages at once | None seen: 6.4 and 5.9 s for 30,000 → 8.0 and 6.6. Its wake-ups had been 4% of a storm's loop, so it stayed. |
| The heap is mapped ahead, and collected early | 6.1 and 7.2 s. It moves page faults, 7% of the profile, to the other processor. |
| A sound NAS message is parsed once; NAS keys are derived when used | Not timed apart. They had been 1% and 2% of the loop. |
| The edge counts as behind with 512 messages waiting, and not 64 | 6.5, 6.5, 6.0 s → 4.7, 5.0, 5.6. The loop had been idle for a fifth of the time. |

| tried, and left out | 30,000 beside 2,500 calls, s |
|---|---|
| The loop locked to a thread | 9.6, 6.9, against 5.3, 7.1 |
| `SCHED_FIFO` | 6.4, 6.7 |
| That with `GOMAXPROCS=4` | 5.8, 4.7, 4.9, against 4.7, 5.0, 5.6 |

We blamed the scheduler for the idle fifth, and it was our own admission. We also expected pion's SCTP to be the limit. It is 17%, but on the processor that has room.

## What is left

The loop is the limit: it takes 0.8 of a processor or more while the other has 0.4. Two mistakes showed only in a storm. Handover Notify waited 250 ms behind pages, and now has a queue of its own.
And with 2,048 datagrams a turn, a full loop left signalling too little: `standard-storm` stood still for 5 s, and dropped every call. With 256 it dropped none.
That is one run each, and the first also had the lab's notes on N3 overtaken by marked voice, which showed as a false epoch 0.

The next step is two loops that split the UEs, or sealing NAS in the writers (7% of the loop), or smaller books for a plain call (10%).
