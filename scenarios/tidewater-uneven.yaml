# Tidewater's peak as it would really come: 950,000 phones and 101,000 calls, on planes and homes that are far from alike.
# All planes set twice, three of them onto ground cores, and four faults strike the second storm. It needs many machines.
#
# Its 192 nodes and 94 crowds each need a machine of 3 processors.
seed: 15
federation: {ground: 6, planes: 40, shards: {ground: 4, plane: 1}}
subscribers: 4000000
phones:
  - {name: coast, count: 40000, at: plane-1..6, homes: {ground-1: 60, ground-2: 25, ground-3: 15}, calls: 16%, local_calls: 1%, data: 20%, prepaid: 30%}
  - {name: inland, count: 30000, at: plane-7..20, homes: {ground-1: 35, ground-2: 25, ground-3: 15, ground-4: 15, ground-5: 10}, calls: 11%, data: 20%, prepaid: 30%}
  - {name: ocean, count: 15000, at: plane-21..38, homes: {ground-1: 30, ground-4: 20, ground-5: 20, ground-6: 30}, calls: 4%, data: 20%, prepaid: 30%, silent: 1%}
  - {name: storm, count: 10000, at: plane-39..40, homes: {ground-2: 100}, calls: 22%, local_calls: 2%, data: 20%, prepaid: 30%}
run_for: 55s
events:
  - {at: 10s, revoke: {phones: inland, share: 1%}}
  - {at: 15s, move: {from: planes, to: next, window: 10s}}
  - {at: 35s, move: {from: plane-3, to: {ground-1: 80, plane-4: 20}, window: 10s}}
  - {at: 35s, move: {from: plane-12, to: ground-3, window: 10s}}
  - {at: 35s, move: {from: plane-30, to: ground-6, window: 10s}}
  - {at: 35s, move: {from: [plane-1..2, plane-4..11, plane-13..29, plane-31..40], to: next, window: 10s}}
  - {at: 35500ms, for: 6s, kill: {core: plane-5, node: leader, disk: power_loss}}
  - {at: 36s, for: 8s, cut: {a: plane-7, b: ground}}
  - {at: 36500ms, for: 6s, kill: {core: ground-1, node: leader, disk: power_loss}}
  - {at: 37s, for: 5s, pause: {core: ground-3, node: follower}}
expect:
  calls.count: {min: 100000}
  calls.dropped: {max: 0}
  voice_gap_ms.p999: {max: 50}
  handovers.completed: {min: 1880000}
  handovers.stranded: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
  storm_s.max: {max: 10}
  revocation_ms.max: {max: 5000}
