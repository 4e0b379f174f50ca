# One node at a time has a slow, full, failing, empty or old disk, or a wrong clock, while the phones go round.
seed: 14
federation: {ground: 1, planes: 2}
phones:
  - {name: gulf, count: 5000, at: plane-1, calls: 10%, data: 20%, prepaid: 30%}
run_for: 50s
events:
  - {at: 2s, every: 8s, times: 6, move: {from: planes, to: next, window: 6s}}
  - {at: 3s, for: 4s, slow_disk: {core: plane-1, node: leader, delay: 500ms}}
  - {at: 11s, for: 3s, full_disk: {core: plane-2, node: leader}}
  - {at: 19s, for: 3s, fail_disk: {core: ground-1, node: leader}}
  - {at: 27s, for: 2s, kill: {core: plane-1, node: leader, disk: empty}}
  - {at: 35s, for: 2s, kill: {core: ground-1, node: leader, disk: old}}
  - {at: 40s, skew: {core: plane-2, node: all, by: -30s}}
  - {at: 41s, skew: {core: ground-1, node: leader, by: 1h}}
expect:
  handovers.completed: {min: 30000}
  handovers.stranded: {max: 0}
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
