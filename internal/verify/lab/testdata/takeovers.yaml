# Each fault of an edge's members strikes calls, two of them in mid-storm. No gNB notices.
seed: 8
federation: {ground: 1, planes: 2}
links: {retune: 20ms}
phones:
  - {name: few, access: nr, count: 100, at: plane-1, calls: 20%, local_calls: 4%, data: 20%, prepaid: 30%}
  - {name: handsets, access: nr, ims: true, count: 20, at: plane-1, calls: 40%, local_calls: 20%, data: 50%, prepaid: 30%}
run_for: 10s
events:
  - {at: 500ms, for: 500ms, lose_edge: {core: plane-1}}
  - {at: 2s, move: {from: plane-1, to: plane-2, window: 4s}}
  - {when: {moved: 5%}, for: 500ms, pause_edge: {core: plane-1}}
  - {when: {moved: 50%}, for: 500ms, cut_edge: {core: plane-2}}
  - {at: 6500ms, for: 200ms, kill_edge: {core: plane-2, member: mirror}}
  - {at: 8s, for: 0s, stop_edge: {core: plane-2}}
expect:
  nr.associations_lost: {max: 0}
  nr.handovers: {min: 24}
  handovers.completed: {min: 100}
  handovers.stranded: {max: 0}
  sessions.reattached: {max: 0}
  cost.edge_processes: {min: 4}
