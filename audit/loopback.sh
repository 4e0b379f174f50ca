#!/bin/bash
# Audits a federation on this machine while its nodes are killed, emptied and paused.
# Usage: audit/loopback.sh NEW_DIR [FIRST_PORT [SEED]]
set -euo pipefail
out=$1 port=${2:-17000} seed=${3:-1}
mkdir "$out"
go build -o "$out/" ./cmd/baton ./audit
cd "$out"
./baton init --no-orbit --lease 10s --pool 100.64.0.0/20 --port "$port" >/dev/null

declare -A pid
start() { ./baton node --name "$@" 2>>"$1.log" & pid[$1]=$!; disown; }
signal() { local s=$1 n; shift; for n; do kill "-$s" "${pid[$n]}"; done; }
fault() { echo "$1 $2 $3 $EPOCHREALTIME" >>faults; }
crash() { signal KILL "$1"; fault crash "${1%%.*}" "$EPOCHREALTIME"; sleep 2; }
trap 'kill -KILL "${pid[@]}"' EXIT
for node in {ground-{1,2},plane-{1,2,3}}.0.{0,1,2}; do start "$node" --first-start; done
sleep 2
./audit record federation record.gz --for 75s --seed "$seed" &
recorder=$!

sleep 8; crash plane-1.0.0; start plane-1.0.0
sleep 2; crash ground-1.0.0; rm -r federation/data/ground-1.0.0; start ground-1.0.0
sleep 2; from=$EPOCHREALTIME
signal STOP plane-2.0.0 ground-2.0.0; sleep 5; signal CONT plane-2.0.0 ground-2.0.0
fault hurt plane-2 "$from"; fault hurt ground-2 "$from"
sleep 2; from=$EPOCHREALTIME
signal STOP plane-3.0.{0,1,2}; sleep 14; signal CONT plane-3.0.{0,1,2}
fault down plane-3 "$from"
sleep 8; from=$EPOCHREALTIME
signal KILL ground-2.0.{0,1,2}; fault crash ground-2 "$from"; sleep 3
for node in ground-2.0.{0,1,2}; do start "$node"; done
fault down ground-2 "$from"

wait "$recorder"
./audit judge record.gz faults
