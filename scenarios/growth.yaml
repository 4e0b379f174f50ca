# Ten times Tidewater's subscribers on 300 cores: 5 million sessions and 100,000 calls, with all 280 planes setting at once.
# It needs many machines. Every plane has phones of all 20 homes.
seed: 5
federation: {ground: 20, planes: 280, shards: {ground: 2, plane: 1}, bundle: 4ms}
subscribers: 40000000
sizing: {crowd_frames: 250000, crowd_phones: 72000}
phones:
  - {name: sky, count: 17858, at: plane-1..280, calls: 2%, data: 20%, prepaid: 30%}
run_for: 40s
events:
  - {at: 15s, revoke: {phones: sky, share: 1%}}
  - {at: 20s, move: {from: planes, to: next, window: 10s}}
expect:
  voice_gap_ms.p999: {max: 30}
  calls.count: {min: 99900}
  calls.dropped: {max: 0}
  handovers.completed: {min: 4950000}
  handovers.stranded: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
  storm_s.max: {max: 10}
  revocation_ms.max: {max: 5000}
