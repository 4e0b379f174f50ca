# Acknowledgements are lost, so phones repeat their texts, also to the next core.
federation: {ground: 2, planes: 2, replicas: 1}
texts_per_s: 200
phones:
  - {name: few, count: 500, at: plane-1}
run_for: 5s
events:
  - {at: 0s, degrade: {a: planes, b: phones, loss: 10%}}
  - {at: 500ms, move: {from: plane-1, to: plane-2, window: 4s}}
expect:
  texts.delivered: {min: 500}
  texts.failed: {max: 0}
