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
