# 200 ms round trips to the ground, 2% loss on every link, and a thin feeder during the second storm.
seed: 9
federation: {ground: 2, planes: 3}
links: {radio: 8ms, feeder: 100ms, crosslink: 30ms, jitter: 5ms, loss: 2%}
phones:
  - {name: gulf, count: 10000, at: plane-1, calls: 2%, local_calls: 1%, data: 20%, prepaid: 30%}
run_for: 35s
events:
  - {at: 5s, move: {from: plane-1, to: plane-2, window: 10s}}
  - {at: 12s, revoke: {share: 1%}}
  - {at: 17s, for: 15s, degrade: {a: plane-2..3, b: ground, rate: 20Mbit}}
  - {at: 20s, move: {from: plane-2, to: plane-3, window: 10s, notice: 3s}}
expect:
  handovers.completed: {min: 19800}
  handovers.stranded: {max: 0}
  calls.dropped: {max: 0}
  revocation_ms.max: {max: 5000}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
