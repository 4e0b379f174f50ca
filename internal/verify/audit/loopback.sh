#!/bin/bash
# Audits a federation under schedules of faults, each in namespaces of its own. Needs root, iproute2, nftables and curl.
# Usage, from the repository's root: loopback.sh all|SCHEDULE[,SCHEDULE...] NEW_DIR [SEED]
# $AT_ONCE schedules run together (default 1), each on its own share of the processors, and $BIN may name a directory that has the programs already built,
# as build.sh leaves it.
# $PHONES is 550, 1100, 2200 or 4400: by default, the most that the processors can play.
# It exits 0 if every rule held, 1 if one was broken, 2 if a run could not be made, and 3 if one was short of processor time.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
# shellcheck source=schedules.sh
. "$here/schedules.sh"

if [[ $1 != --inside ]]; then
	[[ $1 == all ]] || IFS=, read -ra schedules <<<"$1"
	mkdir "$2"
	out=$(realpath "$2")
	if [[ ${BIN:-} ]]; then cp -r "$BIN" "$out/bin"; else "$here/build.sh" "$out/bin"; fi
	export AT_ONCE=${AT_ONCE:-1}
	each=$(($(nproc) / AT_ONCE))
	export PHONES=${PHONES:-$((each >= 16 ? 4400 : each >= 6 ? 2200 : each >= 4 ? 1100 : 550))}
	printf '%s\n' "${schedules[@]}" | xargs -P "$AT_ONCE" --process-slot-var LANE -I{} \
		unshare --net --pid --mount-proc --kill-child "$0" --inside {} "$out" "${3:-1}" || true
	rm -rf "$out"/*/{{federation,successor}/data,successor-backup-*}
	echo "== all"
	# Over all schedules, a rule with no case has not passed.
	idle=0
	awk -v all="$([[ $1 != all ]] || echo 1)" '$3 == "judged" { if (!($1 in judged)) order[n++] = $1; judged[$1] += $2; broken[$1] += $4 }
		END {
			for (i = 0; i < n; i++) { r = order[i]; printf "%-46s %9d judged %6d broken\n", r, judged[r], broken[r]; idle += !judged[r] }
			exit all && idle
		}' "$out"/*/verdict || idle=2
	statuses=$idle$(for schedule in "${schedules[@]}"; do cat "$out/$schedule/status" || echo 2; done)
	for status in 1 2 3; do [[ $statuses != *$status* ]] || exit $status; done
	exit 0
fi

