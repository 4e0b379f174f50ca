# Four times the calls that a plane carries on a quarter of a processor, and its leader dies. See starved_test.go.
seed: 95
federation: {ground: 1, planes: 2, shards: {ground: 1, plane: 1}}
phones:
  - {name: settled, count: 400, at: plane-2, calls: 100%, data: 20%, prepaid: 30%}
  - {name: arriving, count: 4200, at: plane-1, calls: 100%, data: 20%, prepaid: 30%}
  - {name: urgent, count: 10, at: plane-2, calls: 100%, emergency: true, attached: false}
  - {name: barred, count: 100, at: plane-2, data: 100%}
run_for: 20s
events:
  - {at: 3s, move: {from: plane-1, to: plane-2, window: 10s}}
  - {at: 5s, attach: {phones: urgent, over: 8s}}
  - {at: 5s, every: 1s, times: 10, revoke: {phones: barred, share: 10%}}
  - {at: 7s, for: 8s, kill: {core: plane-2, node: leader}}
expect:
  groups.settled.calls.dropped: {max: 0}
  groups.urgent.calls.clear: {min: 10}
  handovers.stranded: {max: 0}
  sessions.reattached: {max: 0}
  revocation_ms.max: {max: 5000}
