# Feeders fail in mid-handover: the source's, the target's one way, then both flapping. Detours over the third plane save every call.
seed: 7
federation: {ground: 2, planes: 4}
phones:
  - {name: gulf, count: 25000, at: plane-1, homes: {ground-1: 70, ground-2: 30}, calls: 10%, local_calls: 1%, data: 20%, prepaid: 30%}
run_for: 45s
events:
  - {at: 4s, move: {from: plane-1, to: plane-2, window: 10s}}
  - {when: {moved: 30%}, for: 8s, cut: {a: plane-1, b: ground}}
  - {at: 17s, move: {from: plane-2, to: plane-3, window: 10s}}
  - {when: {moved: 20%}, for: 4s, cut: {a: ground, b: plane-3, one_way: true}}
  - {when: {moved: 60%}, for: 4s, cut: {a: plane-2, b: ground, one_way: true}}
  - {at: 30s, move: {from: plane-3, to: plane-4, window: 10s}}
  - {when: {moved: 5%}, for: 700ms, every: 1500ms, times: 6, cut: {a: plane-3..4, b: ground}}
expect:
  handovers.completed: {min: 75000}
  handovers.stranded: {max: 0}
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
