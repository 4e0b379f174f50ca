# A plane acknowledges usage that it cannot yet pass on, and then loses power.
federation: {ground: 1, planes: 1, replicas: 1}
phones:
  - {name: few, count: 200, at: plane-1}
run_for: 8s
events:
  - {at: 0s, for: 5s, cut: {a: plane-1, b: all}}
  - {at: 4s, for: 1s, kill: {core: plane-1, node: all, disk: power_loss}}
