# Replaying a log under the rules of its time

**Problem.** A node that is killed leaves a snapshot and a tail of log entries. The next release changes what those entries do: which counts are refused, what a hold is, when a profile gets
a new version. Replayed under the new rules, the tail gives another state. That is worse than a wrong figure. Replicas start from snapshots of different ages, so they would disagree with one another.
And other shards have already taken, by position, what those entries put in the streams. One feed entry more or fewer makes a receiver skip or repeat one.

| option | verdict |
|---|---|
| Demand a clean stop, with a snapshot, before an upgrade | A killed node's data must open too. |
| Convert when a snapshot is loaded | Two replicas with snapshots at 50 and at 100 differ at 101. |
| Freeze a copy of the whole state machine for old entries | It worked on 1,464 histories in a trial. Its 5,565 lines would have stayed for good. |
| Keep only the rules that changed, in `old_*.go`, and convert at the first entry of the new format | Chosen. 775 lines, of which some served the release before last already. |

Each entry starts with its format. While a machine applies old ones it writes old snapshots, byte for byte. So the test needs no knowledge of what the state means:
it replays a log that 26866c5 wrote, and compares a digest of the snapshot after every eighth entry. Streams are in the snapshot.

The old rules could not go in a package of their own, as first planned. They work on the same private tables as the live ones, and exporting those would have been the larger change.

## The histories

26866c5 recorded 10,780 logs: every shard of its simulation's seeds and scripted tests, and logs drawn at random so that each table of the books overflows. The simulation alone overflows none, which is also why
it had never found these faults. Sixty were picked by branch coverage and are in the repository. Data that real nodes left when they were killed is in `test/operator/testdata/golden-26866c5`.

## Converting the books

Old cores hold a spend that ran over all of a subscriber's sessions, and staged grants carry it. Read against the new allowance, "what was paid, less earlier sessions", a phone on its second
session would be dry with credit left. So the conversion lets each subscriber's latest session keep the summed spend and the whole allowance. No profile changes, and nothing is fed.

The old rules had forgotten some gateways' counts, and kept marks for them. Refusing every new count of such a session would have left it unbilled after the upgrade. Only the lives that a mark covers are refused.

## The order of an upgrade

Measured with the real binaries: two phones, pinging the far end and each other with 1,000 bytes every 5 ms, and moving every 3 s. One run each. The truth is the kernel's packet counters.

| order | unbilled |
|---|---|
| Nodes first, as the changelog had it | 7,196 bytes up, 10,280 down |
| Phones, gateways, then `baton down` | None of 8,955,936 up and 8,953,880 down |
| Phones, gateways, then SIGKILL for every node | None |

Phones and gateways hand over their last counts as they stop, and need a core for it. The old binary refuses the data afterwards, by name, so the way back is a backup taken before.
