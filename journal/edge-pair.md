# An edge's mirror

**Problem.** An edge was one process, and its calls died with its machine (1160). [The model](edge-takeover-model.md) and a prototype said that a pair with a gate would work. The prototype waited for its mirror on the loop, could flush in mid-turn, sealed nothing, sent 15 MB/s for 1,250 calls, and had its witness in the test. [A second reading](second-reading-of-level-6.md) found four rules missing.

All times below are from a shared machine with a load of 50 to 140 on 32 processors. They show proportions, and no bound.

## Records

The slate replaced one record atomically, and a turn changes many. A successor with half a turn has an SCTP chunk that is acknowledged and a UE that never saw it.

| option | verdict |
|---|---|
| Keep the slate's blocks, and stamp each with the turns of its birth and death | Every put touches the old block, on a page that nothing else has touched. That is the tenth of the loop for which [the ring](edge-cost.md) was built, and the ring would stay as a special case. |
| A fixed ring for everything | A turn has no bound: a gNB's reset changes 25,000 records. |
| **A chain of segments, whose end one store commits.** What is still the latest when a segment is dropped moves to a block. | 83 ns a put of 216 bytes, among 25,000 UEs. It needs no checksum. A turn's changes lie side by side, so the mirror's frame is a copy or two. |

A bitmap says which entries are still the latest, so dropping a segment reads no stale one. A memory that cannot grow is wiped, and the edge goes on in its heap: a stale record would reuse a NAS COUNT. The slate lost only the UEs that did not fit, which a whole turn cannot do.

## One identity

| option | verdict |
|---|---|
| Each member is a node on the mesh, and the edge is whichever is active | Every message, session and plan that names an edge would need a second look-up, and a takeover would be news to the whole federation. |
| Each has its own certificate, and may speak as the edge | The mesh keeps envelope keys by node, so a takeover would need a new exchange of cards with every peer. A stolen member has had all the keys in any case. |
| **Both have the edge's credentials, and its address moves** | A takeover is a restart, which the mesh already handles. The members need no handshake with each other. They are revoked together. |

## The witness

The plan had one witness, numbered pairings, and the core's log to say who begins.

- **A majority, not one.** Hosts stall for 100 to 300 ms. A single witness adds its stall to the takeover, and must be on a third machine. Two claimants cannot split three votes, so a majority costs only a count.
- **A mark, not a number.** A pairing's name is random. It carries each witness's life, and how many it had decided. A witness keeps eight decisions, and refuses a pairing that it may have decided and forgotten. Nobody numbers anything. Without the mark the model has two successors in 19,280 states.
- **No log.** A member that begins has no records, so it shares no key and no count with one that serves behind a cut. The harm of two is a fight for the addresses, which ends when either hears of the other: the lower tenure stops. So a majority's word that the other has been silent for 2 s is enough, and an edge can begin while its core has no leader.
- **Release, not offer and accept.** The mirror gives a pairing up, and the active member is then alone. From there it can enter any pairing by a mark in the stream. That one rule changes the witness, does with none, lets a mirror leave, and brings back two members that were killed with all their witnesses.
- **Its own datagrams.** A mirror has no mesh, and the active member's is behind the gate.

| `takeover.pml`, with 15 rules | states |
|---|---|
| 2 turns, 2 pairings, 1 fault | 393,777 |
| 2 faults | 2,270,746 |
| 3 pairings | 4,407,947 |

## The stream

It outlasts pairings. A mirror that stalls for 100 ms would otherwise cost a copy of 40 MB each time, and trouble is to make no work. It is go-back-N with no timer: the mirror says when a datagram lay beyond its position. TCP would repeat a lost tail only after 200 ms.

| 1,250 calls | |
|---|---|
| The prototype's whole records | 15 MB/s |
| Each word's difference from the last version, and 12 bytes for each billed packet | 2.8 MB/s |
| The loop's share for the mirror: one copy, and one wake-up | 3.5% of its time |
| Its share for the commit, which an edge with no mirror has too | 3.2% |
| The gate's thread, with all of the edge's sends | 0.14 processors |
| The mirror | 0.12 |

[Only counters](cheap-procedures.md) go as differences. Those are taken off the loop, from a cache of the last 16,384 to 32,768 records. On the loop the old version is a cache miss. The gate's thread also sends each turn's output. To hand that back to the loop would add a turn, of up to 6 ms in a storm, to every hop of a handover.

## The time of a takeover

With 25,000 UEs and 2,750 calls, by `BenchmarkTakeover`:

| step | a restart in place | a mirror |
|---|---|---|
| Noticing, and the claim | | 50 and a round trip |
| Opening the records | 22 ms | None |
| The index | 15 ms | 15 ms |
| Restoring the calls | 90 ms | 90 ms |

The index first took 81 ms. A mirror that outlined each UE as its record changed got that to 17, and [lost](paths/mirror-keeps-the-index.patch) to records that begin with what names them, which serve a restart in place too. In the lab, with 1,500 calls on four processors for everything, calls were silent for 163 to 236 ms. **The aim of 100 ms is missed.** Restoring a call is 30 to 55 µs and 20 kB of allocation, spread over everything, with no part above a fifth.

