federation: {ground: 1, planes: 2, replicas: 1}
phones:
  - {name: few, count: 40, at: plane-1}
run_for: 4s
events:
  - {at: 500ms, move: {from: plane-1, to: plane-2, window: 3s}}
