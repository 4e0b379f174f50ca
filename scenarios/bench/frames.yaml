# Voice and little else: 500,000 frames a second, each through a serving core and an anchor. Read cost.node_cpu_s.
seed: 22
federation: {ground: 1, planes: 1, shards: {ground: 1, plane: 1}}
phones:
  - {name: all, count: 5000, at: plane-1, calls: 100%}
run_for: 15s
expect:
  calls.dropped: {max: 0}
