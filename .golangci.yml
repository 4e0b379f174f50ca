version: "2"
linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - errorlint
    - nolintlint
  settings:
    staticcheck:
      checks: [all, -QF1008] # naming an embedded field can be the clearer way
formatters:
  enable:
    - gofmt
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
