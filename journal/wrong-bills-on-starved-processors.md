# Two wrong bills on starved processors

A model tester saw both on the day of the speed work, and a model developer of bills played them again on two processors. Neither is new: 03e802e8, from before that work, has both.

## A forwarded buffer overflows its source's socket (4105)

The outside case of 4006 hands 60 downloads over within a second, and their gNB hands back 1.5 s of each, which is 29 MB.

| build | billed and not delivered |
|---|---|
| 03e802e8 | 1.0 MB |
| After the speed work | 2.1 and 3.2 MB |
| c1b56414, in the tester's run, whose calls never moved | 126 MB, not traced |

In the run of 3.2 MB, which is 2,429 packets, the kernel had dropped 2,468 datagrams at one socket: an edge's on N3, of 8 MiB. No other socket had dropped any. The gNB had answered for those packets, so they were billed, and the edge never learns whose they were. That is one more way to lose a buffer that is billed. One run against two does not show whether the speed work has made it likelier.

No fix was tried. A larger socket would only move the bound, since no message lets an edge slow a gNB's forwarding. The edge could hold back further Handover Commands while that socket fills.

## Calls through stalls, beside a lab that reads seconds late

1,000 UEs have 600 calls that pause, some of them with each other, and make one move. About once a second a pair stalls for 30 to 80 ms. The tester had 89 wrong bills once, and kept no record.

| build | the lab | runs | billed and not delivered | delivered and not billed |
|---|---|---|---|---|
| 03e802e8 | Reads up to 0.1 s late | 1 | 0 | 0 |
| After | Up to 0.2 s late | 2 | 0 | 0 |
| 03e802e8 | Is paused for four fifths of its time | 1 | 253 kB | 658 kB |
| After | Likewise | 1 | 0 | 0 |
| After | Two runs share the processors, and read 3 to 4 s late | 2 | 5.4 kB and 0 | 96 and 28 kB |
| After | Two share them again, and read 1.2 and 2.8 s late | 2 | 0 | 0 |

So the bills were wrong only where the test gNBs were far behind. The likeliest cause is that their socket overflows: a lost Echo Request leaves 40 ms unbilled, and a loss that spares the requests is billed. A call between two UEs has each such packet in both bills, which would explain why uplink and downlink mirror each other. That is not shown, since the sockets of the wrong runs were not read. One bill fits it badly: 704 bytes that a gNB took for a UE which had left its cell, and that the lab did not count as delivered. It was not traced.

The last two runs broke `stale_rejected` 10 and 9 times, and one `single_owner` 10 times, by up to 445 ms. Those were not traced either.
