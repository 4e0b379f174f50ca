# A federation gains a ground core, pools, shards and a plane, and then gives up shards and that plane, while calls go on.
seed: 7
federation: {ground: 2, planes: 2, shards: {ground: 1, plane: 2}, address_pool: 6000}
paced: true
phones:
  - {name: moving, count: 8000, at: plane-1, calls: 10%, local_calls: 1%, data: 20%, prepaid: 30%}
  - {name: still, count: 3000, at: plane-2, calls: 10%, local_calls: 2%, data: 20%, prepaid: 30%}
  - {name: newcomers, count: 8000, at: plane-2, calls: 2%, data: 5%, attached: false} # the first pools have no room for them
run_for: 90s
events:
  - {at: 2s, every: 24s, times: 2, move: {from: plane-1, to: plane-2, phones: moving, window: 10s}}
  - {at: 4s, reshape: {ground: 3, planes: 3, shards: {ground: 2}, address_pool: 12000}}
  - {at: 5s, for: 4s, kill: {core: ground-1, node: leader, disk: power_loss}}
  - {at: 14s, move: {from: plane-2, to: plane-1, phones: moving, window: 10s}}
  - {at: 22s, attach: {phones: newcomers, over: 4s}}
  - {at: 28s, reshape: {shards: {plane: 1}}}
  - {at: 33s, for: 4s, kill: {core: plane-2, node: leader}}
  - {at: 50s, move: {from: plane-2, to: plane-3, phones: moving, window: 10s}}
  - {at: 62s, move: {from: plane-3, to: plane-1, phones: moving, window: 10s}}
  - {at: 66s, reshape: {planes: 2}}
expect:
  reshape_s.count: {min: 3}
  reshape_s.max: {max: 30}
  attach.count: {min: 19000}
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
