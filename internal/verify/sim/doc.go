// Package sim runs a small federation on simulated time, links and disks. The
// nodes' drivers, the mesh, the gateway and the phones are the product's own; only
// the sockets and the disks are stand-ins. One goroutine runs one world,
// and all its randomness comes from one seed, so a seed replays exactly.
//
// The product never imports this package.
//
// # Kinds of seed
//
// These tests take -seeds and -first, as TestSeeds does. Their seeds have:
//   - `TestLoadedSeeds`: Work that takes time.
//   - `TestTimers`: Timers drawn at random.
//   - `TestUpgradeSeeds`: A start at an earlier level, and a finalise on the way.
//   - `TestGrowthSeeds`: Pools, shards and ground cores that change.
//   - `TestPublishingSeeds`: Operators who race to publish the federation file.
//   - `TestRenewingOnceSeeds`: Only each shard's leader asking for leases.
//   - `TestWholeEdgeSeeds`, `TestEdgeSeeds`: Standard UEs, through whole edges or only their proxies.
//   - `TestGNBSeeds`: Whole edges whose gNBs hand over to any other by Xn, restart, and lose N2 or N3 one way. Each UE must then be
//     reached while it sends nothing.
//   - `TestTexting…`: Texts.
//
// # What is checked
//
// A last receiver is the phone or gateway that takes a packet. The checker knows each epoch's key, and reads all that nodes send on the
// radio.
//
// Each check fails in these cases:
//   - `single_owner`: An epoch is held by two shards, or revived. A replica serves an epoch of a session after a later one is served,
//     unless the phone has renounced it, or its shard has given it up and it lags by less than a forwarding lease. It serves more than
//     200 ms after it has applied a release. A phone sends under an epoch that it has renounced.
//   - `stale_rejected`: A last receiver takes a packet carried under an epoch below one that it has taken. A phone accepts a record
//     from behind its fence. A nonce repeats.
//   - `each_once`: A packet is taken twice, by one receiver or by two.
//   - `identity_and_address`: A session or address changes in a move, or a session is lost. Two subscribers hold one address. A session
//     is served on an address after a later one was, unless that is its subscriber's and its epoch is renounced. A home's count of held
//     addresses differs from those in use.
//   - `atomic_handover`: A phone with a ticket is served by anything but that grant or a resumption.
//   - `usage_exactly_once`: An acknowledged record is missing from the ledger, or any is there twice. More is billed than was taken, in
//     either direction. Two edges count one packet for its sender. Bytes that were taken are not billed.
//   - `cut_off`: A replica serves more than a lease after the home's last word was sent.
//   - `profile_order`: A replica or a phone sees a version fall, or one version has two profiles.
//   - `revocation`: An older profile is served, or a barred phone's packet gets through, 5 s after the change is acknowledged. A packet
//     is delivered that its profile forbids. More is delivered under a balance than was paid in, billed or not.
//   - `texts_once_in_order`: A text comes twice, out of order or changed. An acknowledged one is neither delivered nor reported. A
//     report is untrue, or a bill wrong.
//   - `progress`: Within 30 s of the healing, a phone that wants service has none, or a queue does not drain.
//   - `agreement`: Replicas at one log index have different snapshots. An honest peer's message is counted as malformed. A packet
//     arrives altered.
//   - `crash`: Anything panics, or a node stops.
//   - `runaway`: A simulated second has over 100,000 events, and 200 more for each link.
//
// These are the only allowances. Each is of the subscriber's own traffic, at its busiest.
//
// The fault comes first, and then what it allows:
//   - A phone is switched off. 1 s of what it sent and took goes unbilled.
//   - A gateway node is killed with its machine. 100 ms of what it took goes unbilled. A clean stop allows nothing, nor does a kill of
//     the process alone.
//   - One of those, and a majority of a shard that has carried the phone dies. 1 s more.
//   - A phone is switched off, and a node dies whose shard has no quorum, or has had it back for less than a second. What the shard
//     carried for that phone meanwhile, for up to 3 s, or 23 s with two voters.
//   - A gateway node or a serving node that carries the phone dies. 100 ms are overspent.
//   - The phone lies. One half may be served under a grant that it has renounced for, while the other is under a later one, which it
//     got with a ticket or the proof of a surrender. It may overspend, deny what it took, and take a packet with each half. Its uplink
//     is still owed, and so is that of a phone that sends to it. That phone may spend again what the liar took of that balance after it
//     split, and left out of its own count. The lab's phones never lie, and it allows none of this.
//
// The seeds also fail if they miss any of the rare branches that `sim_test.go` lists, such as a lagging replica that serves.
//
// A rare seed meets one of two limits: a lying phone overdraws its sender, or an overloaded gateway dies with its machine. A change to
// any message deals the seeds anew, so those move to other numbers. `limits_test.go` and `gateway_queue_test.go` hold each to its
// bound.
//
// # Load
//
// In an ordinary seed a turn takes no time. `TestLoadedSeeds` adds phones in calls, each of which stands for hundreds of real ones.
// Turns and network cards then take time, hosts differ in speed and stall, and some are given up to five times the work that they can
// do. The checks are the same. The seeds fail if none of them overloads anything. A script gets a load by setting `layout.weight`.
//
// # Random timers
//
// No timer on the packet path may double a packet, bill one, or decide an owner. `TestTimers` plays the seeds with those timers drawn
// from a tenth to ten times their values. `timers/rewrite` finds them by type, so a new timer is covered at once. Drawn timers may
// starve a phone, so they get their values back before progress is demanded.
//
// `BATON_TIMERS_ONLY='^phone\.'` draws only the timers whose names match, to find the one that matters.
//
// # Bounded work
//
// `TestWork` fails a log entry whose work grows with a table. `loops/rewrite` builds the test with a counter in every loop of the state
// machines, and round every call that walks a slice or a map. One run of a loop may be as long as its command's bytes, and 96 more. The
// script fills each table to 288 rows under a quota of 2, and must then cause every kind of command, change and stream entry.
// `quota_test.go` lists the exceptions, with their reasons. Thirty seeds follow under that quota, so that chores meet elections and
// snapshots.
//
// A new table needs a line in `fillTables`. The test does not see the copy when a slice or a hash table grows, nor what a leader does
// outside the log.
//
// # Transcripts
//
// story_test.go defines the statements of testdata/transcripts. After a change to the protocol, `-run Transcripts -rewrite` writes
// their lines anew. It cannot excuse a failed `expect` or `within`, or any other check.
package sim
