# Every direction of transfer: split over two targets, unforeseen, and back to back.
seed: 12
federation: {ground: 2, planes: 3}
phones:
  - {name: fleet, count: 5000, at: plane-1, calls: 10%, local_calls: 4%, data: 20%, prepaid: 30%}
run_for: 30s
events:
  - {at: 2s, move: {from: plane-1, to: {plane-2: 60, ground-1: 40}, window: 4s}}
  - {at: 6s, move: {from: ground-1, to: ground-2, window: 4s}}
  - {at: 6s, move: {from: plane-2, to: plane-3, window: 4s, notice: 0s}}
  - {at: 10s, move: {from: ground-2, to: plane-3, window: 4s, notice: 0s}}
  - {at: 14s, every: 3s, times: 4, move: {from: planes, to: next, window: 3s}}
expect:
  handovers.completed: {min: 32000}
  handovers.stranded: {max: 0}
  calls.dropped: {max: 0}
  frames.duplicated: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
