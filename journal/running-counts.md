# Turning running counts into a bill

**Problem.** The first release added bytes up at the replica that carried them, and sent the sums home as records. A sum cannot be repeated, so only one party could
hold it: `kill -9` in a download left 104 MB delivered and 49 MB billed. The packet path now reports running counts, and two parties hold each. This is the other half:
how logs and homes take counts that come late, twice, and from anybody.

## Through the serving log

| option | verdict |
|---|---|
| Turn counts into differences at the serving shard, and keep the old usage stream | Two cores hold the same count after a resumption, and each would bill the difference. Only the home sees all readings. |
| Put counts in the usage stream | Its entries have no tag, and old ones are on disks. A full ledger also stops that stream, and balances would stop with it. |
| A fourth stream | Chosen. A full ledger does not hold it up: bytes merge at the home, one entry for each account. |

The old batches had to be applied exactly once, so a batch with one full outbox in it was refused whole, and one absent home stopped every home's counts. Readings can be
applied twice, so the log keeps no numbers for them. The replica leaves out the counts of a full home before it proposes, and does not acknowledge that report.
Readings of one session merge while they wait, which removed the signal that told the packet path to stop making them.

## What the home remembers

A maximum is only as good as the memory of it. Forgetting one and then meeting the count again bills it all a second time, so a forgotten account refuses everything.

| option | verdict |
|---|---|
| Keep an ended session until every former owner has reported | Phones repeat counts too, and receipts come through any core. No list of owners bounds those. |
| Keep each subscriber's last few sessions | A phone could attach a few times to erase what a cut-off plane has yet to report. |
| A week, and a limit for the whole shard | Chosen. |

A live session gets its tab with its first count, so an idle one has none. Accounts are opened only by the operator's changes of balance, never by a count that names one, so a phone cannot crowd out its own.

The sender's cap on receipts was first kept for each account. That loses bytes at every new balance: the phone and its replica change version at different packets, and the maximum never makes up the difference. It now runs over the session.

Records are made on a logged beat, twice a second while bytes wait, because replicas must make the same records and wall clocks decide nothing. That made a bill 2 s late after a detach,
where the manual shows it after one. An ended session's bytes are now recorded by the entry that bills them.

A gateway's entry costs 113 to 138 ns to apply, with its share of the records, among 100,000 prepaid sessions (`go test ./internal/control/home -bench Deliver`, on a busy machine).
It was 364 ns while every entry looked at its session to see whether the owner needed telling.

## A phone that lies

Since 0.4 a replica's count [changes no bill](acknowledgements.md).

| option | verdict |
|---|---|
| Each replica keeps a floor under the phone's count, rebased on every figure that it sees, and floors merge by maximum | Built first. The model showed a phone that shares its data between two replicas getting 12 packets for 5. Uplink to phones was billed for its largest epoch only. The figure also had to travel in the log, four feed entries and the pass, under a MAC of its own. |
| Each life of a replica reports what was acknowledged, with voice at half | The home could never forget a life without risking a second bill, and a phone that acknowledges one leg pays half. |
| Each replica reports for its epoch; data is summed, and voice merged by maximum | Chosen. Epochs are ordered, so the home forgets old ones behind a mark. Nothing passes between replicas or owners. |

A phone can still share its voice among replicas, and pay for the largest share of at most 256 kbit/s. The price of the sum is that data which two replicas both deliver counts twice in their sum. That takes a broken link, and is covered up to 32 kB for each.

A fixed limit of 256 kB unacknowledged held one TCP download to 193 Mbit/s, beside an upload of 2,070, because TCP takes each refusal for congestion. The limit now grows by a sixteenth of what
the phone has acknowledged, which it must pay for: 2,114 and 2,494 Mbit/s in two runs. It starts again in each epoch, so with a handover every second the download makes 654 and 831.
All are from `go test ./internal/phone/tunnel -bench TCP`, on an overloaded machine.

## A former owner

A warrant never expires, because a plane may be cut off for days. So the amount is limited, and not the time.

| option | verdict |
|---|---|
| Ignore an earlier epoch once a later one has reported | A phone could leave a cut-off plane and deny what it took there. |
| A rate times the length of each tenure | It needs every tenure remembered, and an uncapped plan has no rate. |
| An allowance that each handover renews | The plane would draw it again every few minutes, for ever. |
| One allowance for each session, which only an owner's own reports renew | Chosen: 4 GiB, or 65,536 records. |

The last reading of every session comes from a former owner, and 10 s of a 4 Gbit/s download is more than that allowance. So a replica also saves after every 64 MiB.

Writing the dishonest plane's test showed that a warrant covers only the session's number XOR the IMSI's hash. A plane could aim its own warrant at any subscriber by inventing a session.
Stored warrants must stay valid, so the derivation stays, and the home checks that the session is that subscriber's.

## Old logs

Replicas replay the log from different snapshots. If an old entry fed one more entry than it used to, stream positions would differ from what receivers have already taken. So the wake
carries its fresh counts in the same entry, and old entries touch no tab until a command of the new kind has been logged.

## Identities of submitted records

The ledger kept a span of identities for each time that a phone was switched on. Dropping old spans would bill a repeat. Joining them can only refuse a record that is over a week late, so they are joined,
when a session of a later switch-on is forgotten.
