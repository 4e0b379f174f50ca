# A full replica refuses new calls

Replaced by [overload.md](overload.md).

**Problem.** Past its limit a replica dropped whatever had waited too long, so every call suffered alike. Baton has no call set-up to refuse: a call is only marked packets.

**Design.** Voice after 5 s of none is a new call. A full replica drops it both ways and tells the phone, which holds it back for about 2 s. A call that fails over or is handed over
must not look new. The phone already lists the voice that it has taken when it turns to a replica, so no header had to change. A phone that lies about that gets what every phone got before.
Calls are let in at 2,000 a second, since a load cannot be measured before it is there. A replica with under 2,000 calls is never full.

`scenarios/bench/full-shard.yaml` has 5,000 calls on one shard and offers 15,000 more. Three runs each on Zen 3, with `GOMAXPROCS=4` and no pinning:

| rule for being full | calls carried | of the first 5,000: dropped | their delay p99.9, ms |
|---|---|---|---|
| None, with one leg (8f60866) | 20,000 | 0 | 47 to 54; 69 to 94 in an earlier three |
| Turns take 60% of 100 ms | too many | 5,000, 5,000, 0 | 269 to 370 |
| Turns take 45%, or one begins 20 ms late; then full for 1 s. Chosen. | 5,221, 5,202, 5,000 | 0, with no frame lost | 38 to 39 |

**Guessed wrong.** The turns' share leaves out reading the socket, which probably grows with a flood. So a swamped replica could look as if it had room. The three changes in the last row were not tried apart.

**The miss.** The aim was twice the calls of 8f60866, and this is a quarter. Two legs halve it. The downlink of the refused calls still arrives, because the lab's far ends never give up,
and it counts against the 45%. The limit without that traffic was not measured. Refusing it at the anchor, and a share between 45 and 60%, are the next things to try.

A share of 70% was tried afterwards on a busy Zen 5. It carried 9,187 of `full-shard`'s calls, and the first 5,000 lost 88 frames. But it let all of 12,000 calls in when they came together, and 11,977 then dropped.
At 45% the same run refused 4,791. So 45% stays, and the lab now plans a shard for 5,000 calls, not 13,000.
