# Half an hour of moves back to back, and faults of every kind drawn from the seed. Cores are cut off and
# restarted whole, so calls do drop. report.html shows whether memory and disk level off.
seed: 15
federation: {ground: 2, planes: 4, gateways: 3, lease: 8s, address_pool: 20000}
random: {every: 15s, faults: 3}
phones:
  - {name: sky, count: 2500, at: planes, calls: 4%, local_calls: 1%, data: 20%, data_to_phone: 10%, prepaid: 30%, silent: 1%}
run_for: 30m
expect:
  handovers.stranded: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  frames.duplicated: {max: 0}
  data.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
