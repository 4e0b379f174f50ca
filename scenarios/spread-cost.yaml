# What spreading costs. Compare with --set federation.spread=false, and try --set phones.town.at=plane-1.
seed: 3
federation: {ground: 3, planes: 1}
phones:
  - {name: town, count: 2000, at: ground-1, homes: ground-1, anchor: ground-1, calls: 10%, data: 20%, attached: false}
run_for: 20s
events:
  - {at: 1s, attach: {over: 5s}}
  - {at: 15s, revoke: {share: 5%}}
expect:
  calls.dropped: {max: 0}
