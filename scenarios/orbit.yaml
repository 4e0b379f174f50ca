# The sky at 20 times its speed, feeder outages included: every phone changes core at least three times on one address.
seed: 5
federation: {ground: 2, planes: 4}
orbit: {speed: 20}
phones:
  - {name: sky, count: 2500, at: planes, homes: {ground-1: 70, ground-2: 30}, calls: 10%, local_calls: 1%, data: 20%, prepaid: 30%}
run_for: 90s
expect:
  handovers.completed: {min: 30000}
  handovers.stranded: {max: 0}
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
