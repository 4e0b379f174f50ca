# A whole footprint switches on at once beside calls in progress, then detaches and does it again. The calls come first.
seed: 10
federation: {ground: 2, planes: 1}
phones:
  - {name: talking, count: 1000, at: plane-1, calls: 100%}
  - {name: rush, count: 25000, at: plane-1, attached: false}
run_for: 25s
events:
  - {at: 2s, attach: {phones: rush}}
  - {at: 12s, detach: {phones: rush, over: 1s}}
  - {at: 15s, attach: {phones: rush}}
expect:
  attach.count: {min: 51000}
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
