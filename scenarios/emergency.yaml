# Four times a shard's budget are dialling. One call in a hundred is for an emergency, from a phone with no credit.
# Some must attach first, and some are handed over. Every one is clear, also when a node dies.
seed: 112
federation: {ground: 1, planes: 3, shards: {ground: 1, plane: 1}, capacity: {calls: 1000}}
phones:
  - {name: surge, count: 3960, at: plane-1, calls: 100%, prepaid: 30%, attached: false}
  - {name: dialling, count: 20, at: plane-1, calls: 100%, emergency: true, attached: false}
  - {name: arriving, count: 20, at: plane-2, calls: 100%, emergency: true}
run_for: 16s
events:
  - {at: 1s, attach: {phones: surge, over: 3s}}
  - {at: 3s, attach: {phones: dialling, over: 3s}}
  - {at: 6s, revoke: {phones: arriving, share: 50%}}
  - {at: 7s, move: {from: plane-2, to: plane-1, window: 3s}}
  - {at: 12s, for: 2s, kill: {core: plane-1, node: any}}
expect:
  groups.dialling.calls.clear: {min: 20}
  groups.arriving.calls.clear: {min: 20}
  groups.surge.calls.clear: {min: 900}
  attach.unanswered: {max: 0}
