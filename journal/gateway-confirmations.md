# When a gateway holds its packets

**Problem.** What a gateway sends out while nobody hears it dies with it, and at most 100 ms of that may go unbilled. Release 0.4 held packets once an anchor's answers were 15 ms overdue, and had three faults.

- It compared the deadline with the present, and not with the time that it had read up to. So its own queue looked like the anchors' silence. On separate machines it then cloned up to 96,000 packets a second,
  which made it later still. In the simulation, a gateway that read 40 ms late delayed packets by 158 ms.
- It trusted the anchor, which kept no count. With the way from the ground to a plane cut, a kill left 446 ms unbilled.
- Nothing limited a packet's age unless the node was overloaded. One that was paused for 8 s sent out packets of a phone that had been barred for 6.4 s.

## The rule

| option | verdict |
|---|---|
| Never hold | Gives up the bound. |
| Drop after 750 ms without a new confirmation | Simple, and leaves 750 ms unbilled. |
| Stop whenever 100 ms are unconfirmed | Exact, but passes only 100 ms of traffic in each round trip. It lost up to 44% of frames on long links. |
| Hold once confirmations stop *advancing*, by arrival time | Chosen. A steady delay of any length holds nothing. |

A datagram bears the time at which its turn began, and a process can stall before it leaves. So the silence starts at a later turn, by which it surely has. It ends at the arrival of the datagram in hand.
The first version then always waited a round trip and 25 ms, which counts the round trip twice. It now counts the round trip from the question, or from the end of its own last stall.

The most that went unbilled in 8 seeds of the simulation, for one call:

| round trip to the anchors | killed | cut off, then killed: first version | now |
|---|---|---|---|
| 0 | 20 ms | 60 | 60 |
| 10 ms | 20 | 80 | 100 |
| 20 ms | 20 | 120 | 80 |
| 30 ms | 20 | 140 | 100 |
| 140 ms | 20 | 320 | 240 |

So the bound holds through a cut up to 20 ms, and `docs/guides/recover.md` says so. No rule can keep both the bound and the frames on a long link.

## The anchor's copy

Each anchor replica keeps the latest Ack for each session and gateway life, and hands them home as readings when that life has sent it none for 1.5 s. A needless one costs a log entry, since counts merge by maximum.

Keeping them for good would make a gateway's restart cost a reading for every session that it had ever seen. Dropping them by age would forget while a home is away.
So each Ack carries one bit, which says that the homes have logged all but the last 3 s. Only then does the replica drop its older generation. The table first cost 7% of an anchor's time, all of it waiting for memory.

This replaced an older mechanism, by which an anchor returned the Acks of an ended session and the gateway hurried a batch. The table goes by address, so a session's last Acks find their place after its route has gone.

Data's Acks take one leg, so one replica has them. In one seed that replica died, and the gateway 4 s later with the home still away, which left 450 ms unbilled. A gateway now repeats a paused flow's Ack
by both legs until its home has the count. They are still lost if that replica and the gateway die together while the way to the phone's core is also cut.

Of 10,080 seeds under load, 37 then left too much uplink unbilled. In 25 an Ack rode on a frame that an overloaded anchor dropped as late, while its confirmations went on advancing. An anchor now keeps the Ack of any frame,
and a gateway owes again one whose frame it shed. In most of the other 12 the Acks were in the gateway's own queue, or its card's, when it was killed, or the replica that had them died within the 1.5 s.
Holding packets because of such a queue would turn a busy gateway's lateness into loss, which is the fault that this design removed. So those are left, and `docs/promises.md` says so.

## Repeating voice

Deleting the repeat past a failed anchor replica was tried: with three nodes pausing, 63 to 80 frames of 5,988 were lost coming down, over the 1% that is allowed.
It stays, but only for what the replica has not confirmed, and only once a sibling has confirmed something later. A late gateway hears all the replicas late, and so repeats nothing.

## Age

The socket's timestamp misses a datagram that was held up before it. Three measures of that were tried.

| measure | result |
|---|---|
| The age of the oldest question, against the round trip | Failed. The backlog's first report makes the mesh's round trip as long as the outage. |
| The age of the latest confirmation | Works, but an idle link's is up to 750 ms old, so the limit had to be 1.2 s. |
| How far the confirmation lies before the end of an outage | Chosen, with the same 400 ms as for the socket. |

A limit of 100 ms for voice, where another node may have taken over, was meant to keep epochs in order across nodes. It did not: after a stall of 120 ms, 5 seeds of 12 still had an old epoch go out late.
It also lengthened the silence on a path that had only become 100 ms slower, in 2 seeds of 12. Each node fences for itself, as before.

## Counting after the write

A node whose interface was down billed everything. Taking a count back after a failed write does not work, because the Ack is by then sealed, or in a batch that the mesh repeats.
So a packet is counted once the write has succeeded, and the answer to a Close waits behind it. Datagrams no longer have to wait for the writes, which saves a copy of each.

For readiness, asking the kernel for a route to one sample address was the first idea. It fails a gateway to a closed network, which has the route 0.0.0.0/0 and no default.
Any overlapping route is too lax, since the link to the cores is one. The rule is a route as wide as the widest that the machine has had.
