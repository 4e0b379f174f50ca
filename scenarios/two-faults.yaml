# With one node of each shard dead, another restarts: with its own disk, an old one and an empty one.
seed: 7
federation: {ground: 1, planes: 2}
phones:
  - {name: gulf, count: 5000, at: plane-1, calls: 10%, data: 20%, prepaid: 30%}
run_for: 40s
events:
  - {at: 2s, kill: {core: ground-1, node: follower}}
  - {at: 2s, kill: {core: plane-1, node: follower}}
  - {at: 7s, for: 500ms, kill: {core: ground-1, node: leader}}
  - {at: 7s, for: 500ms, kill: {core: plane-1, node: leader}}
  - {at: 14s, for: 500ms, kill: {core: ground-1, node: follower, disk: old}}
  - {at: 14s, for: 500ms, kill: {core: plane-1, node: follower, disk: old}}
  - {at: 20s, move: {from: plane-1, to: plane-2, window: 15s}}
  - {at: 21s, for: 500ms, kill: {core: ground-1, node: leader, disk: empty}}
  - {at: 21s, for: 500ms, kill: {core: plane-1, node: leader, disk: empty}}
expect:
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
