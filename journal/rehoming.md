# Moving subscribers between homes in mid-call

## The problem

Homes were fixed when a federation was made. Ten million sessions need 24 to 40 of them, and the only way to get more was to restore a backup into a new federation, which ends every session.
A fifth shard under the old hash would have moved 80% of the subscribers; slots, which came first, make that a fifth.

A home's state is full of things that mean something only there: positions in its streams, row numbers, plan numbers, its own minutes, its addresses, and session ids that begin with its name.

## Designs that lost

- **Copy a shard, follow its changes, and stop writes to switch,** as Vitess does. The stop would hold up grants in a storm.
- **Keep each subscriber's prefix, and give the taker a range of the giver's serials.** No routing table would change for phones. But serials have 40 bits, of which restores and lost time use 38, and a taker would need a counter for each giver.
- **Order sessions by epoch, and have no fresh prefixes.** That works for one subscriber. It fails for an address: phones of the released build fence an address's earlier sessions by their ids, for good. Heirs need a table from prefix to shard anyway.
- **A deed on every context, and only settled sessions move.** This was the first design, and its model held (9.0 million states; 13 mutants failed). A session moved only with no grant and no spare. Either of LEFT and ADOPTED switched a core,
  the higher deed won, and LEFT waited for the taker's acknowledgement. Reading the code against it showed three troubles:
  1. Grants are staged up to five minutes ahead, and a call keeps its way back for up to five more. A caller might never be settled.
  2. If the taker has the parcel, its acknowledgement is lost, and the owner hears only the giver, the giver goes on renewing the owner's lease while the taker bars the subscriber. That model had no promise about bars. Ours has (`revocable`), and that order is its mutant `LEFT_AT_ONCE`.
  3. A core whose lease had ended could have old entries in its feed, which needed a further rule about old contexts.

## What was built

Keep each core's dealings with "the home" in order, in both directions. Then all that is known of spares, renunciations and parking holds unchanged, and sessions can move with grants open.

- **Home to core.** The session waits until every shard has applied what the giver fed about it, whether or not that shard has a lease. A step of the layout waits for every shard anyway. With that, no deed is needed at all.
  The giver keeps no position for each session, which would cost 8 bytes and a write on every grant for ever. It marks its feeds about once a second during a round, and remembers who was fed in the last two spans.
- **Core to home.** A report that goes straight to the taker could overtake one that goes by the giver. The model's mutant `PARK` shows the result: a request for a grant overtakes the abort or the confirmation before it, is ignored, and the owner waits for ever.
  So the core sends an end marker by the old way, as a gNB does in a handover, and the taker parks its reports until that comes.
- **LEFT changes only the lease, and ADOPTED only then changes where reports go.** So LEFT can go in the entry that sends the parcel.
- **A row that has left is never used again.** Challenges, holds, refresh lists and archived tabs all name rows. With a new row on return, none of them needs a thought. It costs about 250 bytes at the giver for each move.
- **Notes name a slot, not a shard, and never expire.** A chain of notes would break when a home in its middle is retired. Expiry would need a message for each session, to save 24 bytes beside that row.
- **Addresses follow slots.** The first design only lent them, but then a new home has none to give out. Half go when the round opens and half when it ends, since both homes take attaches in between.
- **A request follows referrals, in rounds.** Following them inside one survey let two goroutines write to one shard under one part number.

- **Removal is a step of its own.** A retired home's ledger and histories cannot move: consumers have positions in the one, and the other is on each replica's disk. Waiting for a week would hold the command open, and removing at once would lose histories unasked.
  Its answers to requests with a key cannot move either, since they are numbered by shard. Their names do, at 8 bytes each, so a repeat is refused and never applied twice.

## Wrong guesses

- The first 60 simulated seeds passed but for one, which needed three rounds in the time allowed for one change. The next 200 found a real fault four times: only the shard that a session's id names would prove that it had ended, so a phone that doubted a refusal from the taker doubted for ever.
- Reading the code again found three faults that no seed had. An attach went on to the taker only if the giver had a row for it, so a subscriber created at the taker before the round's end was refused as unknown.
  Whether a shard starts closed was read from the present list of homes, so in a restored federation a new home would have replayed its log as a closed one. And a replica fresh from a snapshot dated an adoption before every backup's pass.
- I meant to let the taker keep a borrowed address for the next attach, as a home does with its own. Its allocator could then never use it again, since its ids are lower.

## Speed

`scenarios/rehome.yaml`, on ten processors of a busy machine: half of 1,000,000 subscribers move while 25,000 phones, 2,625 of them in calls, are handed over.

| a parcel of 1,024 every | subscribers a second, for each giver | longest silence |
|---|---|---|
| 15 ms, two givers, in a larger scenario for which the machine was too small | about 50,000 | 145 ms, when the phones' own process stalled |
| 25 ms | 32,000 | 47 ms |

The target was 20,000, so the pace is 25 ms.

## What is left

- Gateways and anchors go on sending to the issuer until a session ends. So rebalancing relieves the giver of gateways' counts only as sessions turn over.
- Vouching covers one forwarder. In a later round a count can go by two, so no credit is given back and no barrier passed while such a round is open. A count that is stuck on both hops past the end of the round could still come after credit has been returned. It is billed all the same. [Bug 1262](bug-1262-a-count-on-two-hops.md) closed that, on both hops.

## The steps at level 6

Subscribers move by slots, in *rounds*. No shard both gives and takes in one round, so a swap takes two. A round is three versions of the layout:

1. **Announce.** Everybody learns who takes which slots. Each taker gets a fresh *prefix* for its session ids, above all earlier ones, since receivers fence an address's sessions by their ids.
2. **Open,** once that is in force everywhere and every shard has a lease from the takers. The givers send *parcels*, and half of the addresses that go with them.
3. **Finish,** once they have sent everything. The slots and the other half are the takers'. A home with no slot passes its prefixes to its heir.

One log entry removes up to 1,024 subscribers and puts their parcel in the taker's feed. A parcel has each one's row, session, tabs, holds, billed record ids, top-up keys, allowances and texts.

    giver                       taker                     each core that holds the session
      |------- parcel ----------->|                              |
      |---------------------- LEFT ----------------------------->|  goes by the taker's lease
      |                           |---------- ADOPTED ---------->|  reports to the taker
      |<-------------------- END MARKER -------------------------|
      |---- forwards that ------->|  applies the reports that it has parked
      |------- CLEARED ---------->|  may take the session when the core's lease ends
      |------- FLUSHED ---------->|  may believe the core's reckonings

- A session stays until every shard has applied all that the giver has fed about it, and the giver awaits no drop or reckoning for it. That takes a second or two without a handover or a new profile.
- The giver keeps a note of each session. It forwards what still comes through its log, behind the parcel, and redirects phones' requests at once.
- Before the taker gives credit back or forgets a session, the homes that may forward its counts ask the same cores and gateways, and vouch for their answers. From the second rehoming on a count may pass two homes. So each vouches only once the other homes have applied its feed, and the taker then waits for a later answer in every home's feed.
- An address in use is on loan. Its session's home returns it to the home whose block it is in. If that home's prefix is below the address's last session, the address rests at the borrower, which can only fix it again.
- A giver cedes one run of its addresses in each range, taken as a ring. `apply` places that by a sample of the free ones, so that both homes get their shares of those.

If the taker stops with a parcel on its way, those subscribers wait as if their home were down. `spec/rehoming.pml` is the model.
