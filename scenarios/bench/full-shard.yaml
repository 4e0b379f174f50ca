# One shard carries 5,000 calls, and is offered 15,000 more. Whether or not it has room, the first must not suffer. Read groups.first and groups.late.
seed: 25
federation: {ground: 2, planes: 1, shards: {ground: 1, plane: 1}}
phones:
  - {name: first, count: 5000, at: plane-1, anchor: ground-1, calls: 100%}
  - {name: late, count: 15000, at: plane-1, anchor: ground-2, calls: 100%, attached: false}
run_for: 15s
events:
  - {at: 1s, attach: {phones: late, over: 6s}}
expect:
  groups.first.calls.dropped: {max: 0}