Not built: restoring during the 50 ms, in a turn that can be undone, gains 35 ms at most. Keeping each call's phone live at the mirror would gain the rest, and is a second edge.

## The backlog

At full size, as a storm's source, most calls dropped: uplink was silent for 310 ms and downlink for 530. Half the size passed, because its loop had time to catch up. So the loop was made to spin for as long again after each step, at half the size. That showed the same on four processors.

The successor read the outage's packets in order, and restored each UE that they named, data or not. Its first turn took 200 ms. The loop was pressed only after 350 ms, by when uplink had waited 400 ms and was of no use. Longest silences, from one run each:

| the successor | downlink | uplink | between two UEs |
|---|---|---|---|
| restores whoever is named | 435 ms | 417 ms | 655 ms |
| restores its urgent UEs first | 286 | 305 | 630 |
| and begins pressed | 234, and one call 452 | 377 | 447 |
| **and restores nobody for a packet that it sheds** | 202 | 219 | 350 |

Only calls come first in the end, since a surge can make every UE urgent. A yield first did not begin pressed, so as to lose no frame. But a full loop that catches up is pressed within 200 ms anyway, and a small one has no packet that old.

A planned restart still silenced every call for 550 to 640 ms. The first guess was two yields in a row, and a member was made to put off its yield. The logs showed only one, to a mirror that was 0.26 s old. An edge prepared its heap a second after it started, so that one restored without huge pages, and then locked its address space while it caught up. The quicker first copy had brought this about. A member that stands by now prepares its heap first. In the slowed lab on a busy machine, the first turn then ended at 243 ms instead of 397.

**Wrong guess.** A mirror's live heap is small, so its first turn runs a collection. With 160 MB of ballast it ran none, and took 45 ms for 1,200 calls either way.

## What the simulation found

`pair/pairtest` plays the members and three witnesses, and strikes before and between the steps of a turn's way out. The rig puts real edges on it.

| fault | cause | fix |
|---|---|---|
| 2140: a yield hung, in 3 of 1,500 seeds | The witnesses had just restarted. The active member did not ask for a release while it yielded, and the mirror's claim could not be granted. After 10 s the mirror dropped the pairing, so the other could not leave it either, and lost its records. | A yield waits 100 ms. A mirror that gives up releases. |
| A successor had no mirror for 200 ms | The pause that is meant for a stalling mirror followed every claim. | Only the active member's |
| 2141: every real takeover lost its UEs, for two minutes of the history | The host kept the counters and committed, and did not call the proxy's `EndTurn`, to which another record had just been moved. The rig's single edges call it. | `KeepChanges`, which the rig's pairs use as the host does |
| A member that had lost was no mirror for 2.7 s | It indexed its useless records, and the copy was 64 kB for each long turn. | It wipes them, and the copy is 256 kB a turn. |

**Wrong guess.** The rig first dropped what reached a paused member. That lost Echo Responses, so downlink was written off, and looked like a fault of the pair. A socket keeps them.

**1831 is not mended.** A pair is cut off with its plane, so an idle UE that has left unannounced is as lost as before.

## Who goes on, at level 6

Once its mirror has the copy, the active member enters a *pairing*. That names its *witnesses*: an odd number of the nodes of the core's first shard, which both members hear. A witness answers from its packet loop, needs no leader, and stores nothing.

A member leaves a pairing in one of two ways. No clock decides which member that is. `spec/takeover.pml` is the model.

- **It claims the pairing, and a majority of the witnesses grant it.** Each grants the first claim. The loser becomes an empty mirror. An active one first waits to hear that the winner has not released the pairing meanwhile.
- **The mirror releases it.** The active member then goes on alone, and pairs again as soon as it can.

| what happens | outcome |
|---|---|
| The active member dies, pauses or is cut off | The mirror claims after 50 ms, and takes over. |
| The mirror does | The active member claims after 30 ms, and goes on alone. A mirror that returns within 2 s catches up with no new copy. |
| The active member hears nothing, or no witness for 60 ms while the mirror does | The mirror takes it for silent. The active member claims only at witnesses that have just answered it, so it cannot win. |
| The members lose each other | Both claim. The active one is usually first. |
| The active member is stopped or restarted | It *yields:* it sends its last turn, and has the mirror claim at once. `baton restart` takes the mirror first. |
| Its loop hangs for 3 s | It yields too. |
| A witness restarts, or is away for 700 ms | The mirror releases the pairing, and the next has the witnesses that are left. With none, the edge has no mirror. |
| Both members are killed, and keep their shared memory | Either goes on, even if every witness has restarted too. |
| Both have no records | The first node begins when both have asked the witnesses. Either begins after 2 s in which they have not heard the other. |
| A member hears its witnesses for 10 s, and they have forgotten its pairing | It cannot know whether the other has gone on. It gives up its records, and the UEs register again. |
| A member that was alone returns, and the other has begun meanwhile | It gives up its records. A beginning outranks all that the witnesses have heard of, and by its date any that they have forgotten. While it has heard neither them nor the other for a second, a member that is alone refuses no unknown association or tunnel. |

The active member sends only while its mirror's last answer is under 45 ms old. So it has stopped before a successor starts, unless it is paused in the write itself. That one turn then leaves late, and is not billed.
