// Package check judges a lab run from its history alone, and writes the report.
// It trusts no core's counters: only the report's cost, and the causes of silences, come from the nodes.
//
// # The report
//
// A distribution has `count`, `p50`, `p99`, `p999` and `max`, by nearest rank. A quantile may be 0.2% too high and is never too low.
// `groups.NAME` repeats the first seven entries below. `expect` may bound any number in the report.
//
// A phone is entitled from its first attach, except after its own detach, from the request to bar it or to zero its balance, and while
// a core says that its credit is spent and the phone has sent enough for that to be true.
//
// The fields are:
//   - `handovers`: `due`: moves that entitled phones had to make, leaving out windows still open at the end. `completed`: those that
//     ended with service from another core on the same address. `resumed`: of those, the ones that the home granted afresh. `stranded`:
//     entitled phones unserved for over a second, at `end_ns` or at `settled_ns`, while a working core in reach of their home covered
//     them.
//   - `voice_gap_ms`: Per handover of a phone in a call, finished or not: the longest time between two frames heard, in either
//     direction, from a second before it left to a second after it was served, less 20 ms. A silence that crosses the window's edge
//     counts whole.
//   - `voice_delay_ms`: Every frame heard, which means that its first copy came within 400 ms.
//   - `interruption_ms`: Per handover: from `left` to the next answer, or to `finish_ns`.
//   - `storm_s`: Per move and old core: from the window's opening until its last phone was served.
//   - `calls`: `count`; `dropped`, by over 300 ms of silence in either direction while its phones were entitled; `clear`, not dropped
//     and with under 1% of its phone's frames lost each way; `longest_silence_ms`; `silence_ms`, the distribution of each call's
//     longest. A call still unanswered when the clock starts is silent from then on.
//   - `frames`: The last frames before a call is hung up for a bar or an empty balance, up to 100 ms of them, count as tones if they do
//     not arrive. `sent`, `lost`, `late` (lost, but they did arrive), `duplicated`, and `delayed`: heard over 60 ms later than their
//     call's median, going by whole milliseconds.
//   - `data`, `data_delay_ms`: Data packets, both ways: `sent`, `lost` and `duplicated`, and the delay of each first copy. A lost
//     packet counts only if its phone was entitled for the 400 ms after it was due.
//   - `texts`, `text_saving_ms`, `text_delivery_ms`: `sent`, `acknowledged`, `delivered`, `failed` with a report, `waiting` for a phone
//     with no service, and `repeated` to a UE whose acknowledgement was lost; the violations `lost`, `doubled`, `out_of_order` and
//     `wrong`; and the times from sending. Each crowd follows its own phones' texts.
//   - `nr`: What gNBs saw: N2 `handovers` whose UE reached the target, `pages` that were answered and accepted, and `associations_lost`
//     during `run_for`. `faults` counts what edges did against the standard, such as a wrong radio key or a NAS COUNT used twice. Any
//     fails the run.
//   - `sessions`: `reattached`: sessions made anew unasked. `longest_outage_ms`: the longest that an entitled phone had no core, or
//     waited for an answer. `stale_messages`: those that phones rejected.
//   - `addresses.duplicated`: Addresses that two sessions held at once. Between hosts the overlap must exceed 100 ms, since their
//     clocks differ.
//   - `prepaid.overspent_bytes`: Bytes delivered under a balance's profile version, beyond that balance.
//   - `attach`, `attach_ms`: `count`; `per_s`, over the time in which any attach was under way; `unfinished` at the end; `unanswered`,
//     those of them that had tried for over 1 s and were not barred.
//   - `reshape_s`: Per `reshape` that finished: seconds until `baton apply` exited 0.
//   - `revocation_ms`: Per action whose owner was in reach: from the request until the phone was told or last served under the old
//     profile, whichever is later.
//   - `usage`: Records: `submitted`, `acknowledged`, `billed`, `lost`, `duplicated`. Bytes: `sent_bytes`, `delivered_bytes`,
//     `metered_bytes`; and summed over phones and directions, `unmetered_bytes` delivered beyond those billed, `undelivered_bytes`
//     billed beyond those delivered, and `overbilled_bytes` billed beyond those sent.
//   - `silences`: The cause of each silence of over 100 ms.
//   - `machines`: How many were `monitored`, and their `stalls`. `drops` counts the silences that dropped a call, in each direction,
//     and `void` those that stalls account for.
//   - `generator_lag_ms`: How late the crowds sent each packet and played each change. It is never subtracted from a figure.
//   - `lab.unread_ms`, `.was_the_limit`: How long datagrams waited for a crowd to read them; and whether a crowd sent or read over 60
//     ms late, which the printed report then says. A crowd that is behind goes on sending. Its phones' timers wait for the reading, so
//     they do not blame a core for it.
//   - `anchors.calls.SHARD`, `.busiest_over_mean`: The calls with the ground that each anchor shard carried, and the most over the
//     mean.
//   - `cost`: `node_processes`, `node_cpu_s`, `node_peak_rss_bytes`, `home_log_writes`, `frames_per_datagram`. `edge_processes`,
//     `edge_cpu_s` and `edge_peak_rss_bytes` are of the edges' members, mirrors included, which are not among the nodes'. `crowd_cpu_s`
//     is the phones', gNBs' and far ends' processor time, and `gateway_cpu_s` an estimate of their gateways' share of it. `link_bytes`
//     is the UDP payload sent on `radio`, `feeder`, `crosslink` and `terrestrial` links, to or from a node. `late_turns` and
//     `packets_shed` are the nodes' signs of overload.
//
// The report also has `passed`, `verdict`, `failures`, `expect`, `refusals` by cause, the first five `stranded` phones,
// `voice_gap_histogram` and a `timeline`, whose steps have the worst gap, silence and outage that began in each.
//
// `passed` means that every promise and every bound held, and that no packet was delivered twice. No promise covers a dropped call or a
// stranded or unattached phone, so the printed verdict names them: `PASSED, BUT WITH 12 of 5000 calls dropped`. The gap sees only the
// seconds round a handover, so read `calls.silence_ms` beside it.
//
// # How each promise is judged
//
// `promises.NAME` has `checked`, `violations` and up to five `examples`. `late` counts the violations that only miss a deadline of 5 s, and end within 15.
// With `checked` 0, the run did not put that promise to the
// test, and the summary says so. A run in which no phone attached fails. An upper bound on `attach_ms` or `reshape_s` fails if an
// attach was unanswered, or a reshape unfinished. An upper bound on a quantile fails if it has no sample.
//
// For each promise, what counts as a case, and what fails it:
//   - `single_owner`: Each epoch that a phone heard. Violation: Two cores answered under it, or it was heard after a later one.
//   - `stale_rejected`: Each superseded epoch, at the phone and at the other end; each message that a phone rejected. Violation: The
//     phone accepted it after a later epoch, a ticket or an offer. Or a phone, or one start of a gateway node, took a packet that was
//     carried under it, after one carried under a later epoch.
//   - `identity_and_address`: Each arrival, each hold on an address, each session on a bill, each bad packet. Violation: The session or
//     address changed, two sessions held one address, the bill names a session that the phone never had, or a bad packet was delivered.
//   - `atomic_handover`: Each handover. Violation: A released phone was served under its old epoch, or the session was lost, or the
//     phone went 5 s unserved while its owner was working, within its lease, and covered it. A standard UE that gets packets is served.
//   - `usage_exactly_once`: Each acknowledged record; each phone's bytes in each direction. Violation: The record was billed never or
//     twice, a bill has a record or units that were not submitted, a byte is billed and not delivered, or more are delivered and not
//     billed than the phone's allowance.
//   - `cut_off`: At a core that is cut off: each attach, release, refusal, submitted record and on-board call, and each phone held when
//     the lease ran out. Violation: It attached, resumed or released a phone, or offered it a grant, over 2 s in. It answered after the
//     lease. Or, until 3 s before the lease's end, it took over 2 s to acknowledge a record (5 s on a lossy radio) or left an on-board
//     call silent for over 300 ms.
//   - `profile_order`: Each epoch and version that a phone heard. Violation: A later epoch quoted an older version, or one core did so
//     over 20 ms after a newer one.
//   - `revocation`: Each answered action on a phone that is not silent. Violation: After the answer, its owner was in reach for 5 s on
//     end before it took effect. Or a packet was carried under a version that forbids it, or more was delivered beyond a balance than
//     the phone's allowance.
//   - `texts_once_in_order`: Each acknowledged text. Violation: It is neither delivered nor reported, and its receiver has a session
//     and no bar at the end. Or it comes twice, out of order or changed; or a report is missing or untrue; or a phone's bill is not
//     between what it sent and what was delivered.
//
// An allowance is some of the phone's own traffic: its mean rate for that long, and one packet. Only what happens on its own path adds
// to it. That is the shards that serve and anchor it at the time, those of the other phone of its local call, and the gateway nodes of
// its route.
//
// These are all the allowances of bytes:
//   - Delivered, and not billed: 1 s, each time that a majority of a shard on its path dies, or the phone is switched off. 100 ms of
//     uplink, each time that a gateway node is killed. 5 ms of a standard UE's downlink, rounded up to a packet, each time that its
//     edge's active member is killed, lost, paused or cut off. In a local call its partner's uplink may lack the same frame. 4,096 bytes of
//     downlink, each time that the phone has taken 1 MB of data while none of its own was delivered: a new sender's greeting is free.
//   - Billed, and not delivered: Nothing.
//   - Delivered beyond a balance: 100 ms, each time that a node on its path dies, but no more than was never billed.
//
// A core is cut off from a home when no paths join a majority of each of its shards to a majority of each of the home's, both ways. A
// core is not working from when a shard loses its majority until 3 s after its last node is back, nor while the radios of all a shard's
// nodes are cut, or have 30% loss or 500 ms of extra delay. A rate cap counts only as its queue's 100 ms of delay. The loss of one node
// excuses nothing. A shard that restarts whole while it is cut off has no lease until its link returns. The 2 s and the 3 s of
// `cut_off` include the checker's margin. A core refuses within 1.5 s, and counts its lease from its last renewal before the cut. The
// deadlines of `cut_off` and the 20 ms of `profile_order` also allow for the radio's delay and the crowd's worst lag.
// The end of a lease allows a standard UE's last packet 30 ms more, to pass its edge.
//
// What no phone can see is not judged. A second owner that never speaks to the phone goes unnoticed, as does a core that still serves
// an epoch which the phone has renounced, and so does a lagging replica's old profile version, which the phone discards.
//
// # Standard UEs
//
// A standard UE has the same events, and is judged by the same rules. But no 3GPP message names an epoch, a profile version or a
// session id, and an idle UE's move has no message at all. So in the lab each edge also sends the crowds notes of what its core says.
// They go on N3, in order with the packets. A lost one fails the run. After a takeover the successor repeats the last ones, and each
// counts once.
//
// What a UE or a gNB saw of each event:
//   - `attached`, `ended`: The PDU session and its address; the end of the registration. From the notes: The stamp and the session id.
//   - `down`: Each packet as a gNB first took it, and from which core's edge. A forwarded one is not counted again. One that came after
//     a `conditional` UE had left counts only if the target gNB took it as a new one, or the UE heard it. From the notes: The epoch
//     and the version.
//   - `up`, `carried`: The far end has each packet and its epoch, as for any phone. A packet for another UE has arrived when a gNB
//     takes it. From the notes: The version, and the epoch of a packet for another UE.
//   - `left`: The handover command, or the loss of the radio link. From the notes: The commit, which is all there is of an idle move;
//     the end of a lease.
//   - `arrived`, `told`: A PDU session that is released for want of credit, or made again. From the notes: The new core's first answer;
//     profile versions.
//
// A note alone completes no move. The UE must then be `served` on the same address: after its N2 handover, or if it had none, after the
// window. One that loses its right within 5 s of the window's end, and before that, is not due. A bar has taken effect only once the UE
// has been deregistered. An emergency call, and the 30 s after it, put off only that: its core must still have the bar within 5 s, and
// carry nothing else. A core is not working for standard UEs from a fault of its edge with `member: all` until 3 s after that has
// ended. A fault of one member excuses no outage.
//
// What UEs, gNBs, far ends and billing show of each promise:
//   - `single_owner`, `stale_rejected`: Packets from a core that the UE has left, after one from the next; old epochs at the far end.
//     Only from the notes: Two owners of an idle UE that has no traffic.
//   - `identity_and_address`, `usage_exactly_once`: Every address and every byte. These UEs submit no records. Only from the notes: The
//     session id on a bill.
//   - `atomic_handover`: A session that is lost, and a UE that is not served after its move. Only from the notes: When an idle move
//     commits.
//   - `cut_off`: Registrations, packets after the lease, and on-board calls. Only from the notes: Which grant a cut-off core offered.
//   - `profile_order`: Which packets came after which. Only from the notes: Their versions.
//   - `revocation`: The deregistration, and the last packet. Only from the notes: A change of plan or credit that reaches an idle UE;
//     which balance a byte was served under.
//
// # Pass, fail and void
//
// `--trial 20s` first loads every host's processors and network for that long. The run ends with status 2 if one stalled for over 300
// ms, had a tenth more of its time stolen than the median host, or had under a third of that one's speed or packet rate.
// `bench/host.py` then gives the pods to the best hosts, and begins again with `--keep-sick`.
//
// While the clock runs, each host then has a monitor: a process that shares no code with the federation but its clock. It sees a stall
// when a real-time timer on any processor is over 100 ms late, or when none of four other hosts answers an echo for that long. It needs
// root, or it also takes a busy processor for a stalled one. `baton lab echo` watches single links.
//
// The report's `verdict` is one of these:
//   - `pass`, with exit status 0: Every promise and every bound held.
//   - `void`, with exit status 1: Calls dropped, stalls account for every drop, and nothing failed but bounds on calls' silences, gaps,
//     delays and lost frames.
//   - `fail`, with exit status 1: Anything else. A duplicate or a wrong bill always fails.
//
// Stalls account for a drop if at most 300 ms of its silence lie outside them. Only these count:
//
//   - A stall of the phones' own host, or of the hosts of a majority of a shard on the call's way at once. One stalled node is a fault
//     that Baton must survive.
//   - In the second before it, the host used at most 70% of its processors, and of the packet rate of its trial.
//
// Void is never a pass, and no figure has a stall subtracted. Keep every run's report. To replay a stall on one machine, use
// `stall: {core: phones}` or `pause`.
package check
