# An edge that resumes at any turn

**Problem.** A restarted edge kept only its registered UEs, and ended its associations. Each gNB set up again and said which UEs it had retained. Whatever was under way waited for a UE's 15 s timer, and N2 and the mesh were shut for the second that the restore took (bugs 947 and 1830). Under an association that never ends, a gNB repeats nothing, so the successor must know all that its predecessor knew.

## What is a record

| option | verdict |
|---|---|
| Log the inputs, and replay them | The mirror would do all the work twice, and could be of no other release. |
| Record the UEs, and reset every other connection | A gNB would see that, and in a surge thousands of registrations would begin again. |
| **Record gNBs, associations, connections, first messages that wait, registrations, fetches and searches** | Chosen. A turn writes what it has touched, once, at its end. |

N2 loses nothing in a takeover, and the mesh and the radio lose what was on its way. That gave one rule for all procedures. **One that awaited a gNB or a UE only needs its timer again. One that awaited a core, a home or another edge asks again at once.**

Two things are left out. An attach is not recorded, so a UE that is registering hears a second challenge. And of the downlink that is kept for an idle UE, only the packet that began the page is.

The danger is a change that nobody marks for writing. So after every turn of every test, the rig codes the edge's state afresh and compares it with the records. That found five at once: in draining, a new key set, the voice flow, an SMS's answer and a repeated modification.

## When it is restored

With 25,000 UEs and 2,750 calls, on a busy Xeon (`BenchmarkTakeover`):

| step | ms |
|---|---|
| Opening the records, which a mirror has open | 19 |
| The index | 15 |
| The calls, at 28 µs each: 8 to decode, 6 for a new checkpoint and 5 in the edge | 80 |
| All others, at 12 µs each | 310 |

So restoring all before any input would take 400 ms, and a UE is restored when something names it. The background does 8,000 a second, since each asks its core for its standing.

| the index | ms |
|---|---|
| Decode each record | 54 to 64 |
| [The mirror keeps it as records arrive](paths/mirror-keeps-the-index.patch) | 17, and 56 after a restart in place |
| **Each record begins with its names, and only those are read** | 15 |

The aim was a few tens of ms until all calls are carried, and 95 misses it. In the lab, with 1,000 calls on three processors, four pauses of the active member silenced a call for at most 218 ms. The first turn took 81 ms there, because the backlog also named about 1,500 UEs with data. Restoring only calls in that turn was not tried.

### Calls between two UEs of one edge (bug 2204)

At full size only these dropped in a takeover at rest, after 580 to 630 ms. The first guess was the voice numbers that a successor skips, which cost nothing. Their silence is a sum: the outage, a wait for the core, the path through the anchor, which is empty by then, and a turn at each end.
Any other call's phone learns from its first downlink that it is still served. These had none, and their core's answer came behind the whole backlog. A restored call now speaks at once. Among 625 calls the longest such silence was 350 and 275 ms before, and 224 after that and [intervals](a-calls-interval.md), one run each. Restoring was a quarter of the successor's first 500 ms, and the backlog most of the rest.

### A slow edge kept its calls on a dead replica (bug 2206)

A leader was killed 4 s after its edge's restart, and over 1,200 calls were silent for the 5 s that it was away. The suspects were the successor's beacons and the calls' intervals. It was neither.
A replica counts as down once its siblings have been heard for 50 ms with no gap over 30, and those gaps were taken by the loop's own clock. So an edge with longer turns found nothing down, and a call that had found another replica went back to the dead one. They are now taken by when the socket had each datagram.

| a sleep in each turn, with 300 calls | calls dropped, and the longest silence | afterwards |
|---|---|---|
| 33 ms | 100, and 531 ms | None, and 179 ms |
| 55 ms | 100, and 5 s but for a moment | None, and 203 ms |

## What went

UE retention, the wait for gNBs that retain, and the wind-down of handovers before an exit. An edge no longer agrees to retention, so the end of an association makes its UEs idle at once.

An edge of 0.7.0 left its last counts to its successor, which can no longer read them (bug 2094). A reader of the old layout would have been needed once. Instead `baton upgrade` stops such an edge for good, which hands them in, and its UEs are paged and register again.

## Tests

`TestASuccessorGoesOnFromEveryTurn` plays 25 procedures. It kills the edge after each turn of each, at once or for 60 ms with that turn's output lost everywhere but on N2. It found bugs 2200 to 2202.

`TestProceduresThatCrossTakeovers` does so at random, and demands that no NAS COUNT is used twice, and no packet delivered or billed twice. Two of its first checks were wrong. A text that came twice, and a session too many, also happened with no takeover, since its UEs lose messages and begin again. One seed of 500 left a packet unbilled, and rightly: its gNB refused the tunnel, and the successor cannot know how much of that round had arrived.

A run of 20,000 seeds takes over an hour of processor time, and was stopped after 7,900. No NAS COUNT was used twice, and no packet came twice. But 116 failed:

| seeds | what happened | state |
|---|---|---|
| 108 | One to four packets went unbilled | They pass since the fixes of 2420, 2421 and 2425. |
| 6, such as 18920 and 19507 | A UE was told to register again, and had the same address. In those two, it had answered a fetch's challenge, and then the holder was taken over once and the asker twice. | Bug 2207, not traced further |
| 13989 | A UE was paged by both edges for 13 s, and did not answer | The same row; not traced |
| 12795 | One packet was billed that its gNB had refused. It fits a packet for a connection that was closed in that turn, whose refusal reached the successor: the list of closed tunnels is no record. | Bug 2208 |
