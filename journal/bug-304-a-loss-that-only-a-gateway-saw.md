# Bug 304: after `--accept-loss`, a subscriber was billed for another's bytes

**Found by** a model that read the fix of [269](bug-269-accept-loss-leaves-streams-stuck.md).

**How it showed.** A phone was served and anchored by its own home shard, which then went on from an old log. `status` said that all was well, the session's id was issued again, and another prepaid subscriber was billed 34,000 bytes for 4,000 (2 of 2, and the control passed).

**Cause.** Only shards compare what they have sent each other. Here only the gateway had acted on the lost entries, and it still had its running count under that id.

**The same mistake elsewhere.** The lost entries had also given out SQNs, epochs, profile versions and positions in the ledger. The last lost bills: a database that had
stored 2 lost records took 1 of the 3 that the home made next, and `load` exited 0. A directory was refused for good.

**Fix.** The replica that accepts a loss goes on to the next multiple of a billion in Raft's terms. No other empty replica can recover without that term, so every later leader
has it, whoever dies when. A home's leader whose term shows a loss that the log has not made good logs `SkipAhead` before anything else. That skips all five kinds of number,
at a restore's rates, for the time since the last entry that is left, plus 30 minutes. The ledger so gets a hole, which `export` and `load` cross.
A store that has records in the hole stops, and names them, until it is given `--take-over`: a gateway's running count may bill their bytes again.

**Tried or weighed, and left.**

| option | verdict |
|---|---|
| The accepting node proposes the skip | It need not lead, and it may die first. |
| Demand a restore after every accepted loss | The replica that is left has usually lost nothing. |
| A fixed margin | A second loss that goes back to the same log would issue the first one's numbers again. |
| Skip at every election, which would cover old disks too | Every consumer's positions would have holes in ordinary use. |
| Skip addresses | Nobody knows which were given out. A lost session that only its own shard served has ended, and one that another shard knew of is [bug 269](bug-269-accept-loss-leaves-streams-stuck.md). |

**Cost.** Terms above a billion. Positions have a hole after each accepted loss, and a consumer of the operator's own stops there unless it reads `holes`. A few bytes in each snapshot.

**Model.** spec/skips.pml came after the code, and found [bug 354](bug-354-half-refilled-disk.md).

**Old disks, which are beyond the assumption.** A home whose disks are mostly old, and not empty, went on with no flag and no skip: `TestAHomeWhoseDisksAreAllOldIssuesNoSessionAgain`.
Copy all its disks at some time, let it run, and put the copies back. It then has the same inputs as one that was switched off for as long, until somebody shows it a later number.
A peer shard does, since [bug 295](bug-295-cut-off-peer-hides-a-loss.md). A phone or a gateway may come too late. So only a skip at every start would cover it, and that was at first weighed on paper and left:

| skip at every election | what it would cost within the assumptions |
|---|---|
| All five kinds of number | A hole in every consumer's positions after a power cut. A wall clock that is 30 days ahead uses up a hundredth of the session ids and the epochs, each time. |
| Session ids alone | The same for the ids. It would end the wrong bill, but records, SQNs and epochs would still be reused, so the home would need a restore as now. |

The second was built later, since a wrong bill is worse than a home that needs a restore. Every term begins with `SkipSessions`, which skips 4,000 ids for each second since the last entry, by the time that a majority agrees on.
It adds no 30 minutes of slack. That would be added again at each election of the lost time, and the ids after the rollback would then lie below the lost ones: the test has three such elections.
It would also use up the ids in 150,000 elections, and a second's worth takes 270 million. The price is that the lost time must have averaged under 4,000 new sessions a second.
An idle home now logs an entry every ten minutes, so that a restore's margin covers what an election may skip. The other numbers are still given out again, as docs/design/replication.md says. `TestAHomeWhoseDisksAreAllOldIssuesNoAddressAgain` shows that for a fixed address. Skipping cannot mend it: a pool is finite, and the lost time may have given out any free address of it.

A subscriber that only the lost entries had starts its numbers anew if it is created again.

**Tests.** `TestAHomeThatAcceptsALossIssuesNoNumberAgain` and `TestLoadMissesNoRecordThatAHomeMakesAfterALoss` in test/operator, which both fail without `SkipAhead`;
`holes_test.go` in internal/operator/charging; and `TestMostlyEmptyDisksWaitUntilTheLossIsAccepted` for the term.
