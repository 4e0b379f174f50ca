# Three to four times the calls that an edge carries on a sixth of a processor, and as many other UEs. See starved_test.go.
seed: 792
federation: {ground: 1, planes: 3, shards: {ground: 1, plane: 1}}
phones:
  - {name: settled, access: nr, count: 200, at: plane-3, calls: 100%, data: 20%, prepaid: 30%}
  - {name: arriving, access: nr, count: 1000, at: plane-1..2, calls: 100%, data: 20%, prepaid: 30%}
  - {name: idle, access: nr, count: 1000, at: plane-1..2, data: 20%, prepaid: 30%}
  - {name: urgent, access: nr, count: 10, at: plane-3, calls: 100%, emergency: true, attached: false}
  - {name: barred, access: nr, count: 100, at: plane-3, data: 50%}
run_for: 24s
events:
  - {at: 3s, move: {from: plane-1..2, to: plane-3, window: 10s}}
  - {at: 5s, attach: {phones: urgent, over: 8s}}
  - {at: 5s, every: 1s, times: 10, revoke: {phones: barred, share: 10%}}
expect:
  groups.settled.calls.dropped: {max: 0}
  groups.urgent.calls.clear: {min: 10}
  handovers.stranded: {max: 0}
  sessions.reattached: {max: 0}
  revocation_ms.max: {max: 5000}
