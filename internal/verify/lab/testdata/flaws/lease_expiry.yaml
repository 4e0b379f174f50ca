# A plane with calls on board is cut off for twice its lease.
federation: {ground: 1, planes: 1, replicas: 1, lease: 5s}
phones:
  - {name: few, count: 60, at: plane-1, local_calls: 20%}
run_for: 12s
events:
  - {at: 1s, for: 10s, cut: {a: plane-1, b: all}}
