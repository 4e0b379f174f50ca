// Package judge holds a record to Baton's promises. It knows the product from its documents alone.
//
// # The rules
//
// Each rule belongs to a promise:
//   - `single_owner`, `one_core_per_epoch`: Every answer, radio record and bill under one epoch names one shard and one session.
//   - `single_owner`, `old_owner_stops`: The old owner's packets leave the air within 250 ms of an arrival, or 3.1 s after a ticket, a
//     surrender or a renunciation.
//   - `single_owner`, `home_agrees`: At the end, the home and the phone agree on the owner, the epoch and the address.
//   - `stale_rejected`, `at_the_phone`: A phone accepts nothing below its latest epoch, ticket or offer.
//   - `stale_rejected`, `at_the_last_receiver`: No phone, and no start of a gateway node, takes a packet after one that was carried
//     under a later epoch.
//   - `identity_and_address`, `kept`: Each arrival and bill has the session's first identity and address.
//   - `identity_and_address`, `one_holder`: No attach gets an address that another phone still has.
//   - `identity_and_address`, `packets`: Packets arrive unchanged, at the address that they name.
//   - `identity_and_address`, `no_leak`: At the end, every address is free, a session's, or in quarantine.
//   - `atomic_handover`, `session_survives`: No arrival is below its ticket's epoch, and no session ends unasked.
//   - `atomic_handover`, `not_stranded`: A phone that leaves a core is served within 5 s.
//   - `usage_exactly_once`, `records`: Each acknowledged record is billed once, as submitted.
//   - `usage_exactly_once`, `bytes_at_most_delivered`: For each phone and direction, the bill is no more than what arrived.
//   - `usage_exactly_once`, `bytes_at_least_delivered`: It is no less.
//   - `usage_exactly_once`, `ledger`: A ledger has no gaps, its entries never change, and its cursor stays where it was put.
//   - `cut_off`, `refuses`: From 2 s into a cut, the core attaches, resumes and releases nobody.
//   - `cut_off`, `serves`: It saves a staying phone's record within 2 s, while the lease lasts.
//   - `cut_off`, `carries_on_board`: A call between two of its phones is never silent for over 300 ms, until the lease ends or one must
//     move.
//   - `cut_off`, `stops`: It carries and saves nothing after the lease.
//   - `profile_order`, `versions_rise`: No node transmits an older version after a newer, and no new owner starts with one.
//   - `revocation`, `within_5s`: Forbidden packets stop within 5 s of the answer to a bar, plan, zero balance or deletion.
//   - `revocation`, `profile_obeyed`: No packet is delivered under a version that forbids it.
//   - The API, `changes_last`: Each change is answered, and the home still has the last.
//   - The API, `bar_stands`: An unbar that has been read does not undo the bar that follows it.
//   - The API, `as_written`: Each request succeeds, and the next read at another node shows just that change. One with no answer takes
//     effect once or never.
//   - The API, `repeats_once`: A repeat with the same `Idempotency-Key` changes nothing, and gets 200 or 503, also after a delete or a
//     move.
//   - The API, `plans_agree`: After two desks have set one plan at once, every home has the same one of the two.
//   - Restores, `whole`: A backup that exited 0 restores, also after a killed attempt. Each subscriber is as it was at some moment of
//     the backup.
//   - Restores, `once`: A second restore undoes no change.
//   - Restores, `phones_return`: A phone that stayed on is served within 10 s of the restore.
//   - Restores, `nothing_reissued`: Its session id and its epoch are new.
//   - Prepaid credit, `balance_adds_up`: The balance is what was paid, each top-up once, less the bills. A top-up that ended
//     with 503 is in it whole, or not at all.
//   - Prepaid credit, `overspend`: A phone's traffic is never ahead of its payments.
//   - Prepaid credit, `whole_balance`: After the faults, a phone that was never switched off and has 2,600 bytes left trades 1,300-byte
//     packets both ways.
//   - Texts, `none_lost`: A saved text is read or reported, or waits in a mailbox.
//   - Texts, `delivered`: At the end, no text or report waits for a phone that was always served.
//   - Texts, `once`, `in_order`, `intact`: It arrives once, unchanged, and after its sender's earlier ones to that number.
//   - Texts, `billed_once`: Each payer's records, and the SMS in them, are no fewer than were saved and no more than were sent.
//   - Texts, `reports`: A report is true, and one that was asked for comes. A text fails only if its receiver was deleted at some time
//     between the sending and the report.
//   - Reshapes, `apply_ends`, `no_call_dropped`: The second `baton apply` exits 0. No call is silent for over 300 ms during either.
//   - Reshapes, `one_home_each`, `retired_is_empty`: The homes hold as many subscribers as are listed. A retired ground shard has no
//     subscriber or session.
//   - Upgrades, `ends`, `no_call_dropped`: Likewise, and every node then runs that binary.
//   - Standard UEs, `conforms`: No edge sends a wrong key, an unprotected message or a malformed one.
//   - Standard UEs, `association_lasts`: No gNB's SCTP association ends. One that does drops its UEs.
//   - Standard UEs, `not_stranded`: A UE's data is never lost for over 5 s on end, also while it is idle. A loss that a fault allows is
//     left out.
//   - Standard UEs, The other `standard_ue/` rules: As for phones. A packet counts as delivered when a gNB has it.
//   - Packets, `arrive_once`: No packet arrives twice.
//   - Calls, `no_300ms_silence`: No call is silent for over 300 ms, either way, from a second after its attach.
//   - Service, `attaches_end`: Within 10 s an attach succeeds, or is refused for a bar, an unknown IMSI or a full pool.
//   - Service, `roll_call`: After the faults, each entitled postpaid phone trades 1,300-byte packets both ways, unless it finds the
//     pool empty meanwhile.
//
// `go test ./internal/verify/audit/...` spoils a sound record, and shows that each rule can fail and where each allowance ends.
//
// # What a fault allows
//
// The judge learns of faults from a file, with lines of `KIND CORE FROM UNTIL` in Unix seconds, and never from the nodes. A fault
// counts only for the phones that depend on its core.
//
// The kinds are:
//   - `down`, `cut`: A core has no majority or no processor time, or cannot be reached. `cut` is a plane that its phones still reach.
//     Allowed: No service, until 5 s after it, for phones that it covers or anchors. A home stops its own subscribers' attaches and
//     moves, and their calls only once they must move or the lease ends. A revocation's 5 s wait for the fault's end.
//   - `gone`: A core is dead or paused, or has lost its radios. Allowed: The same, but no silence of a call that another working core
//     covers.
//   - `crash`: One node lost its memory. Allowed: An overspend of the phone's last 100 ms.
//   - `blackout`: A majority did. Allowed: That, and its last second unbilled.
//   - `takeover`: The active member of a core's edge is dead, paused or cut off. A restart, or a mirror's fault, is only `hurt`.
//     Allowed: 5 ms of each UE's downlink unbilled, rounded up to a packet.
//   - `edge_down`: Both members are dead or paused. Allowed: That, and no service for its UEs, until 5 s after it. After 3 s of this or
//     of a `cut`, a UE that has left may lose its session, unless its move was announced 2 s before the fault.
//   - `edge_lost`: They have lost their shared memory too. Allowed: That, the gNB's association, its UEs' sessions, and their last 600
//     ms of downlink unbilled. A UE's uplink is due 5 s after its first try.
//   - `reshape`, `upgrade`, and either with `_failed`: The operator's command ran. Allowed: Nothing.
//   - `hurt`, `stall`: Anything else. In a `stall` the phones hear a node late. Allowed: No silence.
//
// Some events excuse something too:
//   - A gateway node is killed. What it took in its last 100 ms of work may go unbilled, and be spent again.
//   - A phone is switched off. Its last second may go unbilled. If it dies with a shard that had lost its majority, so may the time
//     since that loss, up to 3 s. Only what died with both the phone and a majority may be spent again.
//   - A phone has had 1 MB from strangers. 4 kB unbilled from each new one that it has not sent to.
//   - A move has no overlap. 1 s of silence.
//   - A UE has spent its balance. Its PDU session may be released, but it stays registered.
//   - A UE is barred or deleted, or its plan or balance is set to nothing. Its session ends.
//   - A UE's acknowledgement of a text is in doubt. That text again.
//   - A sender restarts or registers anew while its core is cut off, before an upgrade has ended. Its next texts may pass those that
//     the core has.
//
// Nothing allows a byte that is billed and not delivered, or a packet that arrives twice.
//
// # When it cannot judge
//
// A late answer may be the machine's fault. So the rules about time say "could not judge" if the recorder itself stalled for over 100
// ms, or for 300 ms of one second. So does a rule that demands prompt service, if it looks broken and the processors were 95% busy for
// over 3 s in all. Run again with more processors. The rules about the roll call are excused only if it had no whole second with time
// to spare. Bills, balances, fences, addresses and the API's answers are always judged.
//
// # The load
//
// Three ground cores at three sites, three planes and two gateway nodes serve the phones. There are 7% more phones than addresses.
//
// They behave as follows:
//   - Every phone: Trades data, submits usage records, and sends three texts at once every minute. A quarter of those are long.
//   - An application: Sends ten texts a second through the API, and reads its inbox.
//   - Standard UEs, in `edges` and `edge_cores`: Take the place of the phones in 7 cells of 16, and call native ones too. A quarter are
//     often idle. One handover in 20 is cancelled.
//   - One in 7: Is in a call, half of them with another phone. One in 280 hears four talkers at once.
//   - One in 5: Keeps attaching and detaching. Some of those are also switched off and on, and lose their memory.
//   - A few prepaid callers: Offer 4 Mbit/s on a plan of 256 kbit/s.
//   - Most cells: Change core every few seconds, some unannounced and some with no overlap.
//   - The operator: Bars, replans, deletes, empties or tops up 5 in 11 subscribers, each about every 12 s. A third of the deleted come
//     back at another home.
//   - Six clerks: Change, delete and move 1,200 subscribers that have no phone, through the JSON API at any node. Every third request
//     repeats an earlier one.
//   - Two desks: Race to unbar and bar one subscriber, and to set one plan.
//
// # On separate machines
//
// Make a federation with `baton init --ground 3 --no-orbit --lease 10s --pool 100.64.0.0/20 --host ...`, give every gateway node the
// recorder's address, and start the other nodes. Then:
//
//	audit record FEDERATION_DIR record.gz --for 200s    # cause faults meanwhile, note them, and end them 15 s early
//	audit judge record.gz faults
//
// # What it does not show
//
//   - Scale and distance. Each core has one shard in service, links between nodes have no delay, and grants are staged for seconds.
//     Storms are measured only by the lab.
//   - Power cuts. On one machine a killed node keeps its unsynced writes. Full disks, replayed datagrams, faults of the nodes'
//     monotonic clocks and a repair are not injected either. In `clocks` the kernel's stamps on datagrams do not step, and no step
//     lasts 5 minutes.
//   - The phone and the gateway are the product's own, so nothing independent implements the radio protocol, and the carried epoch is
//     their word. Every phone is honest. The gateway has no TUN interface or address translation.
//   - Silent owners. A second owner that neither transmits nor bills goes unseen.
//   - Order across gateway nodes. Each fences for itself. The verdict counts what one sends out after another has sent a later epoch.
//   - Loss. Lost frames and packets are counted, but no rule bounds them, nor a silence under 300 ms.
//   - When held credit returns to a phone that lost its memory. Five times its last 3 s and its lost packets may stay held, or all its
//     credit if its core was out of reach.
//   - A forgotten answer. No home makes the 524,288 changes with a key after which it forgets one.
//   - Long timers. No cut lasts over a minute, no parked session expires, and no outbox or ledger fills.
//   - The UEs and gNBs are those of `internal/verify/nr`. They share no procedure with an edge, but are this project's. Each edge has
//     one gNB, which never fails. An edge's two members share their sockets, so no address moves.
//   - Overload. The processors have time to spare, except in `overload`, which has no edges.
//
// # Promises that are not judged
//
// Each has tests of its own, but no record from outside.
//
// By their page of the manual, they are:
//   - Promises: 25,000 transfers in 10 s. The lengths of silences under 300 ms. What a lying phone gains. Replayed records. A killed
//     gateway's counts in `/dev/shm`.
//   - 5G procedures: For UEs: `cut_off`, `profile_order`, and fencing of the downlink, since a UE is told no epoch or version. That a
//     standby rescues a UE, and that a call flees a dead core: both happen in the runs, and no rule demands either. Xn, a dead gNB, and
//     overload.
//   - Texts: Expiry, full mailboxes, texts that are only carried, texts through a restore, and SMPP.
//   - Changes: Adding or retiring a plane, a gateway or an edge. Moving a node, drain, repair, revoking credentials, two operators at
//     once, and what `apply` refuses. A reshape under standard UEs, or while a home has no majority.
//   - Upgrading: Restarting gateways, old phones after `finalise`, and going back by a backup.
//   - Plans: Allowances, bundles, renewals, slowing, rate limits, free destinations and webhooks.
//   - Emergency service, admission, roaming, complaints: All.
//   - Billing: Files, PostgreSQL, several consumers, and recovery. The audit reads the ledgers itself.
//   - Backups, subscribers: The records in a backup. Imports, fixed addresses, and races for a number.
//   - Security, 5G interfaces, monitoring, gateways, orbits, limits: All.
package judge
