# A footprint attaches at once, and nothing else happens. Divide attach.count by cost.node_cpu_s.
seed: 21
federation: {ground: 1, planes: 1}
phones:
  - {name: all, count: 25000, at: plane-1, attached: false}
run_for: 3s
events:
  - {at: 0s, attach: {phones: all}}
expect:
  attach.count: {min: 25000}
