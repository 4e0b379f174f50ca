# Idle sessions. Run with --profile, and divide a plane node's heap in use by their number.
seed: 23
federation: {ground: 1, planes: 1, shards: {ground: 1, plane: 1}}
phones:
  - {name: all, count: 200000, at: plane-1, silent: 100%}
run_for: 5s
