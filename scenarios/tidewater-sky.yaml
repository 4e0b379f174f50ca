# Tidewater's own sky at 20 times its speed: 40 planes at 53 degrees, with feeders and crosslinks that come and go.
# Every phone changes core at least three times.
seed: 5
federation: {ground: 2, planes: 40, replicas: 1}
orbit: {sky: tidewater, speed: 20}
phones:
  - {name: sky, count: 100, at: sky, calls: 10%, local_calls: 2%, data: 20%, prepaid: 30%}
run_for: 65s
expect:
  handovers.completed: {min: 5100}
  handovers.stranded: {max: 0}
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
