# No bound here is on a time, so a slow machine passes too.
seed: 1
federation: {ground: 1, planes: 2}
subscribers: 1000
phones:
  - {name: gulf, count: 200, at: plane-1, calls: 5%, local_calls: 2%, data: 20%, prepaid: 30%, silent: 2%}
  - {name: late, count: 20, at: ground-1, attached: false}
run_for: 18s
events:
  - {at: 0s, skew: {core: plane-2, node: all, by: -30s}}
  - {at: 0s, revoke: {phones: gulf, share: 5%}}
  - {at: 1s, move: {from: plane-1, to: plane-2, window: 6s}}
  - {when: {moved: 20%}, for: 2s, cut: {a: plane-1, b: ground}}
  - {when: {moved: 50%}, for: 1s, kill: {core: plane-2, node: leader, disk: old}}
  - {at: 2s, attach: {phones: late, over: 1s}}
  - {at: 5s, for: 1s, kill: {core: ground-1, node: leader, disk: power_loss}}
  - {at: 7s, replay: {core: plane-1}}
  - {at: 8s, replan: {phones: gulf, share: 20%}}
  - {at: 8s, credit: {share: 20%, bytes: 0}}
  - {at: 8s, for: 1s, full_disk: {core: plane-1, node: follower}}
  - {at: 10s, move: {from: plane-2, to: {plane-1: 3, ground-1: 1}, window: 7s, notice: 0s}}
  - {when: {moved: 10%}, for: 2s, pause: {core: plane-2, node: leader}}
  - {at: 11s, for: 2s, slow_disk: {core: ground-1, node: follower, delay: 200ms}}
  - {at: 12s, degrade: {a: plane-1, b: phones, delay: 20ms, loss: 2%}}
  - {at: 14s, detach: {phones: late, share: 50%}}
expect:
  attach.count: {min: 220, max: 220}
  handovers.completed: {min: 350}
  handovers.stranded: {max: 0}
  usage.acknowledged: {min: 200}
  revocation_ms.count: {min: 40}
  promises.stale_rejected.checked: {min: 100}
