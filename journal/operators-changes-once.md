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
