# No drama: staggered sets from the orbit model, busy ground cells, one home with most of the subscribers,
# and callers who come and go.
seed: 13
federation: {ground: 3, planes: 8}
subscribers: 200000
orbit: {speed: 4}
phones:
  - {name: sky, count: 4000, at: planes, homes: &homes {ground-1: 80, ground-2: 15, ground-3: 5}, calls: 2%, local_calls: 1%, data: 20%, prepaid: 30%, silent: 1%}
  - {name: town, count: 8000, at: ground, homes: *homes, calls: 3%, data: 40%, prepaid: 30%}
  - {name: callers, count: 60, at: all, homes: *homes, calls: 100%, attached: false}
run_for: 120s
events:
  - {at: 2s, every: 10s, times: 11, attach: {phones: callers, share: 25%, over: 5s}}
  - {at: 24s, every: 10s, times: 9, detach: {phones: callers, share: 25%, over: 5s}}
  - {at: 10s, every: 20s, times: 5, move: {from: ground, to: next, share: 5%, window: 10s, notice: 0s}}
  - {at: 15s, every: 15s, times: 7, replan: {share: 0.5%}}
expect:
  handovers.stranded: {max: 0}
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
