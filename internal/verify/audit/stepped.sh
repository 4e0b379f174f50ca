#!/bin/bash
# Builds baton and audit with a wall clock that can be set for each process: see testdata/stepped.go. No line of the product differs.
# Usage, from the repository's root: stepped.sh DIR
set -euo pipefail
library=$(go env GOROOT)/src/time
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
sed 's/^\tsec, nsec, mono := runtimeNow()$/&; sec += wallStep()/' "$library/time.go" >"$scratch/time.go"
grep -q wallStep "$scratch/time.go" || { echo "this Go's time.Now reads the clock in another way; mend $0" >&2; exit 2; }
printf '{"Replace": {"%s": "%s", "%s": "%s"}}' "$library/time.go" "$scratch/time.go" \
	"$library/stepped.go" "$(dirname "$(realpath "$0")")/testdata/stepped.go" >"$scratch/overlay.json"
go build -overlay "$scratch/overlay.json" -o "$1/" ./cmd/baton ./cmd/audit
