# Cheaper procedures at an edge

**Result.** The edges of `standard-storm` take 5% less: 115 and 111 s before, 110 and 105 s after, on two seeds. The median gap went from 24 and 29 ms to 35 and 31, and p99.9 from 56 and 69 to 66 and 59; two runs cannot tell that from chance. Procedures are still 9 to 30 times their [floors](towards-the-roofline.md), and a member needs 9.9 kB for a UE, where the aim was 8.

## Each change

`go test ./internal/edge -run XXX -bench Procedures -benchtime 1x` times 8,000 UEs at two pairs, in their loops and their streams, without SCTP or system calls. These are medians of three, in µs. Each row adds to the one above. Runs of one build differed by 10 to 50 µs, so only the mirror's row is clearly a gain in time. Garbage repeats to 1%, and includes the benchmark's own.

| change | registration | page and release | idle move | handover | garbage of the four, kB |
|---|---|---|---|---|---|
| Before | 160 | 162 | 165 | 230 | 245 |
| Integers, flags and shared pointers are coded with less work | 148 | 167 | 178 | 236 | 242 |
| Our own HMAC, since undone | 148 | 160 | 176 | 232 | 238 |
| Our own CTR and CMAC, since undone | 139 | 158 | 167 | 232 | 229 |
| The mirror is sent differences of counters only | 139 | 132 | 143 | 196 | 228 |
| A long NGAP message has one buffer | 139 | 137 | 147 | 196 | 227 |
| Fewer allocations, and a channel's record once in a turn | 134 | 134 | 131 | 196 | 217 |
| A digest of the last record, in place of a copy | 135 | 135 | 142 | 171 | 216 |

- To find and compare a record's last version cost more than to send it. The price is a stream that is 40 to 70% longer for a procedure: 7.2 kB for a handover.
- All key derivation and NAS cryptography is 1.5% of an edge's time in a storm. That is not worth our own code, which is [a patch](paths/own-nas-cryptography.patch). The storm above was without it.
- What is left is flat, and mostly cache misses. A handover puts about 30 records.

## Memory

`BenchmarkMemory` weighs what is live, without the collector's margin. A connected UE that has exchanged packets takes 7.7 kB of heap and 2.2 kB of records, of which 0.5 is its share of the log. The digests saved 0.5 kB. A copy at a standby edge takes 3.2 kB more.

| of the heap | kB |
|---|---|
| The native phone that stands in for the UE, with its flows and cipher | 4.6 |
| The edge's UE and connection, with their indexes | 2.0 |
| The proxy's UE, and its copy of the record | 0.8 |

So 8 kB needs a stand-in that is smaller than a native phone, or an idle UE that is only its records. Neither was built.

## Types

Registration, authentication, deregistration, session management, SMS and the path switch each have a type. That took 72 of 543 methods off `Edge`. They still embed it, so nothing yet limits what they can reach.

## Fewer copies, and less garbage

**What one procedure causes,** at both edges together, before these changes. It was counted in `BenchmarkProcedures`, whose cores have one replica.

| | a page and its release | an idle move | a handover | a move's floor (guessed) |
|---|---|---|---|---|
| Messages between edges; their bytes | 2; 1,584 | 8; 1,625 | 8; 2,455 | 2; about 350 |
| Phones' states coded; read | 2; 0 | 5; 2 | 4; 2 | 1; 1 |
| UEs' and connections' records coded | 9 | 6 | 16 | 2 |
| Records put; their bytes | 14; 3,493 | 22; 4,292 | 30; 7,193 | 2; about 700 |
| Sealed copies for a keeper | 2 | 1 | 1 | 1 |

A move stages its UE three times: the target's copy when the move is announced, the request, and the last state. Each of its five to seven steps at an edge also puts the UE's whole record again.

| change | garbage of a page; an idle move; a handover, kB | loop, µs: the best of three, in turn |
|---|---|---|
| Before | 47.8; 64.2; 81.1 | 89; 80; 129 |
| A checkpoint waits for the copy that a page's new name has already called for | 35.8; 64.1; 81.2 | 75; 90; 129 |
| A message is allocated once, a copy is sealed in place, and states are coded and read in one buffer | 31.4; 55.8; 72.0 | 72; 77; 114 |

The worst runs took 113, 102 and 172 µs before, and 91, 98 and 134 after. The garbage includes the benchmark's own, which is about half. The first change also takes a page's stream from 3.5 to 2.7 kB.

**A copy at a standby edge takes 2.4 kB, and not 3.4,** since its bytes are now only in its record. A connected UE still takes 7.8 kB of heap and 2.4 kB of records. Trimming its four largest structs to the next size class would save 0.5 kB, and was not done.

**Collections wait while calls are handed over,** for up to 160 MB more garbage. The first try still collected twice in 0.5 s: a target's heap is small when its storm begins, and the runtime's own limit of 400% came first.

All of that and [the quick storm's changes](a-quick-storm.md), in turn with 6db82bd0 in `standard-storm` on 32 processors:

| seed | edges' processor time, s | gap: median; p99.9, ms | calls dropped | time that the host withheld, s |
|---|---|---|---|---|
| 9202 | 96.5, then 85.5 | 22.9; 54.5, then 21.1; 52.1 | 0, then 0 | 1 and 0 |
| 9204 | 92, then 102 | 11,092; 29,319, then 80; 260 | 2,625, then 2 | 1,691 and 678 |
| 9206 | 110, then 106 | 41; 118, then 38; 163 | 104, then 0 | 299 and 232 |

Only the first pair ran on a quiet host. Its nodes also took 7% less, so part of the edges' 11% may be chance. The edges' peak memory was the same. **So collections were not what sets the p99.9,** or not alone. [The protocol's own waits](what-the-gap-waits-for.md#what-stands-in-the-way) remain.

**Not built.** An idle UE could be frozen with its request, which would save one staging and two messages of eight. That changes the protocol, for perhaps a fifth of the move. Our own NAS cryptography would remove about a tenth of an edge's garbage, and stays a patch.
