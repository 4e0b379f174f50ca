# Bug 398: a slow plan never carried a fragmented datagram

**How it showed.** Under a plan of 32 kbit/s, one datagram of 1,500 bytes a second never arrived, either way, and every first fragment was billed.

**Cause.** The burst is a time, 200 or 250 ms, which at that rate is less than one packet. The first fragment always passed, and put the second over the limit.

**Fix.** A policer judges a datagram by its first fragment, and those that follow share its fate. They may run up a debt of one datagram, which keeps the next ones out. The phone and the replica now share that one type.

| option | verdict |
|---|---|
| A burst of at least two packets | It mends this case, and not a DNSSEC answer of four fragments. At any fixed burst, a sender just over its rate pays for first fragments alone. |
| Always pass later fragments | Those of a dropped datagram are billed, and their debt can starve every first fragment. |
| Follow each datagram by its identifier | A table for each session. It differs only when another packet is refused between two fragments. |

**Cost.** A replica unpacks each data packet of a capped plan, to read its header. The policers of such a plan are allocated apart, so that the meter still fills whole cache lines.

**Tests.** `TestASlowPlanPassesOrDropsWholeDatagramsAtItsRate` and `TestEndlessFragmentsGainOneDatagram`.
