# Over a million texts, at 10,000 a second, through three storms, two planes that are cut off for longer than their leases, and the deaths
# of leaders in orbit and at home. None that was acknowledged is lost, doubled or out of order, and each is billed once.
seed: 44
federation: {ground: 3, planes: 4, lease: 15s}
texts_per_s: 10000
phones:
  - {name: gulf, count: 25000, at: plane-1, homes: {ground-1: 60, ground-2: 30, ground-3: 10}, calls: 4%, prepaid: 30%}
  - {name: leaving, count: 5000, at: plane-3}
  - {name: staying, count: 5000, at: plane-4}
run_for: 105s
events:
  - {at: 5s, move: {from: plane-1, to: plane-2, window: 10s, phones: gulf}}
  - {when: {moved: 5%}, for: 4s, kill: {core: plane-2, node: leader, disk: power_loss}}
  - {at: 22s, for: 5s, kill: {core: ground-1, node: leader, disk: power_loss}}
  - {at: 30s, for: 30s, cut: {a: plane-4, b: all}}
  - {at: 35s, move: {from: plane-3, to: plane-1, window: 10s, phones: leaving}}
  - {when: {moved: 5%}, for: 25s, cut: {a: plane-3, b: all}}
  - {at: 61s, for: 5s, kill: {core: ground-2, node: leader}}
  - {at: 80s, move: {from: plane-2, to: plane-1, window: 10s, phones: gulf}}
  - {when: {moved: 5%}, for: 5s, kill: {core: ground-1, node: leader}}
  - {when: {moved: 30%}, for: 4s, cut: {a: plane-2, b: ground}}
expect:
  texts.acknowledged: {min: 1000000}
  texts.delivered: {min: 1000000}
  texts.failed: {max: 0}
  texts.waiting: {max: 0}
  calls.dropped: {max: 0}
  groups.gulf.storm_s.max: {max: 10}
  handovers.stranded: {max: 0}
