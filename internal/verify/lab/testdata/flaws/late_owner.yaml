# The old owner's links hold its uplink while the phones leave, and deliver it after the next owner's.
federation: {ground: 1, planes: 2, replicas: 1}
phones:
  - {name: few, count: 60, at: plane-1, calls: 100%}
run_for: 8s
events:
  - {at: 2s, move: {from: plane-1, to: plane-2, window: 3s}}
  - {at: 2100ms, for: 1s, stall: {core: plane-1, node: all}}
