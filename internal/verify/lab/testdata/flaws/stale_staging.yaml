# Plans change while the contexts are staged at the target.
federation: {ground: 1, planes: 2, replicas: 1}
phones:
  - {name: few, count: 100, at: plane-1}
run_for: 9s
events:
  - {at: 3s, replan: {share: 50%}}
  - {at: 5s, move: {from: plane-1, to: plane-2, window: 3s}}
