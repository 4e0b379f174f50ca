#!/bin/bash
# Builds all that loopback.sh runs: baton and audit, the same with a clock that can be set, and those of the last release.
# Usage, from the repository's root: build.sh DIR
set -euo pipefail
mkdir -p "$1"
out=$(realpath "$1") scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
go build -o "$out/" ./cmd/baton ./cmd/audit
"$(dirname "$0")/stepped.sh" "$out/stepped"
release=$(sed -n 's/^const Commit = "\(.*\)"$/\1/p' internal/verify/previous/previous.go)
git archive "$release" go.mod go.sum cmd internal | tar -C "$scratch" -x
go -C "$scratch" build -trimpath -buildvcs=false -o "$out/previous/" ./cmd/baton ./cmd/audit
