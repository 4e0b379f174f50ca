# Every single fault by place and kind, each struck while calls move, some pairs, and whole planes. `baton lab sweep` makes the table.
# plane-1 is the source, plane-2 the target, plane-3 the only relay, and ground-1 the anchor. A fifth of the calls are between phones.
seed: 12
federation: {ground: 2, planes: 3}
phones:
  - {name: gulf, count: 2000, at: plane-1, anchor: ground-1, calls: 50%, local_calls: 25%, data: 20%, prepaid: 30%}
run_for: 9s
events:
  - {at: 2s, move: {from: plane-1, to: plane-2, window: 6s}}
expect:
  handovers.completed: {min: 2000}
  voice_gap_ms.p999: {max: 30}
  calls.dropped: {max: 0}
  frames.lost: {max: 0}
  frames.duplicated: {max: 0}
  usage.unmetered_bytes: {max: 0}
axes:
  # The gap may be the retune, a radio round trip, and the detour of the second leg.
  radio:
    retune-0-radio-4: {}
    retune-20-radio-4: {links.retune: 20ms, expect.voice_gap_ms.p999: {max: 45}}
    retune-100-radio-4: {links.retune: 100ms, expect.voice_gap_ms.p999: {max: 125}}
    retune-0-radio-25: {links.radio: 25ms, expect.voice_gap_ms.p999: {max: 67}}
    retune-20-radio-25: {links.retune: 20ms, links.radio: 25ms, expect.voice_gap_ms.p999: {max: 87}}
    retune-100-radio-25: {links.retune: 100ms, links.radio: 25ms, expect.voice_gap_ms.p999: {max: 167}}
  ground:
    ground-2: {}
    ground-3: {federation.ground: 3}
