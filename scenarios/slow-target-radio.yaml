# Phones take 20 ms to retune, and the target's radio is 30 ms slower than the source's. Scouts must wait for its answers.
seed: 501
federation: {ground: 1, planes: 2}
links: {retune: 20ms}
phones:
  - {name: gulf, count: 400, at: plane-1, anchor: ground-1, calls: 50%, data: 30%, prepaid: 50%}
run_for: 9s
events:
  - {at: 2s, move: {from: plane-1, to: plane-2, window: 6s}}
  - {at: 1s, for: 8s, degrade: {a: plane-2, b: phones, delay: 30ms}}
expect:
  calls.dropped: {max: 0}
  handovers.resumed: {max: 0}
