# 48 planes of 110 satellites at 340 km, at 20 times their speed. A pass lasts under 9 s, and the next satellite is often
# in the same plane, so it takes this long for every phone to change core three times.
seed: 5
federation: {ground: 2, planes: 48, replicas: 1}
orbit: {sky: low, speed: 20}
phones:
  - {name: sky, count: 100, at: sky, calls: 10%, local_calls: 2%, data: 20%, prepaid: 30%}
run_for: 280s
expect:
  handovers.completed: {min: 6300}
  handovers.stranded: {max: 0}
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
