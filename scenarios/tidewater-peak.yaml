# The whole carrier at its peak (10% in calls: 100,000 of them), with all 40 planes setting at once. It needs many machines.
seed: 4
federation: {ground: 6, planes: 40, bundle: 3ms, shards: {ground: 4, plane: 1}}
subscribers: 4000000
# Few, busy processes: each pair of them then has enough frames to fill a datagram.
sizing: {crowd_frames: 125000}
phones:
  - name: sky
    count: 25000
    at: plane-1..40
    homes: {ground-1: 40, ground-2: 22, ground-3: 15, ground-4: 11, ground-5: 7, ground-6: 5}
    calls: 10%
    data: 20%
    prepaid: 30%
run_for: 40s
events:
  - {at: 15s, revoke: {phones: sky, share: 1%}}
  - {at: 20s, move: {from: planes, to: next, window: 10s}}
expect:
  voice_gap_ms.p999: {max: 30}
  calls.count: {min: 100000}
  handovers.completed: {min: 989000}
  handovers.stranded: {max: 0}
  calls.dropped: {max: 0}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
  storm_s.max: {max: 10}
  revocation_ms.max: {max: 5000}
  cost.node_processes: {min: 138}
