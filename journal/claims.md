# Who gets an IMSI or a number

An IMSI may live at any ground core, and a number's holder at any home shard. Faults 150 to 152 came from writing first and looking afterwards.

| way | logs in a create | what it needs | why not |
|---|---|---|---|
| Write, look, withdraw (0.4.0) | 1, and 1 to withdraw | Every home twice | The loser is visible for a while, and a cut leaves it for good. |
| A register of every IMSI and number at the first home shard | 2 | One shard that holds a row for every subscriber; a migration and a restore that fill it; a delete that reaches it | A delete and a change of number need only the subscriber's home today. A register that disagrees with the homes needs a repair of its own. |
| Locks at the first home shard | 3 | An expiry for the locks of a dead node, and so a fence at every home as well | The fence alone is enough. |
| **A claim under a ballot at every home that could have it** | 1 at each, and the write | A table of the last minute's claims | |

The last is the first phase of Paxos, with the home that takes the write as the only judge. The homes stay the one record of who has what, so stored data needs no migration, and a backup has nothing new in it.
A claim is never released: a higher one displaces it, and the loser goes round again after a random pause. A home drops a claim after a minute, or past 524,288 IMSIs and numbers, and from then on ignores lower ballots.
Without that floor, a delayed claim could take the place of the one that had outbid it.

**Cost.** A create makes four round trips where it made three (five with a number), and one of them is a log write at every ground core, or at every home shard if it gives a number: 9 bytes for each IMSI or number. An import of 400,000 numbered rows into two homes of three replicas, all on 3 processors, takes 6.6 to 7.7 s where it took 3.7 to 3.8. An update that keeps its number costs what it did.

**The model** is `spec/claims.pml`. With 2 homes it holds in 37,433 states. A first version with 3 homes and a process for each desk held in 4.5 million, but its breadth-first searches for the broken rules ran out of 16 GB.
