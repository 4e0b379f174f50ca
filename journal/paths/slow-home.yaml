seed: 33
federation: {ground: 1, planes: 2}
links: {retune: 20ms}
phones:
  - {name: gulf, access: nr, count: 20000, at: plane-1, calls: 2%, data: 2%, prepaid: 30%}
run_for: 24s
events:
  - {at: 10s, move: {from: plane-1, to: plane-2, window: 4s}}
expect:
  calls.dropped: {max: 0}
  storm_s.max: {max: 4}
