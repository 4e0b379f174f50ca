# Subscribers in calls are barred.
federation: {ground: 1, planes: 1, replicas: 1}
phones:
  - {name: few, count: 40, at: plane-1, calls: 25%}
run_for: 8s
events:
  - {at: 1s, revoke: {share: 50%}}
