# A plane is cut off for ten minutes, and then drains its usage while calls go on, on board and through the same home.
seed: 24
federation: {ground: 1, planes: 2, lease: 15m}
phones:
  - {name: away, count: 25000, at: plane-1, local_calls: 2%}
  - {name: near, count: 2500, at: plane-2, calls: 40%}
run_for: 640s
events:
  - {at: 5s, for: 600s, cut: {a: plane-1, b: all}}
expect:
  calls.dropped: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
