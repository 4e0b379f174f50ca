# The two ends of calls between phones move to different planes. Their gap is the one crosslink that their path gains, and little more.
seed: 508
federation: {ground: 1, planes: 3}
phones:
  - {name: gulf, count: 400, at: plane-1, local_calls: 100%}
run_for: 9s
events:
  - {at: 2s, move: {from: plane-1, to: {plane-2: 50, plane-3: 50}, window: 6s}}
expect:
  voice_gap_ms.p999: {max: 30}
