# One home for an IMSI, with no table of IMSIs

An operator may name a subscriber's home, so a hash cannot find it, and the federation has no global table or lock. Yet two homes with one
IMSI would each issue its SQNs and epochs.

| option | why not |
|---|---|
| A directory entry at the IMSI's default home | A second durable write for each subscriber, a two-shard commit, and a bar that needs two homes to be in reach |
| Ask the other homes, then create | Two requests can both find nothing |
| Ask, create, and ask again (chosen) | |

Of two racing creates, the later to finish sees the other's copy and deletes its own. Both may withdraw, which is safe. `TestRacingCreatesLeaveNoSecondCopy`
holds both at the worst moment. The second look is made only for new subscribers: a first import took 13.6 s and a repeat 12.0 s.

What remains: creating needs every home in reach, and a node that fails between its create and its second look can leave a raced copy behind.
Changes do not wait for homes that turn out not to matter, so a silent ground core delays no other home's bars.
