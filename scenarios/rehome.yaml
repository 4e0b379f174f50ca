# Half of a home's million subscribers go to a new shard while a satellite sets over 25,000 of them.
seed: 43
federation: {ground: 1, planes: 2}
subscribers: 1000000
paced: true
phones:
  - {name: gulf, count: 25000, at: plane-1, calls: 10%, local_calls: 1%, data: 20%, prepaid: 30%}
run_for: 45s
events:
  - {at: 1s, reshape: {shards: {ground: 2}}}
  - {at: 5s, every: 12s, times: 3, move: {from: planes, to: next, phones: gulf, window: 10s}}
expect:
  reshape_s.count: {min: 1}
  reshape_s.max: {max: 30}
  handovers.completed: {min: 74000}
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
