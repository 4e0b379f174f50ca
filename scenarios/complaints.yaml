# Calls drop for three reasons: a radio is cut, a plane dies, and balances run out. Other calls move unharmed.
# With --complaints, the lab checks that the subscribers' histories have each of those drops, and no other.
seed: 1402
federation: {ground: 2, planes: 4}
phones:
  - {name: faded, count: 100, at: plane-1, calls: 40%, local_calls: 10%, data: 20%}
  - {name: stranded, count: 100, at: plane-2, calls: 40%, local_calls: 10%, data: 20%}
  - {name: spent, count: 50, at: plane-3, calls: 60%, prepaid: 100%}
  - {name: well, count: 100, at: plane-3, calls: 40%, local_calls: 10%, data: 20%}
run_for: 9s
events:
  - {at: 1s, for: 800ms, cut: {a: plane-1, b: phones}}
  - {at: 2s, for: 2s, kill: {core: plane-2, node: all}}
  - {at: 1s, credit: {phones: spent, share: 100%, bytes: 20000}}
  - {at: 5s, move: {from: plane-3, to: plane-4, window: 3s}}
