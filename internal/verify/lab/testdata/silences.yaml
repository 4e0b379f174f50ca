# One known cause of silence at a time, for the report to name without being told.
seed: 42
federation: {ground: 1, planes: 2}
phones:
  - {name: callers, count: 60, at: plane-1, calls: 100%}
run_for: 4s
variants:
  paused-anchor: # two of the plane's replicas have lost their radios, so every call has one leg
    events:
      - {at: 0s, cut: {a: plane-1, b: phones, node: follower}}
      - {at: 1s, cut: {a: plane-1, b: phones, node: leader}}
      - {at: 2s, for: 600ms, pause: {core: ground-1, node: follower}}
    set: {links.feeder: 50ms}
  cut-feeder:
    events: [{at: 2s, for: 600ms, cut: {a: planes, b: ground}}]
  killed-gateway:
    set: {federation.gateways: 2, links.feeder: 50ms}
    events: [{at: 2s, for: 1s, kill_gateway: {node: 0}}]
  stalled-crowd:
    events: [{at: 2s, for: 600ms, stall: {core: phones}}]
