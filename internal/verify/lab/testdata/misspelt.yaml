federation: {ground: 1}
phones:
  - {name: few, count: 40, at: ground-1}
run_for: 4s
expect:
  calls.droped: {max: 0}
