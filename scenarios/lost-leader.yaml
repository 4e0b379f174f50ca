# One storm, in which the target's leader dies while the calls are moving.
seed: 5
federation: {ground: 2, planes: 2}
phones:
  - {name: gulf, count: 25000, at: plane-1, homes: {ground-1: 70, ground-2: 30}, calls: 10%, data: 20%, prepaid: 30%}
run_for: 16s
events:
  - {at: 4s, move: {from: plane-1, to: plane-2, window: 10s}}
  - {when: {moved: 5%}, for: 4s, kill: {core: plane-2, node: leader}}
expect:
  handovers.completed: {min: 25000}
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
