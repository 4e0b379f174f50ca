# Each cut outlasts one of the two leases, so a plane that kept the wrong one breaks cut_off.
seed: 1
federation: {ground: 1, planes: 1, lease: 5s}
subscribers: 100
phones:
  - {name: gulf, count: 50, at: plane-1, calls: 10%, local_calls: 10%, data: 20%}
run_for: 32s
events:
  - {at: 0s, for: 1s, kill: {core: ground-1, node: leader, disk: old}}
  - {at: 0s, reshape: {lease: 30s}}
  - {at: 7s, for: 8s, cut: {a: plane-1, b: ground}}
  - {at: 16s, reshape: {lease: 5s}}
  - {at: 22s, for: 9s, cut: {a: plane-1, b: ground}}
expect:
  reshape_s.count: {min: 2}
  promises.cut_off.checked: {min: 50}
