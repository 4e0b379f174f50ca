# What `baton demo` plays: standard phones and three planes under a sky that runs 20 times too fast, small enough for 2 cores.
seed: 1
federation: {ground: 1, planes: 3}
orbit: {speed: 20}
phones:
  - {name: coast, access: nr, count: 500, at: planes, calls: 4%, local_calls: 2%, data: 20%, prepaid: 30%}
run_for: 20s
events:
  - {at: 8s, revoke: {share: 1%}}
expect:
  nr.handovers: {min: 80}
  nr.pages: {min: 1000}
  handovers.completed: {min: 1400}
  handovers.stranded: {max: 0}
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
