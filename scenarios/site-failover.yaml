# A site goes while its subscribers attach, move and are barred. Each must go on within 2 s.
seed: 5
federation: {ground: 3, planes: 2}
phones:
  - {name: gulf, count: 2000, at: plane-1, homes: ground-1, anchor: ground-1, calls: 10%, data: 20%}
  - {name: town, count: 1000, at: ground-1, homes: ground-1, anchor: ground-1, calls: 10%, data: 20%}
  - {name: evacuees, count: 1000, at: plane-2, homes: ground-1, anchor: ground-1, data: 30%, attached: false}
  - {name: shelter, count: 1000, at: ground-1, homes: ground-1, anchor: ground-1, data: 30%, attached: false}
run_for: 30s
events:
  - {at: 3s, attach: {phones: evacuees, over: 8s}}
  - {at: 3s, attach: {phones: shelter, over: 8s}}
  - {at: 4s, move: {from: plane-1, to: plane-2, window: 4s}}
  - {at: 4s, move: {from: ground-1, to: plane-2, phones: town, window: 4s}}
  - {at: 5s, for: 12s, lose: {site: site-1}}
  - {at: 5050ms, revoke: {phones: gulf, share: 2%}}
expect:
  calls.dropped: {max: 0}
  handovers.resumed: {max: 0}
  attach_ms.max: {max: 2000}
  revocation_ms.max: {max: 2000}
