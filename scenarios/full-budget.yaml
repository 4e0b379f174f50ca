# Ten times a shard's budget dial at once, and go on redialling. It keeps its budget clear, and has room again 2 s after they leave.
seed: 16
federation: {ground: 1, planes: 3, shards: {ground: 1, plane: 1}, capacity: {calls: 200}}
phones:
  - {name: settled, count: 80, at: plane-1, calls: 100%, data: 20%, prepaid: 30%}
  - {name: surge, count: 1920, at: plane-1, calls: 100%, data: 20%, prepaid: 30%, attached: false}
  - {name: after, count: 100, at: plane-1, calls: 100%, attached: false}
run_for: 15s
events:
  - {at: 1s, attach: {phones: surge, over: 2s}}
  - {at: 6s, revoke: {phones: surge, share: 1%}}
  - {at: 9s, detach: {phones: surge, over: 1s}}
  - {at: 12s, attach: {phones: after, over: 200ms}}
expect:
  groups.settled.calls.clear: {min: 80}
  groups.surge.calls.clear: {min: 110}
  groups.after.calls.clear: {min: 100}
  attach.unanswered: {max: 0}
  revocation_ms.max: {max: 5000}
