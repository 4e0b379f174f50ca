// Package scenario reads a lab scenario and compiles it into a Plan: who the
// phones are, what covers them when, and whom each event reaches. A Plan is a
// pure function of the scenario, so runner, crowds and checker each compute
// their own. All times are offsets from the start of the run's clock.
//
// # Scenario
//
//	seed: 7                  # fixes the phones, their traffic and every random choice
//	federation:
//	  ground: 6              # cores ground-1 … ground-6: home, anchor and serving (default 1)
//	  planes: 40             # cores plane-1 … plane-40: serving only (default 0)
//	  replicas: 3            # processes in each shard (default 3)
//	  spread: true           # false keeps each ground core whole at its own site
//	  gateways: 1            # nodes that share each crowd's route
//	  shards: {ground: 1, plane: 1}   # per core (default: from `sizing`)
//	  lease: 60s             # how long a cut-off core keeps serving, less at most 3 s (default 60s, least 5s)
//	  capacity: {calls: 2500}   # of each plane, as in the federation file (default: what it measures)
//	  bundle: 1ms            # how long frames wait to share a datagram (default 1ms, or 4ms with over 4 processes a processor; most 5ms)
//	  transfer: prestaged    # or via_home, the baseline
//	  address_pool: 2000000  # addresses per anchor (default: ample); a small pool forces reuse
//	subscribers: 4000000     # provisioned; phones are drawn from them (default: one per phone)
//	texts_per_s: 10000       # that the phones send each other in all, a fifth to the busiest 1% (default: none)
//	paced: false             # true: a reshape's new nodes start in turn
//	pods: 3                  # edges for each core, each on a machine with its share of the UEs (default: one edge, among the nodes)
//	links:                   # one-way delays; these are the defaults
//	  radio: 4ms             # phone – core
//	  feeder: 25ms           # plane – ground
//	  crosslink: 15ms        # plane – plane
//	  terrestrial: 10ms      # site – site
//	  in_plane: 3ms          # between the nodes of one plane (those at one site: none)
//	  jitter: 1ms            # random extra, up to this much, on each of the above
//	  loss: 0%               # datagrams lost, on each of the above
//	  retune: 0ms            # how long a phone is deaf and mute when it changes core
//	sizing:                  # the peak load for one process or shard; these are the defaults
//	  shard_frames: 500000   # voice frames a second
//	  shard_sessions: 450000
//	  crowd_frames: 150000   # half of that if its gNBs do not batch
//	  crowd_phones: 25000
//	phones:
//	  - name: gulf
//	    count: 25000         # on each core that `at` names
//	    at: plane-1          # a core, or a range such as plane-1..40
//	    homes: {ground-1: 70, ground-2: 30}   # weights (default: even)
//	    anchor: ground-2     # default: the home's choice
//	    calls: 10%           # in a call with a far end on the ground: one 60-byte frame each way every 20 ms
//	    local_calls: 1%      # in a call with another phone of this group on the same core
//	    data: 20%            # sending and receiving 1 packet/s on average, Zipf-spread over these phones
//	    data_to_phone: 0%    # of those, the ones that all send to one phone, and not to the far end
//	    talk: 48%            # of the time, each way, in spurts of a second; otherwise a 64-byte packet every 160 ms (default 100%)
//	    prepaid: 30%         # paying from a balance, ample unless a `credit` event sets it
//	    emergency: false     # true: they have no credit, and call an emergency centre
//	    silent: 2%           # attach, then never answer again
//	    access: native       # or nr: standard UEs, through gNBs and edges
//	    conditional: 3s      # of nr: about how long each UE stays after its Handover Command (default: it leaves at once)
//	    ims: false           # of nr; true: they hold an IMS session too, and call on it, unmarked, once Rx has granted a flow
//	    batched: true        # of nr; false: its gNBs send each N3 packet by a system call of its own
//	    attached: true       # false: they wait for an `attach` event
//	run_for: 60s
//	events:
//	  - {at: 10s, move: {from: plane-1, to: plane-2, window: 10s}}
//	  - {when: {moved: 50%}, for: 8s, cut: {a: plane-1, b: ground}}
//	expect:                  # bounds on any number in the report
//	  calls.dropped: {max: 0}
//	  groups.gulf.voice_gap_ms.p99: {max: 30}
//
// The pools lie in 240.0.0.0/4, and hold at most 2^28 − 2 addresses in all. Each home gets a part of every anchor's pool, in proportion
// to its phones. Shares default to 0% and are exact on each core, to the nearest phone. `calls`, `local_calls` and `silent` exclude one
// another; `data` and `prepaid` are drawn independently. A local call is two phones and one call. Every phone that is not silent
// submits a usage record about every 10 s.
//
// # Events
//
// An event has `at` and one action. `every` repeats it, `times` times or else to the end. A fault lasts `for`, or else to the end. In
// place of `at`, a fault or an operator's action may have `when: {moved: 50%}`. It strikes when that share of the live phones of the
// preceding `move` in the list (of its first occurrence) have left the old core, and at the latest when the window closes. If `run_for`
// ends first, the run fails. Phones in calls move first, so a fault that is to meet their handovers needs a share below theirs.
//
// Where an action takes cores, it accepts a core, a range, a list of those, `ground`, `planes` or `all`. `phones` names a group
// (default: all). `share` (default 100%) is of the phones that the action would otherwise reach.
//
// The actions, with their fields:
//   - `move` (`from`, `to`, `window`, `notice`, `phones`, `share`): The phones that `from` covers are also covered by `to` from `at`
//     on, and lose `from` after `window` (default 10s). `to` is a core, weights (`{plane-2: 80, ground-1: 20}`), `next`, the following
//     core of the same kind, or `partner`: the first and the second swap, and so on. The source learns of it `notice` ahead: by default
//     from the start, and with `0s` never. A phone is moved at most once at one instant, from its best cover among `from`. A share
//     takes first the phones that are not leaving already.
//   - `cut` (`a`, `b`, `node`, `one_way`): The direct links between the two sets carry nothing (`one_way: true`: from `a` to `b`;
//     `one_way: reverse`: from `b` to `a`). `b: ground` is a feeder cut, and `b: all` cuts `a` off. `b` may also be `phones` or
//     `gateway`, which `all` leaves out. With a `node` (default `all`), only that node of each core in `a` is affected, and its links
//     to its own core stay. Nobody is told.
//   - `degrade` (`a`, `b`, `node`, `delay`, `loss`, `rate`, `reorder`): Extra delay, loss or a cap such as `20Mbit` on each of those
//     links, each way. The share `reorder` of the datagrams comes 40 ms late, behind later ones. The nodes that receive from a capped
//     link get equal shares of it.
//   - `stall` (`core`, `node`, `links`): The node's links to other processes, those of phones and far ends included, hold every
//     datagram both ways for `for`, and then deliver them in order. `links` (default 100%) is the share of them, drawn afresh each
//     time. `core: phones` picks a crowd.
//   - `lose` (`site`, `disk`): Every node at the site falls silent, refusing no connection, and is started again after `for`. `disk` is
//     `power_loss` (default) or `empty`.
//   - `kill` (`core`, `node`, `disk`): SIGKILL, and a restart after `for`. `disk` is `keep` (default), `power_loss`, `empty` or `old`.
//     Wiping or rolling back a majority at once is an invalid scenario.
//   - `pause` (`core`, `node`): SIGSTOP, and SIGCONT after `for`.
//   - `skew` (`core`, `node`, `by`): The node's wall clock jumps by `by`, such as `-30s`, and back after `for`.
//   - `slow_disk` (`core`, `node`, `delay`): Each sync takes `delay` longer.
//   - `full_disk`, `fail_disk` (`core`, `node`): Writes fail with ENOSPC, or syncs with EIO. The node may stop. After `for` it is
//     restarted without its unsynced writes.
//   - `replay` (`core`): A sample of up to 16,384 datagrams per node, of what the core sent from 3 s before each of its storms until
//     the window closed (and around attaches and detaches), is delivered again to the same receivers.
//   - `revoke`, `replan` (`phones`, `share`): Bars those subscribers, or gives them another plan, through the operator's API. With
//     `rate`, the new plan caps their data.
//   - `kill_gateway`, `stop_gateway` (`node` (default 0)): That node of every crowd's route loses its memory at once, or stops as it
//     does on SIGTERM. It starts again after `for`. The process that runs it stays.
//   - `kill_edge`, `stop_edge` (`core`, `member`): SIGKILL or SIGTERM to one member of each edge of those cores: `active` (default),
//     `mirror` or `all`. It starts again after `for`. A stop with `for: 0s` is a `baton restart` of the whole edge.
//   - `lose_edge` (`core`, `member`): That member falls silent, and starts again after `for` without its shared memory and its disk.
//   - `pause_edge` (`core`, `member`): SIGSTOP, and SIGCONT after `for`.
//   - `cut_edge` (`core`, `member`): It runs on, and for `for` it hears nobody and nobody hears it.
//   - `reshape` (any of `lease`, `ground`, `planes`, `shards`, `replicas`, `address_pool`): Edits the federation file and runs
//     `baton apply`, again and again until it exits 0. It starts and stops nodes as needed. Events that are listed after it may name
//     the new cores. Cores and shards may also become fewer: the last go. `replicas` replaces every shard. Retired ground shards go on
//     running. A ground core's shards share its subscribers and its ranges. `ground` and `planes` cannot change beside `orbit`, and
//     neither they nor `replicas` beside `access: nr`.
//   - `credit` (`phones`, `share`, `bytes`): Sets the balance of prepaid subscribers, such as `20kB`. `0` stops their service.
//   - `attach` (`phones`, `share`, `over`, `core`): They attach, spread over `over`; one that has a session attaches anew. With `core`,
//     that core covers them from then on, and no other once `over` has passed.
//   - `detach` (`phones`, `share`, `over`, `core`): They detach. With `core`, only those that it covers.
//
// `node` is picked in each core named: `leader` (that of the busiest shard), `follower` (in that shard), `any` (default) or `all`.
// Nodes that are killed or paused already are passed over.
//
// Each kind of action carries on through a group where it last stopped, so four `revoke`s of 1% bar 4%. An `attach` reaches the same
// phones as a `detach` of the same share.
//
// `power_loss` cuts every file back to its length at its last sync; creations and renames are kept. `old` is a copy taken with the node
// frozen, after the phones have attached and just before they dial.
//
// # Standard UEs
//
// A group with `access: nr` is 5G UEs. Each core that ever covers one gets an edge of two members on one host, and each crowd of them
// has a gNB at each such edge. They speak NAS, NGAP and GTP-U on real sockets, and share no procedure's code with the edge. SCTP goes
// in UDP, so no privilege is needed.
//
// They behave as follows:
//   - A gNB: Hands over its connected UEs in the first 30% of a move's window. It tries again every 500 ms. It forwards data through
//     the edges, but not voice. It releases a UE after 2 s without traffic. When its association ends it drops its UEs, and only then
//     dials again.
//   - A `conditional` UE: Sends and hears through its old gNB for 0.5 to 1.5 times that long after its command, and has left when the
//     window ends. No edge is told the time. What that gNB is sent afterwards is delivered only if the UE hears it.
//   - An idle UE: Reselects at a random time in the first 90% of the window, and tells nobody.
//   - A UE whose cover ends, or whose radio is cut for 1 s: Goes to the best other cell, and registers there if it was connected.
//   - A UE that is refused: Follows 3GPP's timers. A barred one stays off until an `attach`.
//   - The far end: Within 5 s of a window's end, sends one data packet to each of its UEs that has had none since, and repeats it every
//     3 s. That pages the idle ones.
//
// `radio`, `retune` and faults with `b: phones` lie between UE and gNB, where signalling is repeated until it gets through, and delays
// are exact unless the crowd is behind. With a `node` or a site, such a fault strikes that node's link to the edge. N2 and N3 have no
// delay. An edge's members share their sockets, so datagrams wait through a takeover, and no address moves. An edge is at its core:
// `in_plane` from a plane's nodes, or at a ground core's own site. It shares that core's cuts, and outlives its nodes and its site.
//
// # Sites
//
// There is a site for each ground core: `site-1` and so on. With three or more, the replicas of `ground-i` are at `site-i` and the
// sites that follow it. A plane has a feeder to every site, and far ends reach every site with no delay. A phone at `ground-i` is at
// `site-i`. Its radio outlives that site's nodes, and reaches the others with `terrestrial` more delay.
//
// A site or a range of them may stand wherever `cut` and `degrade` take cores, and means its nodes. `cut: {a: site-1, b: all}` leaves
// the site running, with only the links inside it.
//
// # Orbit
//
// An `orbit` section lets the orbit model produce moves, and cuts of feeders and crosslinks, beside the listed events. A plane's phones
// are spread over the cells that it serves at the start. In a real constellation most planes serve none then, so write `at: sky` for
// those that do. A sky that would leave phones without a satellite is refused.
//
// The keys are:
//   - `speed`: How many times faster the sky runs (default 1). Links, leases and voice stay in real time.
//   - `notice`: How far ahead the cores learn of a move (default: 3 minutes, divided by `speed`).
//   - `feeder_cuts`, `crosslink_cuts`: `false` leaves those outages out. They strike in batches, up to 200 ms after their time, and
//     nobody is told.
//   - `sky`, `shells`, `cells`, `stations` and the other keys: The constellation (default: the ring). `cells` and `stations` may name a
//     CSV or GeoJSON file, relative to the scenario.
//
// # Random faults
//
// `random: {every: 10s, faults: 3}` draws the run from the seed, in rounds of `every`. Each round has a move that fills it, foreseen or
// not, and `faults` draws from every other action, or from those that `actions: [cut, kill]` lists. A core has at most one node fault
// in a round, and none in the round after a disk was wiped or rolled back. Cores are cut off and restarted whole, so calls do drop, but
// every promise must hold. Link faults strike cores, single nodes and sites, with up to 800 ms of delay and 40% loss. Radios fade for
// up to 3 s, and stalls last up to 1.5 s. `lose` is drawn only where cores are spread over sites.
//
// # Variants
//
//	variants:
//	  no-fault: {}
//	  slow-phones:
//	    set: {links.retune: 50ms}                             # as --set does, and after it
//	    events: [{at: 3s, for: 4s, kill: {core: plane-1}}]    # after the scenario's own
//	axes:                                                     # optional: every variant under every combination
//	  radio: {near: {}, far: {links.radio: 25ms}}             # as --set does; a variant's own `set` comes last
//	  ground: {two: {}, three: {federation.ground: 3}}
//
// With axes, a variant's full name is like `no-fault.far.three`. An axis that a name leaves out has its first setting.
//
//	baton lab sweep scenarios/fault-table.yaml --out out --at-once 4 --only anchor
//
// `sweep` runs each variant whose name matches `--only` into `out/NAME`, and prints a Markdown table of their gaps, losses and
// failures. It takes `--set` too. Runs that share a machine disturb each other's timing, which the table's lag column shows.
//
// # Pods
//
// A footprint's calls are 125,000 datagrams a second on N3, which is more than many virtual networks pass. With `pods: N`, each core
// has N edges, and each footprint of standard UEs is in N parts. A pod is the parts and the edges with one number, of all the cores
// that exchange UEs. It runs on one `phones` host, so N3 stays on loopback. Move planes `to: partner`, and each pod has only two of
// them.
package scenario
