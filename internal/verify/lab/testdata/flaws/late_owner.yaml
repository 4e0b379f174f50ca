# What the old owner sends arrives after what the next one does.
federation: {ground: 1, planes: 2, replicas: 1}
phones:
  - {name: few, count: 60, at: plane-1, calls: 100%}
run_for: 8s
events:
  - {at: 2s, move: {from: plane-1, to: plane-2, window: 3s}}
  - {at: 1s, for: 6s, degrade: {a: plane-1, b: all, delay: 600ms}}
