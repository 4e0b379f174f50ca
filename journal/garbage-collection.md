# Collecting garbage before the runtime must

**Problem.** A ground node's packet loop stopped for 591 ms in `tidewater`, on a machine with idle processors. The stall lasted as long as one collection, and
began when a snapshot allocated its buffer. Go starts a collection as late as it can. When one large allocation takes the room that was left, every goroutine that
allocates is made to help or wait until the collection ends, and that includes the packet loop.

| option | verdict |
|---|---|
| A higher `GOGC` | Not built. The runtime still starts late, and 138 processes pay for it in memory. |
| No allocation in the packet loop | Frames allocate nothing already. Signals and new sessions must. |
| Start each collection from a goroutine, with the runtime's own limit far away | Chosen (b0b259f). |

A collection starts when garbage is 35 to 55% of the live heap, or of 64 MiB if that is more. The share is drawn each time, because planes with the same load
otherwise collect at the same moment. The stall did not recur, and `tidewater`'s nodes went from 39 to 33 GiB. The price is that `GOGC` no longer has any effect.

The share is now 20 to 30%, of at least 32 MiB: see [memory-per-node.md](memory-per-node.md).

A copy cannot be interrupted, and a collection that starts during one stops the process until it ends. Snapshots were made to grow in pieces for that reason, and outboxes were
forgotten. `bench/backlog` then had five silences of 70 to 141 ms, the last four each a quarter later than the one before, which is how a slice grows. With both in pieces its longest silence is 29 ms.

The phones had a fault of the same kind: their heap of timers grew throughout a run. Near and far timers now have a heap each.

## The claim of address space

To get huge pages, a node claims address space from the heap, advises it, and frees it. Claiming 4 GiB with `make` failed in two ways. A small machine refused it, and the
process died; the claim is now a quarter of what a trial `mmap` is granted. And in 3 lab runs of 8, some node had 4 GiB resident from its start: Go clears a whole
span if its first page was used before. A `strings.Builder` grows without clearing. A first test, which freed 64 MiB and then claimed, passed without the fix; claiming twice fails it every time.

## Collections beside a busy packet loop

In traces of `quarter-faults`, 202 of 239 turns over 15 ms were near a collection. A node put collections off only while it was spread or shedding, and spreading is gone.

| a node puts them off | result |
|---|---|
| Always: 25 to 38 MB of garbage for a small heap | Tried in a prototype. No processor time saved, and probably a quarter more memory. |
| From 200,000 packets a second (74c8990) | It misses a storm on a slow host, which has fewer packets and less time. |
| While the loop works for over 40% of the time, up to 96 MB (91dde72) | A loop that was only kept from its processor counted. `one-storm` on 8 processors took 1,280 to 1,320 MiB, against 1,105 for 26866c5. |
| Over 50%, with 100,000 packets a second, up to 64 MB (b28cf4c) | Chosen |

Putting one off is not free. On separate machines, mapping the further pages and sweeping took 4.9 s of 124, and marking 3.5 s.

**Garbage is hard to cut.** A run of `one-storm` makes 1.5 GB of it, with its attaches. The largest sources are decoded commands (11%), outboxes (7%), the mesh's messages (6%) and log entries, and nothing else has 5%.
Building log entries in one buffer (64ce5e4) was the one cheap cut. The whole is about as it was.

**Collections are not the only cause of long turns.** The slow turns of two runs on 27 machines were profiled apart. They had the same shares as the others, with no write barriers to speak of, and every line was
about three times slower. Several machines were slow in the same tenth of a second, so that was mostly their host. Collections still run beside the loop, and some long turns still fall in one. The goal of none was not shown.
