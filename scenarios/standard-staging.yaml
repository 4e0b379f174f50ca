# Plans change and credit runs out while standard UEs' contexts are staged and moving, and then a target is cut off from every core.
seed: 68
federation: {ground: 3, planes: 3}
links: {retune: 20ms}
phones:
  - {name: gulf, access: nr, count: 9000, at: plane-1, homes: {ground-1: 60, ground-2: 30, ground-3: 10}, calls: 10%, local_calls: 1%, data: 20%, prepaid: 30%}
  - {name: low, access: nr, count: 1000, at: plane-1, calls: 40%, data: 50%, prepaid: 100%}
run_for: 44s
events:
  - {at: 3s, credit: {phones: low, share: 50%, bytes: 20kB}}
  - {at: 4s, move: {from: plane-1, to: plane-2, window: 10s}}
  - {when: {moved: 2%}, replan: {phones: gulf, share: 30%}}
  - {when: {moved: 4%}, revoke: {phones: gulf, share: 1%}}
  - {at: 18s, credit: {phones: low, bytes: 15kB}}
  - {at: 20s, move: {from: plane-2, to: plane-3, window: 20s}}
  - {at: 17s, for: 9s, cut: {a: plane-3, b: all}}
  - {at: 27s, credit: {phones: low, bytes: 10kB}}
expect:
  handovers.completed: {min: 17800}
  handovers.stranded: {max: 0}
  groups.gulf.calls.dropped: {max: 0}   # the other group runs out of credit
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  prepaid.overspent_bytes: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
  usage.undelivered_bytes: {max: 0}
  revocation_ms.max: {max: 5000}
