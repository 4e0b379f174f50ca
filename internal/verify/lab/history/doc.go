// Package history is the record of a lab run: what phones, far ends, the
// operator's client and the billing export saw, and what the lab did to the
// federation. It writes and reads the files that are described here, and judges nothing.
// A crowd is one process of phones. It also plays their far ends, so both ends of a call are on one clock.
//
// # Files
//
// The directory has these files:
//   - `run.json`: The run's times, cores, groups, faults, cost and `expect` bounds.
//   - `scenario.yaml`: The scenario as played, with its overrides. The checker does not need it.
//   - `actions.tsv.gz`: What the operator asked for, and the answers.
//   - `bills/HOME.tsv.gz`: The billing export, one file for each home shard.
//   - `samples.tsv.gz`: The nodes' memory and disk over time.
//   - `crowd-N/phones.tsv.gz`: Who the crowd's phones are.
//   - `crowd-N/events.tsv.gz`: What they did and saw.
//   - `crowd-N/totals.json`: Histograms, and counts of events, data packets and delayed frames. It is written last, so a crowd without
//     one is incomplete.
//   - `flight.json`: The events of this host's flight recorders. No promise is judged by them.
//   - `hosts/N.json`: On the first of several hosts: the others' summaries.
//
// A table is gzipped text with tab-separated columns. Its first line is `# baton history 1`, and later `#` lines name the columns. A
// JSON file has `"format": 1`. Any other version is refused.
//
//	zcat out/history/crowd-0/events.tsv.gz | awk -F'\t' '$3 == 17'    # the life of phone 17
//
// Values are encoded as follows:
//   - time: Nanoseconds on the host's monotonic clock. Subtract `start_ns` for the scenario's clock.
//   - flag: 0 or 1.
//   - core: Its `id` in `run.json`; 0 is none.
//   - shard: core × 256 + index.
//   - node: shard × 256 + replica.
//   - address: An IPv4 address as a number.
//   - bytes: Whole IP packets.
//   - histogram: A list of `[upper bound in µs, count]`. A bucket is at most 0.2% wide, and the last bound is the exact maximum.
//
// # The run
//
// run.json describes it.
//
// The keys are:
//   - `start_ns`, `end_ns`, `settled_ns`, `finish_ns`: The clock starts; `run_for` is over, traffic stops and faults heal; the last
//     handovers and records are done; usage has drained, and the phones stop.
//   - `lease_ns`, `radio_ns`, `loss`: The lease; the radio's delay, jitter and retune together; every link's loss, from 0 to 1.
//   - `cores`: `id`, `name`, `shards` and `replicas` of each ground core and plane. A ground core has the `sites` of its replicas, and
//     the address `pools` of its shards, each with any `more` that a reshape added. `resized` has the shards of another size.
//   - `groups`, `nr_groups`, `ims_groups`, `emergency_groups`, `crowds`, `hosts`: The groups' names; the numbers of those with standard
//     UEs, with an IMS, and with emergency calls; this host's crowds; how many hosts shared the run.
//   - `faults`: `kind`, `text`, `from_ns`, `until_ns`. A fault of nodes has `nodes`. One of edges has their cores in `a`, and `member`.
//     A `cut`, `degrade` or `stall` strikes the links from cores `a`, `a_sites` or `nodes` to cores `b`, `b_sites`, the processes
//     `peers`, `phones` or `gateways`. It may have `one_way`, `reverse`, `foreseen` (the orbit called for it), `delay_ns`, `loss`,
//     `reorder` and `rate_bits_per_s`.
//   - `machine`: After a `--trial`: the host's `name` and `nodes`, its `trial`, and the `mean` load and the `stalls` while the clock
//     ran.
//   - `cost`, `expect`: As in the report and the scenario.
//   - `reshapes`: When each began and ended, its lease, and the anchors of the `ranges` afterwards. While one moves a range, both
//     anchors count as on its phones' path. A core whose cut begins during one, or within 3 s of its end, is allowed either lease.
//   - `failures`: What the runner saw go wrong, such as a node that exited unasked. Each fails the run.
//
// # Tables
//
// Each has these columns:
//   - phones: `imsi group home partner silent prepaid balance_bytes`. A phone's number is its line's, from 0. `partner` is the other
//     phone of a local call, or -1.
//   - actions: `kind imsi requested answered version voice data bytes`. `kind` is `revoke`, `replan` or `credit`. `answered` is 0 if no
//     answer came. `version` is the profile version that it made. `voice` and `data` are what a new plan allows, and `bytes` is a new
//     balance.
//   - bills: `home position served imsi session epoch address kind record units uplink_bytes downlink_bytes`. `kind` is `metered` or
//     `ims` for bytes that a core counted, and `call` or `event` for a record that a phone submitted. A `call` with no `record` is
//     seconds on an IMS session.
//   - samples: `at rss_bytes disk_bytes`. Summed over the host's nodes.
//
// # Events
//
// Lines are in the order written. That is the order of `at`, except that `down`, `up`, `heard` and `data_lost` are written afterwards.
//
// What the lab did:
//   - `attach at phone`, `detach at phone`, `switch_off at phone`: The phone was told to.
//   - `cover at phone core...`: From now on these cores cover it.
//   - `move at phone move from to until`: A window opened. `move` numbers one move from one core, alike in every crowd.
//   - `submit at phone record units`: It submitted a usage record.
//   - `dial at phone`, `hang_up at phone`: Its call began or ended. A local call has these for both phones.
//
// What a phone saw:
//   - `attached at phone node epoch version session address resumed barred no_credit`: The first answer of a new session. `node`,
//     `epoch` and `version` are the answer's stamp.
//   - `left at phone node epoch version target next_epoch renounced`: It stopped using its core. `target` is 0 unless it was released,
//     or has `renounced` every earlier epoch for that core's offer. The second follows an earlier `left`.
//   - `arrived at phone node epoch version session address resumed barred no_credit`: The first answer after `left`.
//   - `told at phone node epoch version barred no_credit`: News of its profile or its credit.
//   - `saved at phone node epoch version record`: A record was acknowledged.
//   - `refused at phone node epoch version cause`: A refusal. The stamp is zero if it was not sealed. The causes are numbered in
//     `internal/model/session/cause.go`.
//   - `ended at phone node epoch version cause`: It dropped its address.
//   - `stale at phone node epoch version`: It rejected a message that was replayed or from an old epoch.
//   - `waited at phone since`: With a record unsaved, it heard nothing from `since` to `at`. Written only above 50 ms.
//
// What only a standard UE saw:
//   - `handed_over at phone core`: It reached that core's gNB in an N2 handover.
//   - `paged at phone core`: It answered a page there, and was accepted.
//   - `served at phone core epoch address`: It got its first packet since such a handover, or since a move's window closed.
//
// Packets:
//   - `down at phone since node epoch version voice_bytes data_bytes`: The phone accepted these between `since` and `at`, all from one
//     core under one epoch and version. A line covers 5 s at most. A packet that arrives twice counts once.
//   - `up at phone since epoch version voice_bytes data_bytes`: Likewise for its packets that reached the other end. Each carries the
//     epoch and version that the phone knew when it sent it.
//   - `carried at phone to_phone epoch gateway`: A gateway node, or with `to_phone` another phone, took a packet of the phone's, and
//     its epoch or its gateway is not that of the one before. `gateway` numbers the starts of a shared route's nodes, and is otherwise
//     0.
//   - `data_lost at phone uplink`: The data packet that was due at `at` never arrived.
//   - `bad_packet at phone damage`: A packet was `corrupt`, for the `wrong_phone`, or had a `wrong_address`. Phone -1 is a far end.
//   - `sent at phone uplink voice_bytes data_bytes`: All that was sent from the phone (`uplink` 1) or to it (0).
//
// Voice:
//   - `answer at phone uplink since`: The first sound in one direction of the call dialled at `since`.
//   - `heard at phone uplink gap...`: Consecutive frames: one at `at`, and one more after each gap. Under `talk`, each turn with no
//     frame that follows a heard one counts as heard 20 ms after it.
//   - `silent at phone uplink since`: Nothing was heard from `since` until the call ended.
//   - `frames at phone uplink sent heard late duplicated`: All of the direction's frames. `late` ones took over 400 ms, or were carried
//     as data.
//
// With `uplink` 0 the phone is the listener, and with 1 its far end is. A local call has only `uplink` 0, once for each phone.
//
// `heard` lines give every frame from a second before each `left` to a second after the next answer, every gap over 40 ms, and the
// longest of the other gaps. So the voice gap and the longest silence are exact. Lines may overlap. The delays of all frames are in
// `totals.json`, as `voice_delay`, one histogram for each group, beside the generator's `lag`.
//
// # The traffic
//
// The crowds send four kinds of traffic:
//   - Voice: IPv4/UDP with DSCP 46 and 60 bytes of payload, every 20 ms, each direction at its own phase. Delay counts from when a
//     frame was due.
//   - Tone: The same packets without a number, which are not counted as frames. A direction sends them until it is first heard. Both
//     send them after a bar or an empty balance, to show whether packets still pass.
//   - Data: Poisson arrivals at the phone's Zipf rate, each way. Uplink packets have 64–127 bytes. Downlink packets have 100–499, and
//     one in 64 has 1,300.
//   - Usage: One record every 10 s from each phone that is not silent.
package history
