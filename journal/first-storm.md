# The shape of a node, and the first storm

The first commit that did the whole job is 41f80bd. Its gap was p50 4.7–4.9 ms and p99.9 13.0–13.2 ms.

**Problem.** Voice must not wait for the log, and the protocol had to run unchanged in a simulation.

## Choices

- **Two loops, joined by ordered queues.** The packet loop has its own copy of each session, and does the activation itself. The
  control loop has Raft and the state machines. A replica's word that it has applied an entry goes through the same queue as the
  entry's effects, so "applied" implies "stopped". A table shared under locks was rejected without being built.
- **Every change between shards travels on an ordered, exactly-once stream.** Feeds, reports and usage share one mechanism. A core then
  needs no list of the epochs that it gave up: only a feed entry can bring an epoch, and none is applied twice.
- **State is in memory,** with the log and snapshots on disk. The ledger keeps records only until the consumer's cursor passes them.
- **Phones pace the storm.** Each picks its moment in the window, so the source keeps no schedule that an election could lose.
- **The data network is behind gateways,** which are mesh members. A TUN interface in each anchor replica would have needed a router
  outside to fail over between them.
- **Credit has no slices.** The profile has the whole allowance, and the count travels with the phone under a voucher. That spares the
  home a write for each slice. The price is the bound for an owner that vanishes while cut off: the whole balance, not one slice.
  Slices were not built, so this is reasoning and not a measurement.
- **A bar keeps the session,** so that lifting it needs no attach.

## What was guessed wrong

- Streams first repeated their batches on a timer. Under overload, revocations were still undelivered after 13 s. They now repeat only
  when the receiver reports a gap, and a home stages only into a short feed. Overload alone may explain the 13 s; it was not isolated.
- The core that delivers a packet was to meter it. A copy and its original reached two replicas, and both did. Now only originals count.
- An empty duplicate window took a first number just below zero for an old one. One packet in the first full storm was billed twice.
- Stopping service when less than a full packet of credit was left was simple, and left up to 1,299 bytes unspent. The spend now records
  the allowance that it fell short of.
- A leader that had lost its quorum still answered phones, and called a session that it had not seen ended. And repeats past their limit were metered
  instead of dropped. Each took 100,000 simulated runs to show once.
- A 30-minute soak overspent 8,017 bytes in all, on balances of 20 kB: killed replicas forgot their counts. Below 1 MiB of credit, a count
  is now saved within 200 ms.
