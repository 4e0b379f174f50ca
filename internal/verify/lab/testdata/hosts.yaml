seed: 2
federation: {ground: 1, planes: 2}
sizing: {crowd_phones: 100}
phones:
  - {name: gulf, count: 200, at: plane-1, calls: 5%, data: 20%}
run_for: 10s
events:
  - {at: 1s, move: {from: plane-1, to: plane-2, window: 8s}}
  - {when: {moved: 50%}, for: 2s, cut: {a: plane-1, b: ground}}
  - {at: 7s, replan: {share: 10%}}
  - {at: 9s, for: 500ms, pause: {core: plane-1, node: leader}}
expect:
  handovers.completed: {min: 200}
  usage.acknowledged: {min: 150}
  revocation_ms.count: {min: 20}
