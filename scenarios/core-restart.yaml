# Every node of a core loses power at once: first the serving plane, then a home in mid-storm. Calls drop; nothing else is lost.
seed: 11
federation: {ground: 2, planes: 2}
phones:
  - {name: gulf, count: 25000, at: plane-1, calls: 2%, data: 20%, prepaid: 30%}
run_for: 45s
events:
  - {at: 11s, for: 2s, kill: {core: plane-1, node: all, disk: power_loss}}
  - {at: 22s, move: {from: plane-1, to: plane-2, window: 10s}}
  - {when: {moved: 40%}, for: 2s, kill: {core: ground-1, node: all, disk: power_loss}}
expect:
  handovers.completed: {min: 25000}
  handovers.stranded: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
