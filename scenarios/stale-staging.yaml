# Contexts sit staged at eight planes while bars, plan changes and empty balances land before, at and inside the storm.
seed: 8
federation: {ground: 2, planes: 8}
phones:
  - {name: sky, count: 3000, at: planes, calls: 5%, data: 20%, prepaid: 30%}
run_for: 30s
events:
  - {at: 5s, every: 2500ms, times: 7, revoke: {share: 1%}}
  - {at: 6s, every: 3s, times: 6, replan: {share: 20%}}
  - {at: 7s, every: 5s, times: 3, credit: {share: 10%, bytes: 0}}
  - {at: 9s, credit: {share: 20%, bytes: 30kB}}
  - {at: 15s, move: {from: planes, to: next, window: 10s}}
  - {when: {moved: 50%}, revoke: {share: 2%}}
  - {at: 26s, replay: {core: planes}}
expect:
  handovers.stranded: {max: 0}
  calls.dropped: {max: 0}
  revocation_ms.count: {min: 20000}
  revocation_ms.max: {max: 5000}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
