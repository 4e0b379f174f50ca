# Three gateway nodes share a route. One is stopped and started again, which costs nothing, and then another dies.
seed: 1
federation: {ground: 3, planes: 1, gateways: 3}
phones:
  - {name: gulf, count: 300, at: plane-1, calls: 60%, data: 30%}
run_for: 14s
events:
  - {at: 2s, for: 3s, stop_gateway: {node: 0}}
  - {at: 8s, for: 3s, kill_gateway: {node: 1}}
expect:
  calls.longest_silence_ms: {max: 150}
  frames.duplicated: {max: 0}
  data.duplicated: {max: 0}
