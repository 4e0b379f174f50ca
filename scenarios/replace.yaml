# Every shard is replaced by one of another size, and a ground core is retired, while calls go back and forth between two planes.
seed: 41
federation: {ground: 2, planes: 2, replicas: 1, shards: {ground: 1, plane: 1}}
subscribers: 40000
paced: true
phones:
  - {name: gulf, count: 2000, at: plane-1, anchor: ground-2, calls: 10%, local_calls: 1%, data: 20%, prepaid: 30%}
run_for: 66s
events:
  - {at: 3s, every: 12s, times: 5, move: {from: planes, to: next, window: 10s}}
  - {at: 2s, reshape: {replicas: 3}}
  - {at: 34s, reshape: {ground: 1}}
  - {at: 42s, for: 4s, kill: {core: ground-2, node: leader, disk: power_loss}}
  - {at: 43s, revoke: {phones: gulf, share: 1%}}
expect:
  reshape_s.count: {min: 2}
  reshape_s.max: {max: 30}
  handovers.completed: {min: 9900}
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
  revocation_ms.max: {max: 5000}
