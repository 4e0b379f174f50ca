# What the simulated phones cost

**Problem.** The crowds saturated before the nodes did. One that was 5 ms behind then stopped sending, which took the load off the cores just when a run
should have shown what they do under it. Nothing in the report said so. The goal was half their processor time.

## When behind

The crowd had stopped sending for a reason: with answers waiting unread, its phones repeated requests and left healthy cores.
Now it sends by the true time, and its phones' timers go by a clock that stands where the reading has got to. The record is in true time, so no lag is taken out of a figure.
A frame that is over 400 ms late is counted as lost and not sent. The report says that the lab was the limit once a crowd has sent or read 60 ms late.

The price: stopping was back-pressure. A machine that is too small for a scenario used to limp through it, and now drops its calls, and says why.

## Half the time: missed

| tried | result |
|---|---|
| A turn every 2 ms in a busy crowd and every 1 ms in another, from 0.5 ms, on a steady beat | Kept. Turns were thought to be half of the cost, and are now 15%. It adds about 1 ms to each measured delay. |
| Fetching ahead the flows and outlays that acknowledgements brought; no map for each frame; checksums from words | Kept: a tenth less. |
| No expanded key for an idle phone | Kept: 12% less in `burst`. |
| Fetching ahead 24 frames in place of 128 | No better. |
| Sending on a grid of slots, so that most turns send nothing | Not built. It would hand the nodes fuller datagrams than phones do, and flatter them. |
| Timing a frame by when it was due, not when it was read | Not built. That subtracts the lab's lag from a figure. |

Acknowledgements, stamps and ranks made a frame dearer by as much as all that saved. In `one-storm` on 32 processors the crowds took 22.1 and 25.9 s, against 22.3 and 23.7 at 765f78d.
The profile is flat, and mostly waits for memory: a call has about 5 KB, in a dozen objects, and is touched six times in 20 ms. Halving that needs one small record for a settled call, as the
serving replica has. The lab would then no longer run the code of a real phone.

What does help is smaller crowds. A crowd is one goroutine. With two of Tidewater's planes it was 85% busy at 765f78d, and 99% with acknowledgements, so the storm put it behind for good and
every call dropped. A crowd now has 25,000 phones at most. Ten planes then dropped no call, but ten crowds took 177 s where five had taken 111 s at 765f78d.
They were still turning every 1 ms, so a crowd's idle phones now count towards its pace. A second run, in which the machine's host withheld a third of its processors, dropped every call.

## Six tenths of 26866c5: missed

**Problem.** The nodes had become cheaper and the crowds had not, so they were the first limit of every large run. `perf record -g` with a count for each source line showed
what a count for each function had hidden: many of the misses were on lines that had just been prefetched.

A test program fetched 12 lines each of 128 scattered objects, and then read them. A line took 5 ns to ask for and 14 to read, where one that had really been loaded took 5, and a miss 150.
So about one request in 16 is dropped when so many are made at once, and a line costs 15 to 20 ns however it is asked for. A record touches about 40 lines.

Figures by themselves are from `bench/frames` with 3,000 phones, 10% data and 40% prepaid, on eight busy processors. Each is one run, and the same program took 12.2 s and 14.8 s
there, so they are given as shares of the profile, or against the nodes' time in the same run.

| change | by itself | |
|---|---|---|
| The gateway has a goroutine and a socket of its own, and two phones of each crowd share nothing | No gain was sought. They left the crowds at about 1.0. | Kept, so that neither end takes the other's lateness for the network's |
| In `links/line.go`: a smaller heap element, a cached peer, prefetching | `admit` 2.4% and `take` 1.4% of node time before; 2.5% and 1.6% after | Dropped. The cost is the copy into a buffer that has left the cache. |
| `memory.Ahead`: fetch each link of a chain two records before the next, in place of a batch at a time. The gateway's loop moved out of the `Crowd`. | From 1.01 of the nodes' time to 0.86, together | Kept. The gateway's histograms had shared a line with fields that the phones read for every frame. |
| Histograms take their samples 4,096 at a time | 2.3% of the profile to 0.6% | Kept. A turn's frames each had a bucket of their own. |
| `table.Expected`: one look-up for a packet at the gateway, in place of one for each link | 2.4% to 1.8%, with the phones' | Kept |
| A phone's hot fields first: 10 lines for 13, 2 for an outlay's 4, 2 for a handset's 3 | Under the noise | Kept |
| Prefetching `&p.field` | **10% worse** | Go reads `*p` first, to see that it is not nil, and that waits for the miss. `memory.PrefetchPart` takes offsets. |
| The gateway's goroutine is not locked to a thread | Futexes and `tgkill` in the kernel, 2.3% to 1.9% | Kept. Its time is now summed turn by turn, so `gateway_cpu_s` is an estimate. The rest is Go's monitor, which interrupts a loop every 10 ms. |
| Fewer lines of a receiver's flows; prefetching wide replay windows and the gateway's ring; always padding a gateway's datagrams | From 0.78 of the nodes' time to 0.76, together, which is noise | The padding gave way to a `leastRun` of 4 for every link. At 6, half of a gateway's turns had crossed the kernel as 9 to 14 runs in place of 3. |

On a quiet machine with 32 processors, in turn with 26866c5, `bench/frames` with 5,000 phones took the crowds 24.8, 24.9 and 26.4 s, against 27.7, 28.6 and 30.5. That is **0.87**, with the padding as in the last row.
The gateways' share was 35%, and the median delay 0.5 ms less.
`one-storm` took them 21.3, 21.3 and 22.5 s there. The figure of 26866c5 was not kept, so there is no ratio. On eight busy processors, once each, it took 23.5 s and
dropped every call, and this took 24.0 s and dropped none.

I guessed 0.75 from the busy machine, and that the misses were most of the cost. What is left there: the kernel 20%, of which waking is 6%; Go's runtime and mapping the heap 10%; cryptography 12%;
prefetches that wait for room 7%; and half in some hundred lines of logic, of which only the copy in `admit` reaches 1%.

| not tried | why |
|---|---|
| Fewer, larger crowds, or a slower pace | Either would spread a turn's cost over more frames, but hands the nodes fuller datagrams from fewer peers. |
| One small record for a settled call, with a short way through it | It is the only change in sight that could reach 0.6. But it is a second way for a packet, beside the one that handovers and faults need. |
| Fetching less for a record that is probably the second copy | Perhaps 1.5% in a storm, and it would be slowest just when leg 0 has failed. |
