# The first pool has no room for the newcomers, and the move is to a plane that is added on the way.
seed: 1
federation: {ground: 1, planes: 1, replicas: 1, address_pool: 40}
phones:
  - {name: gulf, count: 40, at: plane-1, data: 20%}
  - {name: newcomers, count: 60, at: plane-1, data: 50%, attached: false}
run_for: 24s
events:
  - {at: 0s, reshape: {ground: 2, planes: 2, shards: {ground: 2, plane: 2}, address_pool: 60}}
  - {at: 16s, attach: {phones: newcomers}}
  - {at: 16s, move: {from: plane-1, to: next, phones: gulf, window: 6s}}
expect:
  reshape_s.count: {min: 1}
  attach.count: {min: 100}
  handovers.completed: {min: 40}
