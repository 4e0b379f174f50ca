# Two planes swap their standard UEs, in two pods whose gNBs do not batch.
seed: 6
federation: {ground: 1, planes: 2, replicas: 1}
pods: 2
phones:
  - {name: sky, access: nr, count: 60, at: plane-1..2, calls: 10%, data: 20%, batched: false}
run_for: 4s
events:
  - {at: 1s, move: {from: planes, to: partner, window: 2s}}
expect:
  nr.handovers: {min: 12}
  nr.associations_lost: {max: 0}
  handovers.completed: {min: 120}
  usage.unmetered_bytes: {max: 0}
