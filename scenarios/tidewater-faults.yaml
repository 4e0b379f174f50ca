# Tidewater's peak, with radios that take time and calls between phones. Single faults strike different planes' calls as they move. It needs many machines.
seed: 4
federation: {ground: 6, planes: 40, bundle: 3ms, shards: {ground: 4, plane: 1}}
subscribers: 4000000
links: {retune: 20ms}
sizing: {crowd_frames: 131250}   # two crowds to a plane
phones:
  - name: sky
    count: 25000
    at: plane-1..40
    homes: {ground-1: 40, ground-2: 22, ground-3: 15, ground-4: 11, ground-5: 7, ground-6: 5}
    calls: 9.5%
    local_calls: 1%
    data: 20%
    prepaid: 30%
run_for: 30s
events:
  - {at: 14s, move: {from: planes, to: next, window: 10s}}
  - {at: 14600ms, for: 6s, kill: {core: plane-3, node: leader, disk: power_loss}}
  - {at: 15200ms, for: 6s, cut: {a: plane-17, b: ground}}
  - {at: 15700ms, for: 3s, pause: {core: plane-30, node: follower}}
expect:
  voice_gap_ms.p999: {max: 50}
  calls.count: {min: 100000}
  calls.dropped: {max: 0}
  handovers.stranded: {max: 0}
  sessions.reattached: {max: 0}
