# Standard UEs in two crowds: a storm through a dead leader and a cut feeder, the operator's changes, and edges that restart.
seed: 4
federation: {ground: 1, planes: 2}
links: {retune: 20ms}
sizing: {crowd_phones: 100}
phones:
  - {name: gulf, access: nr, count: 200, at: plane-1, calls: 5%, local_calls: 4%, data: 20%, prepaid: 30%, silent: 2%}
run_for: 15s
events:
  - {at: 1s, move: {from: plane-1, to: {plane-2: 80, ground-1: 20}, window: 6s}}
  - {when: {moved: 2%}, for: 2s, kill: {core: plane-2, node: leader, disk: power_loss}}
  - {when: {moved: 50%}, for: 2s, cut: {a: plane-1, b: ground}}
  - {at: 8s, revoke: {share: 3%}}
  - {at: 8s, replan: {share: 10%}}
  - {at: 8s, credit: {share: 10%, bytes: 0}}
  - {at: 8s, detach: {share: 3%}}
  - {at: 9s, attach: {share: 3%}}
  - {at: 10s, for: 0s, stop_edge: {core: ground-1}}
  - {at: 11s, for: 0s, kill_edge: {core: plane-2, member: all}}
expect:
  nr.handovers: {min: 18}
  nr.associations_lost: {max: 0}
  nr.pages: {min: 130}
  handovers.completed: {min: 190}
  handovers.stranded: {max: 0}
  sessions.reattached: {max: 0}
  revocation_ms.count: {min: 20}
  usage.unmetered_bytes: {max: 0}
  cost.edge_processes: {min: 3}
  cost.edge_cpu_s: {min: 0.01}
