# A table whose look-ups overlap

**Problem.** In Tidewater's storm on one machine, profiles put much of the control loops' time in Go's maps. A storm touches each of a million sessions
once at each role, so nothing is in the cache. On this hardware a miss that depends on the one before costs 147 ns, and one that overlaps with others costs 9 ns.
A map look-up is three dependent misses, and the session behind it a fourth.

| option | verdict |
|---|---|
| Go's map, with a first pass that looks each key up | The state before. The first pass still waits three times for each key. |
| Arrays, indexed by address | Kept for the anchor's routes. Session ids and IMSIs are too sparse. |
| Open addressing, where a key alone gives its slot | Chosen (58c9595). A batch touches all its slots, then all their sessions, then does its work. It grows in 32 parts, so no insertion takes long. |

The log's commands, the streams' entries and the control loop's orders are now read ahead in batches too. The table was not timed alone: with the changes in
[one-machine.md](one-machine.md), the nodes' processor time in a shortened `tidewater` fell from 418 to 398 s before any pinning.

**Guessed wrong.** Prefetching all 12 cache lines of a session's cipher was waste: a short packet needs 5.
