# One node each of the source, the target and the anchor pauses, again and again, while calls move. Both legs of a call can be struck at once.
seed: 14
federation: {ground: 2, planes: 3}
phones:
  - {name: gulf, count: 2000, at: plane-1, anchor: ground-1, calls: 50%, local_calls: 5%, data: 20%, prepaid: 30%}
run_for: 14s
events:
  - {at: 2s, move: {from: plane-1, to: plane-2, window: 10s}}
  - {at: 1s, every: 600ms, times: 20, for: 400ms, pause: {core: plane-1, node: any}}
  - {at: 1s, every: 600ms, times: 20, for: 400ms, pause: {core: plane-2, node: any}}
  - {at: 1s, every: 600ms, times: 20, for: 400ms, pause: {core: ground-1, node: any}}
expect:
  handovers.completed: {min: 2000}
  calls.dropped: {max: 0}
  frames.lost: {max: 15000} # 1%
  frames.duplicated: {max: 0}
