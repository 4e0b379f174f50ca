# One pair of planes of standard-peak.yaml, with its faults. It can fail the peak, and cannot pass it. It is laid out for 15 hosts of nodes and 3 of phones.
seed: 65
federation: {ground: 3, planes: 2, bundle: 3ms, shards: {ground: 1, plane: 1}}
subscribers: 200000
pods: 3
links: {retune: 20ms}
phones:
  - {name: sky, access: nr, count: 25000, at: plane-1..2, homes: {ground-1: 55, ground-2: 30, ground-3: 15}, calls: 9.5%, local_calls: 1%, data: 20%, prepaid: 30%}
run_for: 30s
events:
  - {at: 9s, revoke: {phones: sky, share: 0.1%}}
  - {at: 14s, move: {from: planes, to: partner, window: 10s}}
  - {at: 14600ms, for: 6s, kill: {core: plane-1, node: leader, disk: power_loss}}
expect:
  calls.count: {min: 5000}
  handovers.completed: {min: 49900}
  handovers.stranded: {max: 0}
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
  usage.undelivered_bytes: {max: 0}
  voice_gap_ms.p999: {max: 50}
  storm_s.max: {max: 10}
  revocation_ms.max: {max: 5000}
variants: # the peak's other faults, each in place of that one, since there they strike other planes' calls
  feeder: {set: {events.2: {at: 15200ms, for: 6s, cut: {a: plane-1, b: ground}}}}
  follower: {set: {events.2: {at: 15700ms, for: 3s, pause: {core: plane-2, node: follower}}}}
