#!/bin/bash
# Audits a federation under one schedule of faults, in a network namespace of its own.
# Needs root, iproute2, nftables and curl. Usage: audit/loopback.sh crashes|cuts|loners|splits|halves|mutes|overload NEW_DIR [SEED]
set -euo pipefail
if [[ $1 != --inside ]]; then
	mkdir "$2"
	go build -o "$2/" ./cmd/baton ./cmd/audit
	exec unshare --net "$0" --inside "$@"
fi
schedule=$2 seed=${4:-1} missed=
cd "$3"
ip link set lo up mtu 1500
nft 'table ip audit { chain in { type filter hook input priority 0; }; }'

# Node N of this list has the address 127.0.0.N, and the recorder has the next.
nodes=({ground-{1,2},plane-{1,2,3}}.0.{0,1,2})
./baton init --no-orbit --lease 10s --pool 100.64.0.0/20 --host "$(seq -s, -f 127.0.0.%g 16)" >/dev/null

declare -A pid
start() { ./baton node --name "$@" 2>>"$1.log" & pid[$1]=$!; disown; }
signal() { local s=$1 n; shift; for n; do kill "-$s" "${pid[$n]}"; done; }
drop() { nft add rule ip audit in ip saddr "127.0.0.${1/-/-127.0.0.}" ip daddr "127.0.0.${2/-/-127.0.0.}" drop; }
sever() { drop "$1" "$2"; drop "$2" "$1"; }
# sift NIBBLE FROM TO drops the datagrams of one protocol.
sift() { nft add rule ip audit in ip saddr "127.0.0.${2/-/-127.0.0.}" ip daddr "127.0.0.${3/-/-127.0.0.}" meta l4proto udp @th,64,4 "$1" drop; }
unradio() { sift 1 "$@"; }
unmesh() { sift 2 "$@"; }
# note KIND CORE... ends a fault, and pause SECONDS leads up to the next.
note() { local kind=$1 core; shift; for core; do echo "$kind $core $from $EPOCHREALTIME" >>faults; done; }
pause() { sleep "$1"; from=$EPOCHREALTIME; }
heal() { sleep "$1"; shift; nft flush chain ip audit in; note "$@"; pause 6; }
pin() { local cpus=$1 core n; shift; for core; do for n in "$core".0.{0,1,2}; do taskset -apc "$cpus" "${pid[$n]}" >/dev/null; done; done; }
starve() {
	local all loops=()
	all=$(taskset -pc $$) all=${all##* }
	pin "${all##*[,-]}" "$@"
	for _ in {1..24}; do timeout 8 taskset -c "${all##*[,-]}" sh -c 'while :; do :; done' & loops+=($!); done
	wait "${loops[@]}" || true
	pin "$all" "$@"; note down "$@"; pause 8
}
# reached COUNTER notes a schedule that has missed the code that it is meant for.
reached() {
	local i total
	total=$(for i in "${!nodes[@]}"; do
		curl -s --noproxy '*' -H "Authorization: Bearer $(<federation/secrets/reader.token)" "http://127.0.0.$((i + 1)):$((17000 + i))/metrics"
	done | awk -v name="$1" '!/^#/ && index($0, name) { n += $NF } END { printf "%d", n }')
	echo "$1: $total"
	((total > 0)) || missed=$1
}

# A crash excuses lost byte counts, so it is an instant. The time for which the node stays dead is a lesser fault.
crashes() {
	signal KILL plane-1.0.0; note crash plane-1; sleep 2; start plane-1.0.0; note hurt plane-1; pause 2
	signal KILL ground-1.0.0; note crash ground-1; sleep 2; rm -r federation/data/ground-1.0.0; start ground-1.0.0; note hurt ground-1; pause 2
	signal STOP {plane,ground}-2.0.0; sleep 5; signal CONT {plane,ground}-2.0.0; note hurt {plane,ground}-2; pause 2
	signal STOP plane-3.0.{0,1,2}; sleep 14; signal CONT plane-3.0.{0,1,2}; note down plane-3; pause 8
	signal KILL ground-2.0.{0,1,2}; note crash ground-2; sleep 3
	for node in ground-2.0.{0,1,2}; do start "$node"; done; note down ground-2
}

# Each plane is cut off for longer than its lease: both ways, outwards, inwards.
cuts() {
	sever 7-9 1-6; sever 7-9 10-15; heal 14 cut plane-1
	drop 10-12 1-9; drop 10-12 13-15; heal 14 cut plane-2
	drop 1-12 13-15; heal 14 cut plane-3
}

# Single replicas lose their own shard, and nothing else.
loners() {
	sever 1 2-3; sever 10 11-12; heal 5 hurt ground-1 plane-2
	drop 4 5-6; drop 8-9 7; heal 5 hurt ground-2 plane-1
	sever 15 13-14; sever 8 7; sever 8 9; heal 5 hurt plane-3 plane-1
	sever 3 1-2; drop 12 10-11; heal 5 hurt ground-1 plane-2
	drop 4-5 6; sever 13 14-15; heal 5 hurt ground-2 plane-3
	sever 9 7-8; sever 4 5-6; heal 5 hurt plane-1 ground-2
}

# A shard is split, and a plane is left on the side of its minority.
splits() {
	drop 4 5-7; drop 8-9 5-7; heal 6 hurt ground-2 plane-1
	sever 1 2-3; sever 10-12 2-3; heal 6 hurt ground-1
	drop 6 4-5; drop 13-15 4-5; heal 6 hurt ground-2
	sever 2 1; sever 2 3; sever 7-9 1; sever 7-9 3; heal 6 hurt ground-1
	drop 4 5-7; drop 8-9 5-7; heal 6 hurt ground-2 plane-1
}

# Single replicas lose the gateway, and keep their shard and the phones. The recorder plays both from one
# address, so the filter goes by a datagram's first byte, and must see a run of segments one by one.
halves() {
	ip link set lo gso_max_segs 1
	unmesh 1 16; unmesh 16 1; unmesh 5 16; heal 5 hurt ground-{1,2}
	unmesh 2 16; unmesh 16 6; heal 5 hurt ground-{1,2}
	unmesh 16 3; unmesh 4 16; unmesh 16 4; heal 5 hurt ground-{1,2}
	unmesh 1-2 16; unmesh 16 1-2; heal 5 hurt ground-1
	unmesh 6 16; unmesh 16 6; sever 6 1-3; sever 6 7-15; heal 5 hurt ground-2
	unmesh 3 16; unmesh 16 3; sever 3 4-15; heal 5 hurt ground-1
	reached packets_handed_to_sibling
}

# Replicas of planes lose their way to the phones, or both ways, and keep every mesh link. It filters as halves does.
mutes() {
	ip link set lo gso_max_segs 1
	unradio 7 16; unradio 11 16; unradio 15 16; heal 5 hurt plane-{1,2,3}
	unradio 8 16; unradio 16 8; unradio 12 16; unradio 16 12; heal 5 hurt plane-{1,2}
	unradio 9 16; unradio 13 16; unradio 16 13; heal 5 hurt plane-{1,3}
	unradio 10 16; unradio 16 10; unradio 14 16; heal 5 hurt plane-{2,3}
	unradio 7-8 16; unradio 16 7; heal 5 hurt plane-1
	unradio 15 16; unradio 16 15; heal 5 hurt plane-3
	reached packets_passed_after_phone
}

# Whole cores share one processor with busy loops, so that packets wait in their nodes.
overload() {
	starve plane-1; starve ground-1; starve plane-{2,3}; starve ground-{1,2} plane-{1,2,3}
	reached dropped_late
}

trap 'kill -KILL "${pid[@]}"' EXIT
for node in "${nodes[@]}"; do start "$node" --first-start; done
sleep 2
./audit record federation record.gz --for 85s --seed "$seed" &
pid[recorder]=$!
pause 8
"$schedule"
wait "${pid[recorder]}"
unset 'pid[recorder]'
./audit judge record.gz faults
[[ -z $missed ]] || { echo "no node counted $missed, so the run proves nothing" >&2; exit 2; }
