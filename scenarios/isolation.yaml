# A plane is cut off from every other core in mid-storm, for longer than its lease. No session is lost and all usage is
# billed once, but its calls to the ground drop, and the report says so. Phones that stay under it are served until the lease ends.
seed: 6
federation: {ground: 2, planes: 2, lease: 15s}
phones:
  - {name: leaving, count: 20000, at: plane-1, calls: 10%, data: 20%, prepaid: 30%}
  - {name: staying, count: 5000, at: plane-1, local_calls: 4%, data: 20%}
  - {name: arriving, count: 100, at: plane-1, attached: false}
run_for: 45s
events:
  - {at: 5s, move: {from: plane-1, to: plane-2, window: 10s, phones: leaving}}
  - {when: {moved: 5%}, for: 25s, cut: {a: plane-1, b: all}}
  - {at: 13s, attach: {phones: arriving, over: 2s}}
expect:
  groups.leaving.calls.dropped: {min: 1}
  handovers.resumed: {min: 1}
  handovers.stranded: {max: 0}
  promises.cut_off.checked: {min: 100}
  sessions.reattached: {max: 0}
  addresses.duplicated: {max: 0}
  usage.lost: {max: 0}
  usage.duplicated: {max: 0}
