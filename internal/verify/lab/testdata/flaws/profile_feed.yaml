# Plans change in mid-storm. Over a slow feeder the home still takes the source for the owner of
# phones that have left it, so only the feed to the staged target can reach those.
federation: {ground: 1, planes: 2, replicas: 1}
links: {feeder: 150ms}
phones:
  - {name: few, count: 200, at: plane-1, calls: 10%}
run_for: 11s
events:
  - {at: 2s, move: {from: plane-1, to: plane-2, window: 4s}}
  - {when: {moved: 30%}, replan: {}}
