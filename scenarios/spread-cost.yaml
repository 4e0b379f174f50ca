# What spreading costs. Run it as it is, and with --set federation.spread=false.
seed: 3
federation: {ground: 3, planes: 1}
phones:
  - {name: town, count: 2000, at: ground-1, homes: ground-1, anchor: ground-1, calls: 10%, data: 20%, attached: false}
  - {name: ships, count: 2000, at: plane-1, homes: ground-1, anchor: ground-1, calls: 10%, data: 20%, attached: false}
run_for: 30s
events:
  - {at: 1s, attach: {over: 5s}}
  - {at: 15s, revoke: {share: 5%}}
expect:
  calls.dropped: {max: 0}
