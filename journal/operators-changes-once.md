# An operator's change is made at most once

## The problem

A node repeats a call until it is answered. A shard recognised repeats by remembering answers, up to a weight of 2^18 results. One bulk change of
10,000 subscribers weighed as much as 157 single changes, so 27 of them emptied the memory. A repeated unbar that arrived after that was applied
again: 29 of 29 acknowledged bars were undone in the trial that found it.

## Options

| option | verdict |
|---|---|
| A larger memory | It only moves the load at which the answer is wrong. |
| Expire answers by time, and refuse old requests | It needs a clock in the log, and the wall clock may decide nothing. |
| A session and sequence number for each caller, as in the Raft thesis | Callers are concurrent and die, so sessions need windows and an expiry, which is the same problem again. |
| Each change says how many operations preceded it | Chosen. The shard compares that with how many it has forgotten. It needs no clock, a wrong (low) count costs only a 503, and a bare request means zero. |

The count costs a read, so an API node keeps it for 250 ms. Names are kept apart from large answers, so bulk changes cannot put a single change in doubt.

## What went wrong on the way

The first version let a client name its request, and took a fresh count for each attempt. A check on paper found the counter-example: a repeat through another
node, after 65,536 operations, looks new. The client cannot carry the count, as the node that would have told it is the one that fell silent. So it sends its
request's age, and the leader answers with its own count of that long ago, less the 5 s that the question may take.

## Old logs

A replica may replay an old entry from any snapshot, and must reach the state that its siblings did. So the gob entry keeps its own rules, eviction included
(`shard/gobbed.go`), and new behaviour hangs only on new commands. That is why new keys end a session only under the new entry, and why a taken number is refused by the API and not on apply.

## Evidence

The porcupine test shrinks the memory to 64 operations, and demands that some repeats outlive it. It fails with the comparison removed. On nine real ground nodes, with seven pauses
of 3.5 s and 469 batches of 10,000 changes in 40 s, six clients made 4,097 requests and repeated 95: each of 1,364 profile versions was claimed once, in real-time order.

## Batches that change their own meaning

A shard knew a repeat by a hash of its key and its content. But the content was what the API made of the request: only the items whose subscribers that shard held, with the top-up keys of former homes added.
So a batch with a delete in it hashed differently the second time, and ran again whole: it undid a later bar and erased a top-up.

| option | verdict |
|---|---|
| Send every shard the whole batch | The content is stable, but every home logs every batch, and the inherited top-ups still vary. |
| Name a part by its first item | Parts are cut by size, so their bounds vary too. |
| Number the parts at each shard, and remember which items each had | Chosen. The search before a write returns them, at no extra round trip. Two attempts at once learn of each other when one's number is taken. |

A subscriber that has moved is a second case: its new home has never seen the request. Waiting for every home on each keyed request would let one silent home stop all bars.
So only a subscriber that arrived within its shard's memory waits, and a bar or top-up goes ahead if a home stays silent.

## As written, or refused

`barred` and `balance_bytes` were ignored for a subscriber that exists, with the answer "unchanged". Applying them would let last month's file lift a bar and refill every balance, so they are refused when they
differ, and a flag chooses. Comparing with the opening balance, in place of the present one, would have let a rerun pass, but it answers "unchanged" to a monthly refill that was not made.
The price is that an export of a live federation needs `keep` to be imported again.