variants:
  no-fault: {}
  # One node of the source
  source-leader-killed: {events: [{when: {moved: 20%}, for: 4s, kill: {core: plane-1, node: leader}}]}
  source-leader-paused: {events: [{when: {moved: 20%}, for: 4s, pause: {core: plane-1, node: leader}}]}
  source-leader-stalled: {events: [{when: {moved: 20%}, for: 4s, stall: {core: plane-1, node: leader}}]}
  source-leader-cut-from-cores: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-1, node: leader, b: all}}]}
  source-leader-cut-from-phones: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-1, node: leader, b: phones}}]}
  source-follower-killed: {events: [{when: {moved: 20%}, for: 4s, kill: {core: plane-1, node: follower}}]}
  source-follower-paused: {events: [{when: {moved: 20%}, for: 4s, pause: {core: plane-1, node: follower}}]}
  source-follower-stalled: {events: [{when: {moved: 20%}, for: 4s, stall: {core: plane-1, node: follower}}]}
  source-follower-cut-from-cores: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-1, node: follower, b: all}}]}
  source-follower-cut-from-phones: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-1, node: follower, b: phones}}]}
  # One node of the target
  target-leader-killed: {events: [{when: {moved: 20%}, for: 4s, kill: {core: plane-2, node: leader}}]}
  target-leader-paused: {events: [{when: {moved: 20%}, for: 4s, pause: {core: plane-2, node: leader}}]}
  target-leader-stalled: {events: [{when: {moved: 20%}, for: 4s, stall: {core: plane-2, node: leader}}]}
  target-leader-cut-from-cores: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-2, node: leader, b: all}}]}
  target-leader-cut-from-phones: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-2, node: leader, b: phones}}]}
  target-follower-killed: {events: [{when: {moved: 20%}, for: 4s, kill: {core: plane-2, node: follower}}]}
  target-follower-paused: {events: [{when: {moved: 20%}, for: 4s, pause: {core: plane-2, node: follower}}]}
  target-follower-stalled: {events: [{when: {moved: 20%}, for: 4s, stall: {core: plane-2, node: follower}}]}
  target-follower-cut-from-cores: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-2, node: follower, b: all}}]}
  target-follower-cut-from-phones: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-2, node: follower, b: phones}}]}
  # One node of the relay
  relay-leader-killed: {events: [{when: {moved: 20%}, for: 4s, kill: {core: plane-3, node: leader}}]}
  relay-leader-paused: {events: [{when: {moved: 20%}, for: 4s, pause: {core: plane-3, node: leader}}]}
  relay-leader-stalled: {events: [{when: {moved: 20%}, for: 4s, stall: {core: plane-3, node: leader}}]}
  relay-leader-cut-from-cores: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-3, node: leader, b: all}}]}
  relay-follower-killed: {events: [{when: {moved: 20%}, for: 4s, kill: {core: plane-3, node: follower}}]}
  relay-follower-paused: {events: [{when: {moved: 20%}, for: 4s, pause: {core: plane-3, node: follower}}]}
  relay-follower-stalled: {events: [{when: {moved: 20%}, for: 4s, stall: {core: plane-3, node: follower}}]}
  relay-follower-cut-from-cores: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-3, node: follower, b: all}}]}
  # One node of the anchor
  anchor-leader-killed: {events: [{when: {moved: 20%}, for: 4s, kill: {core: ground-1, node: leader}}]}
  anchor-leader-paused: {events: [{when: {moved: 20%}, for: 4s, pause: {core: ground-1, node: leader}}]}
  anchor-leader-stalled: {events: [{when: {moved: 20%}, for: 4s, stall: {core: ground-1, node: leader}}]}
  anchor-leader-cut-from-cores: {events: [{when: {moved: 20%}, for: 4s, cut: {a: ground-1, node: leader, b: all}}]}
  anchor-leader-cut-from-gateway: {events: [{when: {moved: 20%}, for: 4s, cut: {a: ground-1, node: leader, b: gateway}}]}
  anchor-follower-killed: {events: [{when: {moved: 20%}, for: 4s, kill: {core: ground-1, node: follower}}]}
  anchor-follower-paused: {events: [{when: {moved: 20%}, for: 4s, pause: {core: ground-1, node: follower}}]}
  anchor-follower-stalled: {events: [{when: {moved: 20%}, for: 4s, stall: {core: ground-1, node: follower}}]}
  anchor-follower-cut-from-cores: {events: [{when: {moved: 20%}, for: 4s, cut: {a: ground-1, node: follower, b: all}}]}
  anchor-follower-cut-from-gateway: {events: [{when: {moved: 20%}, for: 4s, cut: {a: ground-1, node: follower, b: gateway}}]}
  # One link
  source-feeder-cut: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-1, b: ground}}]}
  source-feeder-cut-one-way: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-1, b: ground, one_way: true}}]}
  source-feeder-cut-in-reverse: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-1, b: ground, one_way: reverse}}]}
  target-feeder-cut: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-2, b: ground}}]}
  target-feeder-cut-one-way: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-2, b: ground, one_way: true}}]}
  target-feeder-cut-in-reverse: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-2, b: ground, one_way: reverse}}]}
  relay-feeder-cut: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-3, b: ground}}]}
  relay-feeder-cut-one-way: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-3, b: ground, one_way: true}}]}
  relay-feeder-cut-in-reverse: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-3, b: ground, one_way: reverse}}]}
  source-target-crosslink-cut: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-1, b: plane-2}}]}
  source-target-crosslink-cut-one-way: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-1, b: plane-2, one_way: true}}]}
  source-target-crosslink-cut-in-reverse: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-1, b: plane-2, one_way: reverse}}]}
  source-relay-crosslink-cut: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-1, b: plane-3}}]}
  source-relay-crosslink-cut-one-way: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-1, b: plane-3, one_way: true}}]}
  source-relay-crosslink-cut-in-reverse: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-1, b: plane-3, one_way: reverse}}]}
  target-relay-crosslink-cut: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-2, b: plane-3}}]}
  target-relay-crosslink-cut-one-way: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-2, b: plane-3, one_way: true}}]}
  target-relay-crosslink-cut-in-reverse: {events: [{when: {moved: 20%}, for: 4s, cut: {a: plane-2, b: plane-3, one_way: reverse}}]}
  terrestrial-cut: {events: [{when: {moved: 20%}, for: 4s, cut: {a: ground-1, b: ground-2}}]}
  terrestrial-cut-one-way: {events: [{when: {moved: 20%}, for: 4s, cut: {a: ground-1, b: ground-2, one_way: true}}]}
  terrestrial-cut-in-reverse: {events: [{when: {moved: 20%}, for: 4s, cut: {a: ground-1, b: ground-2, one_way: reverse}}]}
  # A bad feeder, which may cost under 0.01% of the frames
  source-feeder-loses-5: {events: [{when: {moved: 20%}, for: 4s, degrade: {a: plane-1, b: ground, loss: 5%}}], set: &few-lost {expect.frames.lost: {max: 130}}}
  source-feeder-loses-30: {events: [{when: {moved: 20%}, for: 4s, degrade: {a: plane-1, b: ground, loss: 30%}}], set: *few-lost}
  source-feeder-flaps: {events: [{when: {moved: 20%}, for: 60ms, every: 120ms, times: 33, cut: {a: plane-1, b: ground}}], set: *few-lost}
  target-feeder-loses-5: {events: [{when: {moved: 20%}, for: 4s, degrade: {a: plane-2, b: ground, loss: 5%}}], set: *few-lost}
  target-feeder-loses-30: {events: [{when: {moved: 20%}, for: 4s, degrade: {a: plane-2, b: ground, loss: 30%}}], set: *few-lost}
  target-feeder-flaps: {events: [{when: {moved: 20%}, for: 60ms, every: 120ms, times: 33, cut: {a: plane-2, b: ground}}], set: *few-lost}
  relay-feeder-loses-5: {events: [{when: {moved: 20%}, for: 4s, degrade: {a: plane-3, b: ground, loss: 5%}}], set: *few-lost}
  relay-feeder-loses-30: {events: [{when: {moved: 20%}, for: 4s, degrade: {a: plane-3, b: ground, loss: 30%}}], set: *few-lost}
  relay-feeder-flaps: {events: [{when: {moved: 20%}, for: 60ms, every: 120ms, times: 33, cut: {a: plane-3, b: ground}}], set: *few-lost}
  # A thin feeder, which may drop no call
  source-feeder-capped: {events: [{when: {moved: 20%}, for: 4s, degrade: {a: plane-1, b: ground, rate: 20Mbit}}], set: &no-drop {expect: {calls.dropped: {max: 0}, handovers.completed: {min: 2000}, storm_s.max: {max: 6}}}}
  target-feeder-capped: {events: [{when: {moved: 20%}, for: 4s, degrade: {a: plane-2, b: ground, rate: 20Mbit}}], set: *no-drop}
  relay-feeder-capped: {events: [{when: {moved: 20%}, for: 4s, degrade: {a: plane-3, b: ground, rate: 20Mbit}}], set: *no-drop}
  # A target whose radio fails before the window opens, and is back 3 s before it closes
  target-radio-dead: {events: [{at: 1s, for: 4s, cut: {a: plane-2, b: phones}}], set: *no-drop}
  target-radio-deaf: {events: [{at: 1s, for: 4s, cut: {a: plane-2, b: phones, one_way: reverse}}], set: *no-drop}
  target-radio-mute: {events: [{at: 1s, for: 4s, cut: {a: plane-2, b: phones, one_way: true}}], set: *no-drop}
  # A whole plane, or all its radios, in mid-window. The target is back in time for the phones that stayed.
  source-plane-dies: {events: [{when: {moved: 20%}, kill: {core: plane-1, node: all, disk: power_loss}}], set: &saved {expect: {calls.dropped: {max: 0}, handovers.completed: {min: 2000}}}}
  source-radios-die: {events: [{when: {moved: 20%}, cut: {a: plane-1, b: phones}}], set: *saved}
  target-plane-dies: {events: [{when: {moved: 20%}, for: 2s, kill: {core: plane-2, node: all, disk: power_loss}}], set: *saved}
  target-radios-die: {events: [{when: {moved: 20%}, for: 2s, cut: {a: plane-2, b: phones}}], set: *saved}
  relay-plane-dies: {events: [{when: {moved: 20%}, for: 4s, kill: {core: plane-3, node: all, disk: power_loss}}]}
  # Two faults
  source-killed-and-target-killed:
    set: &two {expect: {calls.dropped: {max: 0}, calls.longest_silence_ms: {max: 200}, handovers.completed: {min: 2000}}}
    events: [{at: 3s, for: 4s, kill: {core: plane-1, node: leader}}, {at: 3s, for: 4s, kill: {core: plane-2, node: leader}}]
  source-killed-then-target-killed:
    set: *two
    events: [{at: 3s, for: 4s, kill: {core: plane-1, node: leader}}, {at: 3100ms, for: 4s, kill: {core: plane-2, node: leader}}]
  source-killed-and-anchor-killed:
    set: *two
    events: [{at: 3s, for: 4s, kill: {core: plane-1, node: leader}}, {at: 3s, for: 4s, kill: {core: ground-1, node: leader}}]
  source-killed-then-anchor-killed:
    set: *two
    events: [{at: 3s, for: 4s, kill: {core: plane-1, node: leader}}, {at: 3100ms, for: 4s, kill: {core: ground-1, node: leader}}]
  target-killed-and-anchor-killed:
    set: *two
    events: [{at: 3s, for: 4s, kill: {core: plane-2, node: leader}}, {at: 3s, for: 4s, kill: {core: ground-1, node: leader}}]
  target-killed-then-anchor-killed:
    set: *two
    events: [{at: 3s, for: 4s, kill: {core: plane-2, node: leader}}, {at: 3100ms, for: 4s, kill: {core: ground-1, node: leader}}]
  source-killed-and-source-feeder:
    set: *two
    events: [{at: 3s, for: 4s, kill: {core: plane-1, node: leader}}, {at: 3s, for: 4s, cut: {a: plane-1, b: ground}}]
  source-killed-then-source-feeder:
    set: *two
    events: [{at: 3s, for: 4s, kill: {core: plane-1, node: leader}}, {at: 3100ms, for: 4s, cut: {a: plane-1, b: ground}}]
  target-feeder-and-target-killed:
    set: *two
    events: [{at: 3s, for: 4s, cut: {a: plane-2, b: ground}}, {at: 3s, for: 4s, kill: {core: plane-2, node: leader}}]
  target-feeder-then-target-killed:
    set: *two
    events: [{at: 3s, for: 4s, cut: {a: plane-2, b: ground}}, {at: 3100ms, for: 4s, kill: {core: plane-2, node: leader}}]
  source-feeder-and-anchor-killed:
    set: *two
    events: [{at: 3s, for: 4s, cut: {a: plane-1, b: ground}}, {at: 3s, for: 4s, kill: {core: ground-1, node: leader}}]
  source-feeder-then-anchor-killed:
    set: *two
    events: [{at: 3s, for: 4s, cut: {a: plane-1, b: ground}}, {at: 3100ms, for: 4s, kill: {core: ground-1, node: leader}}]
  source-feeder-and-target-feeder:
    set: *two
    events: [{at: 3s, for: 4s, cut: {a: plane-1, b: ground}}, {at: 3s, for: 4s, cut: {a: plane-2, b: ground}}]
  source-feeder-then-target-feeder:
    set: *two
    events: [{at: 3s, for: 4s, cut: {a: plane-1, b: ground}}, {at: 3100ms, for: 4s, cut: {a: plane-2, b: ground}}]
