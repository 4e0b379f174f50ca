# growth.yaml, with the three faults of tidewater-faults.yaml and a 21st ground core that joins beside the storm. It needs many machines.
seed: 5
federation: {ground: 20, planes: 280, shards: {ground: 2, plane: 1}, bundle: 4ms}
subscribers: 40000000
sizing: {crowd_frames: 250000, crowd_phones: 72000}
paced: true
phones:
  - {name: sky, count: 17858, at: plane-1..280, calls: 2%, data: 20%, prepaid: 30%}
run_for: 70s
events:
  - {at: 8s, reshape: {ground: 21}}
  - {at: 15s, revoke: {phones: sky, share: 1%}}
  - {at: 20s, move: {from: planes, to: next, window: 10s}}
  - {at: 20600ms, for: 6s, kill: {core: plane-3, node: leader, disk: power_loss}}
  - {at: 21200ms, for: 6s, cut: {a: plane-17, b: ground}}
  - {at: 21700ms, for: 3s, pause: {core: plane-30, node: follower}}
expect:
  reshape_s.count: {min: 1}
  calls.count: {min: 99900}
  calls.dropped: {max: 0}
  handovers.completed: {min: 4950000}
  handovers.stranded: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
  storm_s.max: {max: 10}
  revocation_ms.max: {max: 5000}
