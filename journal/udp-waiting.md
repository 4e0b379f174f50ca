# How the packet loop waits

**Problem.** About 170 processes turn 1,000 times a second on 32 cores, so each 10 µs of a turn costs 1.7 cores. Go's
network poller wakes a thread for every arrival, so the socket is a raw descriptor that sleeps through the bundling
interval. The figures are whole-process CPU from `BenchmarkTurn` and `BenchmarkIdle`, on a 32-core AMD EPYC virtual machine.

| wait | empty turn | waking every 20 ms | waking every 500 ms |
|---|---|---|---|
| `ppoll` through Go's scheduler | 74 µs (47 with one processor) | 0.5% of a core (one processor) | 0.02% (one processor) |
| Raw `ppoll` for the first 5 ms | 34 µs | 7.7% | 0.3% |
| Raw `ppoll` for the first 100 ms | 21 to 33 µs | 0.75% | 0.3% |

When the runtime takes a processor back from a system call, its monitor thread returns to polling every 20 µs. A raw call
keeps the processor and avoids that. The 5 ms variant was the worst of both, since every wait ended by restarting the
monitor. The 100 ms variant was chosen. A held processor runs nothing else, so sockets hold at most half of them.

**Segmentation.** Twenty 1,400-byte datagrams sent and received add 78 µs to a turn one by one, 44 µs in runs of four with
GSO, and 32 µs with GRO as well. In runs of 44, 176 of them add 47 µs. Both are on. The kernel's profile for single
datagrams is flat, so the only further saving is to send fewer.

**A quiet node.** An idle node cost about 1.5% of a processor, and the mesh and Raft were a tenth of that. The rest was waking: over 500 context switches a second, at 25 to 35 µs each on this virtual machine.
Holding the processor caused many, since the monitor interrupts a held wait every 10 ms and wakes another thread. A quiet socket now parks in Go's poller, behind an epoll descriptor of its own, with a timerfd for precision.
A follower's 50 ms tick went too. Side by side, 24 idle nodes took 5.6 and 5.7 processor-seconds in 15 s, against 6.3 and 6.4: a gain of only 11%, since the wakings that are left each cost more.
In a storm the mesh's own code is 12% of node time and its probes and Raft's messages are under a tenth of the datagrams, so there was little to gain there.
