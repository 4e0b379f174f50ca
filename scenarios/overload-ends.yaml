# A rush of 20,000 calls meets a storm and some bars, and then leaves. Calls may drop, and no promise may break. Ten seconds later all must work.
# It is five times what 8 processors carry.
seed: 15
federation: {ground: 2, planes: 4}
phones:
  - {name: stay, count: 2000, at: plane-1..4, calls: 5%, data: 20%, prepaid: 30%}
  - {name: rush, count: 5000, at: plane-1..4, calls: 100%, data: 20%, prepaid: 30%, attached: false}
  - {name: after, count: 200, at: plane-1..4, calls: 50%, attached: false}
run_for: 34s
events:
  - {at: 1s, attach: {phones: rush, over: 4s}}
  - {at: 6s, move: {from: planes, to: next, window: 10s}}
  - {at: 10s, revoke: {phones: stay, share: 1%}}
  - {at: 20s, detach: {phones: rush, over: 1s}}
  - {at: 31s, attach: {phones: after, over: 500ms}}
  - {at: 31s, revoke: {phones: stay, share: 1%}}
expect:
  handovers.stranded: {max: 0}
  groups.after.calls.dropped: {max: 0}
  attach.unanswered: {max: 0}
