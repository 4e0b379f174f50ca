# The schedules' verbs for edges, reshapes and upgrades. loopback.sh reads this file.
# shellcheck shell=bash disable=SC2034,SC2154

# Each edge is a pair. members NUMBERS prints those edges' members, and member ROLE NUMBER the one that has that role, once one has.
members() { local n; for n; do each "edge-$n.0"; done; }
member() {
	local m
	for _ in {1..50}; do
		for m in $(members "$2"); do
			if [[ $(curl -s -m 1 --noproxy '*' "http://127.0.0.1:${port[$m]}/role") == "$1" ]]; then echo "$m"; return; fi
		done
		sleep 0.1
	done
	echo "edge-$2 has no $1 member" >&2
	return 1
}
start_members() { local m; for m in $1; do nice -n 10 baton edge "$m" 2>>"$m.log" & pid[$m]=$!; done; }
# stop_members SIGNAL MEMBERS returns when they have exited.
stop_members() { local m; signal "$1" "$2"; for m in $2; do wait "${pid[$m]}" 2>/dev/null || true; done; }
pause_members() { signal STOP "$1"; sleep "$2"; signal CONT "$1"; }
# lose_member MEMBER SECONDS silences it for that long. It comes back with no shared memory and no disk. The edges' ids are 8 to 10.
lose_member() {
	signal STOP "$1"; sleep "$2"; stop_members KILL "$1"
	rm -r /dev/shm/baton-*-"$((7 + ${1:5:1}))${1:6}".* "federation/cache/$1"
	start_members "$1"
}
# restart_edge NUMBER does what `baton restart` does.
restart_edge() {
	local m mirror active
	mirror=$(member mirror "$1") active=$(member active "$1")
	for m in "$mirror" "$active"; do stop_members USR1 "$m"; start_members "$m"; member mirror "$1" >/dev/null; done
}

# operate ARGUMENTS starts one of the operator's commands, and finish awaits its status.
operate() { echo "$EPOCHREALTIME baton $*" >>commands.log; nice -n 10 baton "$@" >>commands.log 2>&1 & pid[command]=$!; }
finish() { wait "${pid[command]}" 2>/dev/null; }
interrupt() { kill -KILL "${pid[command]}" 2>/dev/null || true; finish || true; }

# start_new_nodes gives each node that the file has gained its first start.
start_new_nodes() {
	local name number
	while read -r name number; do
		[[ -z ${port[$name]:-} && -d $BATON_DIR/nodes/$name ]] || continue
		nodes+=("$name") port[$name]=$number
		start "$name" --first-start
	done < <(awk '/^  name:/ { core = $2; shard = -1 } /^  - (nodes|retire):/ { shard++; replica = 0 }
		/^    - address:/ && core ~ /^(ground|plane)/ { sub(/.*:/, ""); print core "." shard "." replica++, $0 }' "$BATON_DIR/federation.yaml")
}

# supervise QUARTERS does that for so many quarters of a second, or until the command ends.
supervise() { for _ in $(seq "$1"); do start_new_nodes; kill -0 "${pid[command]}" 2>/dev/null || return 0; sleep 0.25; done; }

# strike CORES draws a fault: the leader of one of those dies, dies and loses its disk, or pauses; or a plane is cut off.
strike() {
	local n candidates=("$@") plane=plane-$((1 + RANDOM % 3))
	n=${candidates[RANDOM % $#]}
	n=$(leader "$n")
	pause 0
	case $((RANDOM % 4)) in
	0) crash "$n"; sleep 2; revive "$n" ;;
	1) crash "$n"; sleep 2; wipe "$n"; revive "$n" ;;
	2) freeze "$n" 3 ;;
	3) sever $plane "$(but 'ground plane' $plane)"; heal 3 cut $plane ;;
	esac
}

# reshape CORES CHANGE... applies changes that `audit wish` knows. A fault strikes those cores meanwhile, and the command is killed and run again.
reshape() {
	local began_at=$EPOCHREALTIME kind=reshape
	audit wish federation/federation.yaml wish.yaml "${@:2}"
	operate apply --no-start wish.yaml
	supervise $((4 + RANDOM % 32))
	# shellcheck disable=SC2086
	strike $1
	supervise $((RANDOM % 12))
	interrupt
	operate apply --no-start --wait 90s wish.yaml
	supervise 800
	finish || kind=reshape_failed
	from=$began_at; note $kind "${1%% *}"
}

remove() {
	local kind=reshape
	pause 0
	operate apply --no-start --wait 60s --remove "$1"
	finish || kind=reshape_failed
	note $kind "$1"
}

# keep_running BINARY installs it, and plays systemd: whenever a node exits, it starts the binary that is then installed.
keep_running() {
	local n first
	ln -s "$1" installed
	for n in "${nodes[@]}"; do
		for ((first = 1; ; first = 0)); do
			nice -n 10 ./installed node --name "$n" --first-start=$first 2>>"$n.log" & echo $! >"$n.pid"
			wait $! || sleep 1
		done 2>/dev/null &
	done
}

# take_to BINARY has every node run it. The command is killed on the way, and run again. Between the two, a node of a shard that is whole is killed too.
take_to() {
	local began_at=$EPOCHREALTIME kind=upgrade n victim=${nodes[RANDOM % ${#nodes[@]}]} whole=1
	ln -s "$1" installing; mv -T installing installed
	operate upgrade --to "$1" {ground,plane}-{1,2,3}
	sleep $((3 + RANDOM % 9)).$((RANDOM % 10))
	interrupt
	sleep 0.3 # for a node that it has just told to stop
	for n in $(each "${victim%.*}"); do api "$n" /readyz >/dev/null || whole=; done
	if [[ $whole ]]; then pid[$victim]=$(<"$victim.pid"); pause 0; crash "$victim"; fi
	operate upgrade --to "$1" {ground,plane}-{1,2,3}
	finish || kind=upgrade_failed
	sleep 1.5 # the victim may have needed no other restart, and be on its way back
	for n in "${nodes[@]}"; do [[ /proc/$(<"$n.pid")/exe -ef $1 ]] || kind=upgrade_failed; done
	from=$began_at; note $kind ground-1
}

finalise() {
	local kind=upgrade
	pause 0
	operate upgrade finalise
	finish && grep -qx "level: $("$bin/baton" version | awk '{ print $NF }')" federation/federation.yaml || kind=upgrade_failed
	note $kind ground-1
}
