# A layout that can grow

## The problem

Formulas over the list of cores said who held each subscriber and address. A fifth shard would have moved 80% of a core's subscribers, and a seventh ground core would have changed
the allocator of 87% of the addresses. The list was in the mesh's handshake too. So the only way to grow was to restore a backup into a new federation, which drops every call.

Ten times Tidewater needs about 240 anchor shards, but only 24 to 40 homes. So anchors, addresses and planes' shards came first, and no subscriber moves yet.

## Where the tables live

| option | for | against |
|---|---|---|
| Every block in the file | No formula is left | 240 anchors × 40 homes is 9,600 lines, about 770 kB by estimate, which every phone would fetch |
| Only in the logs | One copy | Packet paths, gateways and phones need the anchors, and have no log |
| **One line for each range in the file; each home logs its own blocks** | 240 lines. State machines read only the log. | A formula still cuts a range among the homes |

The third was built. The formula's inputs are the realms, which are pinned at their founding sizes. Re-homing will need new homes to get blocks of new ranges,
which is a change of the file alone: a home already takes any list of blocks that begins with the one it has.

**Version zero is never logged.** It follows from the founding part of the file, which the handshake pins. So a federation that never grows logs nothing new, and level 3's logs replay as they did.

**The fingerprint is computed from the founding part, and not stored.** A stored one would agree between two files whose pools differ, which is the one thing that it is there to catch.

**An added ground shard has a home's state machine with no slots and no blocks.** Leaving that out would save little, and would need a conversion when such a shard becomes a home.

## When a pool may be used

A replica whose file lacks a pool drops that pool's packets, and the log can bring it such a session before the file comes. Three ways were weighed:

1. Ask every node for its revision. One that is down or paused cannot answer, and one of 2,400 usually is.
2. Stop forwarding the moment that the log is ahead of the file. That needs no timer, but the log nearly always wins that race by some milliseconds, so every change would cut every call's leg.
3. **Stop renewing the forwarding lease, and wait one lease.** A healthy replica has the file long before its 3 s run out. Only leaders need to answer, and not all at once.

The third costs 3 s of a change's 4.2 s. `spec/layout.pml` holds in 8,716 states, and each of its seven rules is needed. Its first draft let only a replica that had applied
the whole log renew, and then the wait for the settled index seemed needless. The model now lets a replica lag as it forwards.

A shard that is away still holds the opening up. A feed entry that names the version would free the homes from that. It was not built, since READY would then have to wait for the file too.

## Planes

The design had a source go by the phone's revision. That needs the revision in each context, and a history of tables. But nothing in a shard depends on the hash, so the two need not agree:
the home uses the shard that the phone asks at, and the phone follows its ticket. It names a shard only if that differs from the one among the *lasting* shards, so a federation that is not resized sends the same bytes as before.

The design also left it to the sky to empty a retiring shard. Phones that never move would have held it for ever, so the shard hands them to its siblings. It stages the grant first and asks the phone after,
which paces the moves at 2,000 a second.

Shard ids are never used twice, since the homes' streams to the old shard would be out of step with a new one.

A Walker shell cannot lose a plane without moving all the others. So planes name their orbital planes, and the rest stay vacant.

## Measured

Once each, on ten processors that other work shared, with real processes:

| run | changes, and their seconds | calls dropped | longest silence |
|---|---|---|---|
| 60,000 phones, nine storms of 20,000, a leader killed | A ground core and three pools: 4.2. Five shards: 10.0. | 0 of 2,100 | 103 ms |
| `scenarios/grow-and-shrink.yaml`, two leaders killed | Cores, shards and pools: 9.3. Three shards retired, with about 6,000 sessions handed to siblings: 16.8. A plane retired: 14.3. | 0 of 1,330 | 121 ms |

No frame was lost in either, and both bills were exact. In the first, no call was at a new anchor: a home fills one anchor before it uses the next, and calls keep their addresses.

## What the simulation found

`RunGrowth` changes the layout at random under faults. Each revision reaches nodes up to 8 s late, and phones up to 20 s.

- The mesh divided by zero when it picked a retired shard as a relay.
- A path through a relay that the receiver's file lacked counted as malformed, and the frames behind it in that datagram were lost.
- A phone that searched at a closed shard went on asking it after it had gone.
- A phone that had once asked for another core never answered a closed shard.
- A grant to a retired shard stayed open.
- [Bug 570](bug-570-stalled-by-a-new-pool.md).

After those fixes, 7,999 of 8,000 seeds passed. In the other, a phone was switched off with 1.04 s of its downlink unbilled, where the promise allows one second.
Its radio was losing 30% of its datagrams, and was then cut. The shards that served it had not changed. That is not fixed, and later changes have dealt the seed anew.

One test was dropped as too much to ask: a call whose phone never hears that its target shard has been removed. The phone tries that shard's radio in vain, and is not handed over.
A removal takes over 10 s, and a phone that is served asks for the file every 5 s.
