# A plane sets onto five ground cells, which parts many calls between phones. Then one site is cut off, and later another is lost.
seed: 22
federation: {ground: 5, planes: 2}
phones:
  - {name: gulf, count: 1200, at: plane-1, calls: 40%, local_calls: 40%, data: 30%}
run_for: 20s
events:
  - {at: 1s, move: {from: plane-1, to: {ground-1: 20, ground-2: 20, ground-3: 20, ground-4: 20, ground-5: 20}, window: 4s}}
  - {at: 6s, for: 3s, cut: {a: site-1, b: all}}
  - {at: 16s, for: 3s, lose: {site: site-3}}
expect:
  calls.dropped: {max: 0}
  frames.lost: {max: 0}
