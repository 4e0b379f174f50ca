# What the old owner sent is delivered again after the phones have left it.
federation: {ground: 1, planes: 2, replicas: 1}
phones:
  - {name: few, count: 60, at: plane-1, calls: 20%, data: 50%}
run_for: 8s
events:
  - {at: 2s, move: {from: plane-1, to: plane-2, window: 3s}}
  - {at: 5s, replay: {core: plane-1}}
