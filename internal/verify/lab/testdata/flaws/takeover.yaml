# An edge's active member dies under calls.
seed: 3
federation: {ground: 1, planes: 1}
phones:
  - {name: few, count: 20, at: plane-1, calls: 100%}
run_for: 3s
events:
  - {at: 1700ms, for: 500ms, lose_edge: {core: plane-1}}
