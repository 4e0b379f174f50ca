# How long a turn is

**Problem.** A storm's cost is turns times peers. An empty turn takes about 30 µs, and the first datagram to each receiver 4.4 µs, against 0.15 for each that follows it in a run.
At 1 ms, the floor of `one-storm` is 299 µs for a call-second, and at 3 ms it is 167. But every hop adds half a turn to a frame's delay.

| option | node CPU in `one-storm` | delay | kept |
|---|---|---|---|
| 1 ms until 133,000 packets a second, as it was | | | No |
| 2 ms from 20,000 packets a second (a0ae155) | 15% less in the prototype. Taken out again later, it was worth 5 to 8%. | 0.7 to 1.1 ms more | Yes |
| 3 ms for a busy node, or for one that only relays | Less again | Over the 1 ms that was allowed | No |
| A bundle of second legs, or of data, waits 2 ms to fill | None that could be told from noise | | No |
| Turns aligned between nodes | The same | | No |
| The control loop's messages gather for 3 ms | None | The gap's p99.9 rose to 56 ms | No |

**`bundle`** is the least time between turns, and its default stays 1 ms. Most nodes have few packets, and then a longer turn only delays signals and voice. A busy node lengthens its own.
Setting 3 ms is for a federation of many nodes that each have a few thousand packets a second, or whose datagrams are dear: `tidewater-peak` does.

**A backlog is sent on in parts** (64e89c2). On separate machines a survivor read 512 datagrams, worked for 20 to 40 ms, and only then sent its thin bundles. It now sends after every 192.
Giving each part a turn of its own was written first, and not kept: a part can be shorter than the turn, so the overload gauge would have seen spare time in a loop that had none.

**Runs.** The kernel takes a receiver's datagrams in one piece only while they have one size, and frames differ by a few bytes.

| padding | `bench/frames` | `one-storm` | feeders' bytes |
|---|---|---|---|
| Every full datagram, to the greatest size (prototype) | | | 3% more, and over the mesh's test of 5.5 bytes a frame |
| To the largest of the last 32 (d373482) | 5 to 7% less | No gain | 2% more |
| The same, only after a turn with six full datagrams or more (72b1c33) | Not timed apart | Not timed apart | No more than 26866c5's in `one-storm`; 2 to 4% more in `bench/frames` |
| With four, since a gateway of `bench/frames` has five to seven. Chosen. | Not timed apart | | |

Splitting a frame over two datagrams would need no padding. It was not built: it is a second kind of reassembly, and one lost datagram would cost a frame of the next.
