# One way for a frame, and what it costs

**Problem.** When a node dies, its siblings' loops fill, and their queue is the tail of the gap. At 26866c5 a call-second cost the nodes 424 µs on a dense shard and 954 in a storm, against floors of 95 and 299.
A *settled* call had a short way, with its own copy of its state and a loan from its meter. Any look-up handed that back, and a call that was moving, the case that matters, never took it.

| design | `bench/frames` | `one-storm` | |
|---|---|---|---|
| A short way beside the general one (26866c5) | 1 | 1 | Removed by ae91801 |
| A third way, in batches, for settled voice, with the small changes below | 0.63 to 0.69 | 0.66 to 0.69 | A prototype. Three ways must agree, and a moving call gains least. |
| One way, in batches | **0.90** | **0.78** | Chosen. The goals were 0.55 and 0.60, so **both were missed**. |

The last row is the median of three runs in turn, on 16 processors each of a quiet machine without AVX-512, with 10% data and 40% prepaid in the first:
25.1, 27.8 and 26.9 s against 29.7, 30.5 and 30.0; and 37.0, 41.1 and 40.1 s against 51.7, 52.9 and 50.5. It includes the beacons and the anchors' kept Acks, which 26866c5 lacks.
Before the beacons, `one-storm` was at 0.69 (64ce5e4). Where processors are short the gain is larger: 0.72 to 0.77 in both, on 8 processors each.
The median delay fell by 0.4 ms in the first, and rose by 0.9 in the second. Memory rose by 2.5%.

## Each change

Node CPU in seconds, from two rounds on 8 processors each, four runs at a time. A third round is left out, because its host was short of processors. Under about 5% is noise.

| | `bench/frames`, 8 s | `one-storm`, 16 s |
|---|---|---|
| 26866c5 | 23.2, 25.0 | 57.6, 54.0 |
| One loop and one anchor, still two ways (847190c) | 19.7, 20.9 | 49.6, 46.4 |
| One way, and new varints (ae91801) | 20.1, 20.4 | 47.7, 43.4 |
| With all that follows, and beacons (47f7b12) | **17.8, 17.9** | **43.0, 39.1** |
| That, but a batch's state fetched all at once, and not four packets ahead | 19.2, 18.8 | 43.9, 41.0 |
| That, but the next datagram and its room not fetched | 19.2, 18.8 | 43.6, 38.5 |
| That, but origins written again, and not passed on as they came | 17.7, 18.7 | 42.0, 40.2 |
| That, but no [padding](turns.md) except to gateways | 19.2, 18.9 | 41.4, 38.5 |
| That, but [turns](turns.md) of 1 ms | 18.6, 18.4 | 46.5, 41.1 |

The mesh's cache of peers, the table's batched look-up and the fetching of an on-board call's receiver (ce7aaf2, bc9ada6) were not timed apart.

## Guessed wrong

**That a general way, well laid out, would cost what the prototype's special one did.** It costs what the old short way did, for every packet. Counted with cachegrind, a frame takes about 1,000 instructions at an anchor
and 1,700 at a serving replica, besides the cipher's. They are in thirty small functions, of which none has a sixth. The prototype got its gain by asking once whether anything was unusual, and that question is a second way.

**That fetching ahead would hide the memory.** A serving packet touches 14 to 21 cache lines in five objects, where a settled call touched 9 in three. The fetches alone still take 135 ns a packet, since the processor has only so many under way.

**That the varints mattered much.** Parsing fell by about a quarter, which is 2% of the whole.

Of 26 s in `bench/frames`, the kernel has 4.1, the cipher 4.3, the runtime and its copies 2.7, and the packet path's own code about 10. `go run ./cmd/roofline` put the floor at 103 to 121 µs for a call-second there, and Baton at 2.7 to 3.3 times that; `one-storm` was at 3.3 to 4.0.

Fetching two packets ahead, fetching into the second cache, and batches of 128 could not be told from noise in `BenchmarkVoiceFrame`.

**What is left to try.** Keeping a call's hot fields, its meter and its voice window in one object of four lines; parsing at an anchor only what it reads; and decoding reports with no allocation, which is 3% of a plane's loop.

## Tried in prototypes, and not built

| | gain | why not |
|---|---|---|
| No anchor hop | 15% of node time on separate machines, 6% with the gateways', and none with seven gateway nodes | The hop lands the legs at different sites, and notices a dead gateway. Without it a faded station loses frames, and a gateway's death takes 210 ms in place of 127. |
| One seal for each radio link | 126 to 72 µs, in a skeleton of only system calls and cryptography | It gives up each phone's own key. |
| Sealing end to end | 126 to 38 | The gateway goes from 17 to 56, and the hops authenticate nothing. |
| Copying datagrams for the second leg, in place of frames | A tenth, in a storm | A node's death is heard again. |
| Reading the raw clock once in 200 µs, and estimating between | 4% | The estimate can step back, and leases rest on that clock. Waits are now timed by Go's own (29db06a). |
| Sealing into the socket's buffer | Not timed apart | The copy is cheap once its room is fetched ahead, and it needs a second interface to every socket. |
| Yielding after each wait, through the runtime's private `goyield` | Not timed apart | It rests on a private name. |
| PGO, `GOAMD64=v3`, larger datagrams, AES-128 on the mesh, data inside voice datagrams | None that could be told from noise | |