schedule=$2 seed=$4 missed=
bin=$3/bin PATH=$3/bin:$PATH
[[ $schedule != clocks ]] || PATH=$bin/stepped:$PATH
mkdir "$3/$schedule"
cd "$3/$schedule"
echo 2 >status
# The recorder and this script run ahead of the nodes, so that a fault lasts no longer than it says.
renice --priority -10 $$ >/dev/null
mapfile -t cpus < <(for range in $(taskset -pc $$ | sed 's/.* //; s/,/ /g'); do seq "${range%-*}" "${range#*-}"; done)
first=$((LANE * ${#cpus[@]} / AT_ONCE))
taskset -pc "$(IFS=,; echo "${cpus[*]:first:(LANE + 1) * ${#cpus[@]} / AT_ONCE - first}")" $$ >/dev/null
mount -t tmpfs tmpfs /dev/shm # edges keep their UEs there
ip link set lo up mtu 1500
nft 'table ip audit { chain in { type filter hook input priority 0; }; chain out { type filter hook output priority 0; }; }'

# Every process has a UDP port of its own, by which the packet filter knows it.
nodes=({ground,plane}-{1,2,3}.0.{0,1,2})
export BATON_DIR=federation
declare -A pid port=([gateway.0.0]=17018 [gateway.0.1]=17019 [phones]=17118)
for i in 0 1 2; do port+=([edge-$((i + 1)).0.0]=$((17020 + 3 * i)) [edge-$((i + 1)).0.1]=$((17021 + 3 * i)) [edge-$((i + 1)):mesh]=$((17022 + 3 * i))); done
for i in "${!nodes[@]}"; do port[${nodes[i]}]=$((17000 + i)); done

# each NAMES prints the processes whose names begin with one of the words.
each() { local word name; for word in $*; do for name in "${!port[@]}"; do [[ $name != "$word"* ]] || echo "$name"; done; done | sort -u; }
# but NAMES EXCEPTIONS prints those of the first that are not of the second.
but() { comm -23 <(each "$1") <(each "$2"); }
cores() { each "$@" | sed -n 's/^\(\(ground\|plane\)-[0-9]*\).*/\1/p' | sort -u; }
site() { local c; for c in 1 2 3; do echo "ground-$c.0.$((($1 - c + 3) % 3))"; done; }
metrics() { curl -s -m 2 --noproxy '*' -H "Authorization: Bearer $(<federation/secrets/reader.token)" "http://127.0.0.1:${port[$1]}/metrics" || true; }
leader() {
	local n
	for _ in {1..50}; do
		for n in $(each "$1"); do
			if [[ $(metrics "$n" | grep '^baton_leader[ {]') == *' 1' ]]; then echo "$n"; return; fi
		done
		sleep 0.1
	done
	echo "$1 has no leader" >&2
	return 1
}
follower() { but "$1" "$(leader "$1")" | tail -1; }

start() { local n; for n in $(each "$1"); do WALL_STEP=clocks/$n nice -n 10 baton node --name "$n" "${@:2}" 2>>"$n.log" & pid[$n]=$!; disown; done; }
signal() { local n pids=(); for n in $(each "${@:2}"); do pids+=("${pid[$n]}"); done; kill "-$1" "${pids[@]}"; }
wipe() { local n; for n in $(each "$@"); do rm -r "federation/data/$n"; done; }
keep_disk() { signal STOP "$1"; cp -a "federation/data/$1" "old-$1"; signal CONT "$1"; }
old_disk() { wipe "$1"; mv "old-$1" "federation/data/$1"; }

# step NAMES SECONDS puts their wall clocks that far ahead of the truth. The recorder's, `phones`, is also the gateways' and the operator's.
step() { local n; for n in $(each "$1"); do printf '%+08d' "$2" 1<>"clocks/$n"; done; }
mkdir clocks
step "${nodes[*]} phones" 0
# api NODE PATH [BODY] asks as an administrator.
api() {
	curl -sf -m 6 --noproxy '*' -H "Authorization: Bearer $(<federation/secrets/admin.token)" -H 'Content-Type: application/json' ${3:+-d "$3"} "http://127.0.0.1:${port[$1]}$2"
}

ports() { local n; for n in $(each "$1"); do printf '%s,' "${port[$n]}"; done; }
link() { echo "udp sport { $(ports "$1") } udp dport { $(ports "$2") }"; }
# drop FROM TO [PERCENT] loses datagrams one way, and sever both ways.
drop() { nft "add rule ip audit in $(link "$1" "$2") ${3:+numgen random mod 100 lt $3} drop"; }
sever() { nft "add rule ip audit in $(link "$1" "$2") drop; add rule ip audit in $(link "$2" "$1") drop"; }
# stall A B SECONDS holds all but a trickle of the datagrams between them, and then delivers them in order.
stall() {
	local queue=(dev lo parent 1: classid 1:2 htb quantum 1500)
	tc class replace "${queue[@]}" rate 100kbit
	nft "add rule ip audit out $(link "$1" "$2") meta priority set 0x10002; add rule ip audit out $(link "$2" "$1") meta priority set 0x10002"
	sleep "$3"
	tc class replace "${queue[@]}" rate 10gbit burst 1m cburst 1m
	sleep 0.3
	# The queue may still be waiting out its old rate, and nothing may overtake it.
	while tc -s class show dev lo classid 1:2 | grep 'backlog [1-9]' >/dev/null; do sleep 0.02; done
	nft flush chain ip audit out
}

# A fault begins when pause or aim returns, and ends with note KIND NAMES.
note() { local core until=$EPOCHREALTIME names=${*:2}; for core in $(cores "${@:2}"); do echo "$1 $core $from $until # ${names//$'\n'/ }" >>faults; done; }
pause() { sleep "$1"; from=$EPOCHREALTIME; }
# at SECONDS waits until the record is that old.
at() { pause "$(awk -v now="$EPOCHREALTIME" -v age="$1" 'NR == 1 { print ($1 + age > now ? $1 + age - now : 0) }' moves)"; }
# aim FROM TO [AFTER] waits until a move between two such cores opens, or some seconds more. Its calls move in the next half second. It gives up after 4 s.
aim() {
	pause "$(awk -v now="$EPOCHREALTIME" -v a="^$1" -v b="^$2" -v after="${3:-0}" 'BEGIN { wait = 4 }
		NF == 3 && $2 ~ a && $3 ~ b && $1 > now + 0.03 && $1 - now < wait { wait = $1 - now } END { print wait - 0.03 + after }' moves)"
}
heal() { sleep "$1"; nft flush chain ip audit in; note "${@:2}"; }
crash() { signal KILL "$1"; note "${2:-crash}" "$1"; }
revive() { start "$1"; note "${2:-hurt}" "$1"; }
freeze() {
	local n pids=()
	for n in $(each "$1"); do pids+=("${pid[$n]}"); done
	kill -STOP "${pids[@]}"; sleep "$2"; kill -CONT "${pids[@]}"; note "${3:-hurt}" "$1"
}
hiccup() { for _ in 1 2 3; do freeze "$1" 0.025; pause 0.03; done; }
pin() { local n; for n in $(each "${@:2}"); do taskset -apc "$1" "${pid[$n]}" >/dev/null; done; }
starve() {
	local all loops=()
	all=$(taskset -pc $$) all=${all##* }
	pin "${all##*[,-]}" "$@"
	for _ in {1..24}; do nice -n 10 timeout 8 taskset -c "${all##*[,-]}" sh -c 'while :; do :; done' & loops+=($!); done
	wait "${loops[@]}" || true
	pin "$all" "$@"; note down "$@"
}
# counters sums the running nodes' counts, which help to trace a broken rule.
counters() { local n; for n in "${nodes[@]}"; do metrics "$n"; done | awk '/^baton.*_total/ && $NF { sub(/{.*/, "", $1); sum[$1] += $NF } END { for (c in sum) print c, sum[c] }' | sort; }
# reached COUNTER notes a schedule that has missed the code that it is meant for.
reached() { counters | grep "$1" >/dev/null || missed=$1; }

# succeed waits for the recorder to choose a backup, loses the federation, and starts its successor.
succeed() {
	until grep -q ^restore moves; do kill -0 "${pid[recorder]}"; sleep 0.1; done
	counters >counters
	signal KILL "${nodes[*]}" 2>/dev/null || true # those that were retired have stopped
	sleep 1
	BATON_DIR=successor
	baton init --from-backup "$(sed -n 's/^restore //p' moves)" --keys-from federation --stopped-at now --pool 100.65.0.0/18 >/dev/null
	nodes=() port=()
	start_new_nodes
}

# shellcheck source=changes.sh
. "$here/changes.sh"

# There are a few more phones than addresses.
founder=$bin/baton
[[ $schedule != upgrade && $schedule != elders ]] || founder=$bin/previous/baton
[[ $schedule != edge* ]] || gnbs=(--gnb 127.0.2.1,127.0.2.2,127.0.2.3 --mirror)
"$founder" init "${gnbs[@]}" --ground 3 --no-orbit --lease 10s --pool "100.64.0.0/$((PHONES > 2200 ? 20 : PHONES > 1100 ? 21 : PHONES > 550 ? 22 : 23))" >/dev/null
# On few processors the nodes' turns cost more than their packets.
((PHONES > 1100)) || echo 'bundle: 5ms' >>federation/federation.yaml
if [[ $founder == "$bin/baton" ]]; then start "${nodes[*]}" --first-start; else keep_running "$founder"; fi
[[ $schedule != edge* ]] || start_members "$(members 1 2 3)"
for core in $(cores ground plane); do leader "$core" >/dev/null; done
[[ $schedule != edge* ]] || for edge in 1 2 3; do member mirror $edge >/dev/null; done
: >faults >moves
read -ra more <<<"${options[$schedule]:-}"
length=${longest[$schedule]:-$length} audit=audit
[[ $schedule != elders ]] || audit=$bin/previous/audit
WALL_STEP=clocks/phones $audit record federation record.gz --for "${length}s" --seed "$seed" --phones "$PHONES" "${more[@]}" >moves &
pid[recorder]=$!
until [[ -s moves ]]; do kill -0 "${pid[recorder]}"; sleep 0.1; done
began=$SECONDS
at 5
"$schedule"
((SECONDS - began < length - 10)) || missed="its end in time"
[[ -z ${longest[$schedule]:-} || $schedule == elders ]] || kill -USR1 "${pid[recorder]}"
[[ ${more[*]} != *--successor* ]] || succeed
wait "${pid[recorder]}"
unset 'pid[recorder]'
[[ -e counters ]] || counters >counters
status=0
nice -n 10 "$audit" judge record.gz faults >verdict 2>&1 || status=$?
if [[ -e own-rules ]]; then # that the schedule has judged itself
	cat own-rules >>verdict
	! grep -qv ' 0 broken' own-rules || status=1
fi
[[ -z $missed ]] || { echo "the schedule did not reach $missed, so the run is no pass" >>verdict; ((status == 1)) || status=2; }
echo $status >status
echo "== $schedule: exit $status"$'\n'"$(grep -v ' 0 broken' verdict)"
exit $status
