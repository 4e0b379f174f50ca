# Two replicas save usage while the third is away. One of them comes back with an old disk,
# the other dies, and the two that know nothing of that usage are a majority.
federation: {ground: 1, planes: 1}
phones:
  - {name: few, count: 200, at: plane-1}
run_for: 14s
events:
  - {at: 0s, for: 12s, cut: {a: plane-1, b: all}}
  - {at: 0s, for: 6s, kill: {core: plane-1, node: follower}}
  - {at: 4s, for: 2s, kill: {core: plane-1, node: follower, disk: old}}
  - {at: 4200ms, for: 7s, kill: {core: plane-1, node: leader}}
