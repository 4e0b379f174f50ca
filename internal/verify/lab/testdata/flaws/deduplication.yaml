# Acknowledgements are lost, so phones repeat their records, also to the next core.
federation: {ground: 1, planes: 2, replicas: 1}
phones:
  - {name: few, count: 500, at: plane-1}
run_for: 8s
events:
  - {at: 0s, degrade: {a: planes, b: phones, loss: 20%}}
  - {at: 1s, move: {from: plane-1, to: plane-2, window: 6s}}
