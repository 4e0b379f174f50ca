# The source dies just as a window opens that nobody foresaw, so no grant is staged and every phone goes through the home.
seed: 3
federation: {ground: 3, planes: 2}
links: {retune: 20ms}
phones:
  - {name: gulf, count: 5000, at: plane-1, homes: {ground-1: 60, ground-2: 30, ground-3: 10}, calls: 10%, local_calls: 1%, data: 20%, prepaid: 30%}
run_for: 12s
events:
  - {at: 2s, move: {from: plane-1, to: plane-2, window: 20s, notice: 0s}}
  - {at: 2s, kill: {core: plane-1, node: all}, for: 5s}
expect:
  calls.dropped: {max: 0}
