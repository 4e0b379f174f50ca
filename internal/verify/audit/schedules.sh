# The audit's schedules of faults. loopback.sh and changes.sh have the verbs. Each must end 15 s before the traffic does.
# shellcheck shell=bash disable=SC2034
schedules=(upgrade growth shrinkage elders backups edges edge_cores texts clocks restarts backlog homes blinks hiccups windows strands gateways uneven sites stalls planes blackouts cuts leaders crashes loners links radios fades desks overload calm)
length=100
# These take as long as their commands do, up to so many seconds.
declare -A longest=([growth]=300 [shrinkage]=300 [upgrade]=400 [elders]=150 [edges]=150 [edge_cores]=130)
declare -A options=(
	[texts]='--text-every 6s'
	[growth]='--successor successor --text-every 20s --gateway kill:0:31s:3s'
	[shrinkage]='--successor successor --text-every 20s --gateway stop:1:23s:4s'
	[upgrade]='--text-every 10s'
	[edges]='--text-every 20s'
	[edge_cores]='--text-every 20s --gateway kill:0:12s:3s'
	[desks]=--bulk
	[hiccups]='--gateway kill:0:10s:3s,kill:1:20s:3s'
	[backups]='--successor successor'
	[restarts]="--rebalance --gateway $(for i in {0..25}; do printf 'stop:%d:%ds:2800ms,' $((i < 19 ? 0 : 1)) $((8 + 3 * i)); done)pause:0:87s:50ms"
	[backlog]='--gateway pause:0:8s:8s,pause:1:22s:8s,kill:0:37s:3s,kill:1:50s:3s,kill:0:63s:3s,kill:1:76s:3s'
	[sites]='--gateway kill:0:5s:14s'
	[uneven]='--uneven --gateway stop:0:8s:5s,kill:1:17s:3s,slew:0:24s:15s,pause:0:42s:400ms,stop:1:47s:5s,kill:0:56s:300ms,slew:1:60s:15s'
	[gateways]='--gateway kill:0:10s:5s,pause:0:20s:3s,kill:1:28s:4s,pause:0:36s:100ms,pause:1:40s:3s,kill:0:47s:300ms,pause:0:52s:900ms,stop:1:76s:5s'
)

calm() { :; }

# Leaders die or pause as calls move, and come back with a kept, an empty or an old disk.
crashes() {
	local n
	keep_disk ground-2.0.0; keep_disk plane-3.0.0; note hurt ground-2.0.0 plane-3.0.0
	n=$(leader plane-1); aim plane-1 ''; crash "$n"; sleep 2; revive "$n"; pause 2
	n=$(leader plane-2); aim '' plane-2; crash "$n"; sleep 2; wipe "$n"; revive "$n"; pause 2
	n=$(leader ground-1); aim plane plane; crash "$n"; sleep 2; wipe "$n"; revive "$n"; pause 2
	aim plane plane; crash ground-2.0.0; sleep 2; old_disk ground-2.0.0; revive ground-2.0.0; pause 2
	aim plane-3 ''; crash plane-3.0.0; sleep 2; old_disk plane-3.0.0; revive plane-3.0.0; pause 2
	n=$(leader plane-1); aim '' plane-1; freeze "$n" 4; pause 2
	n=$(leader ground-3); aim plane plane; freeze "$n" 4; pause 2
	# With one node dead for some time, another restarts with an empty disk.
	crash plane-2.0.0; sleep 6; note hurt plane-2.0.0; pause 0
	crash plane-2.0.1; sleep 0.5; wipe plane-2.0.1; start plane-2.0.1; sleep 3; start plane-2.0.0; note hurt plane-2
}

# Whole cores die or pause, and one plane's nodes crash in turn.
blackouts() {
	local n
	aim plane-1 ''; crash plane-1 blackout; sleep 3; revive plane-1 gone; pause 7
	freeze plane-3 14 gone; pause 7
	aim plane plane; crash ground-2 blackout; sleep 14; revive ground-2 gone; pause 8
	for n in plane-2.0.{0,1,2,0}; do crash "$n"; sleep 0.5; revive "$n"; pause 2.5; done
}

# Each plane is cut off for longer than its lease: both ways, outwards, inwards.
cuts() {
	aim plane-1 ''; sever plane-1 "$(but 'ground plane' plane-1)"; heal 14 cut plane-1; pause 6
	aim '' plane-2; drop plane-2 "$(but 'ground plane' plane-2)"; heal 14 cut plane-2; pause 6
	aim plane-3 ''; drop "$(but 'ground plane' plane-3)" plane-3; heal 14 cut plane-3
}

# A leader keeps its own shard and loses every other core, for longer than a lease.
leaders() {
	local n
	n=$(leader ground-1); aim plane plane; sever "$n" "$(but 'ground plane gateway' ground-1)"; heal 16 hurt "$n"; pause 3
	n=$(leader plane-1); aim plane-1 ''; sever "$n" "$(but 'ground plane' plane-1)"; heal 16 hurt "$n"; pause 3
	n=$(leader ground-2); aim plane plane; drop "$n" "$(but 'ground plane gateway' ground-2)"; heal 8 hurt "$n"; pause 3
	n=$(leader plane-2); aim '' plane-2; drop "$(but 'ground plane' plane-2)" "$n"; heal 8 hurt "$n"
}

# A leader loses its own shard. Then a shard is split, and a plane is left on the side of its minority.
loners() {
	local n core
	for core in ground-1 plane-2; do
		n=$(leader $core); aim plane-2 ''; sever "$n" "$(but $core "$n")"; heal 5 hurt "$n"; pause 2
		n=$(leader $core); aim '' plane-2; drop "$(but $core "$n")" "$n"; heal 4 hurt "$n"; pause 2
	done
	n=$(leader ground-2); aim plane-1 ''; sever "$n plane-1" "$(but ground-2 "$n")"; heal 6 hurt ground-2 plane-1; pause 3
	n=$(leader ground-3); aim '' plane-3; drop "$n plane-3" "$(but ground-3 "$n")"; heal 6 hurt ground-3 plane-3
}

# Single links and feeders are cut or lossy, and anchors lose the gateway.
links() {
	ip link set lo gso_max_segs 1
	aim plane-1 ''; sever plane-1 ground; heal 4 hurt plane-1; pause 1
	aim '' plane-2; drop ground plane-2; heal 4 hurt plane-2; pause 1
	aim plane-3 ''; drop plane-3 ground 30; drop ground plane-3 30; heal 4 hurt plane-3; pause 1
	aim plane plane; sever plane-1 'plane-2 plane-3'; heal 4 hurt plane; pause 1
	aim plane-2 ''; drop plane-2.0.0 ground-1; heal 4 hurt plane-2 ground-1; pause 1
	aim plane plane; sever ground-1.0.0 gateway; heal 4 hurt ground-1; pause 1
	aim plane plane; drop gateway ground-2.0.1; heal 4 hurt ground-2; pause 1
	aim plane plane; drop ground-3.0.0 gateway; heal 4 hurt ground-3
}

# One node of a core is mute, deaf or both on the radio, and keeps every other link.
radios() {
	local n
	n=$(leader plane-1); aim plane-1 ''; drop "$n" phones; heal 6 hurt "$n"; pause 1
	n=$(leader plane-2); aim '' plane-2; drop phones "$n"; heal 6 hurt "$n"; pause 1
	n=$(leader plane-3); aim plane-3 ''; sever phones "$n"; heal 6 hurt "$n"; pause 1
	n=$(follower plane-1); aim plane-1 ''; drop phones "$n"; heal 5 hurt "$n"; pause 1
	n=$(follower plane-2); aim '' plane-2; drop "$n" phones; heal 5 hurt "$n"; pause 1
	n=$(leader ground-1); aim '' ground-1; sever phones "$n"; heal 5 hurt "$n"
}

# The phones stop hearing a whole core just as it releases them, so that no ticket arrives.
fades() {
	local core
	for core in plane-{1,2,3,1,2,3}; do
		aim $core ''; drop $core phones; heal 3 gone $core; pause 5
	done
}

# Some or all of a node's links hold their datagrams.
stalls() {
	local n
	ip link set lo txqueuelen 30000
	tc qdisc add dev lo root handle 1: htb
	for n in plane-1.0.0 ground-1.0.0 plane-2.0.1 ground-2.0.1; do
		aim "${n%%.*}" ''; stall $n "$(but 'ground plane gateway phones' $n)" 0.9; note stall $n; pause 1
		aim '' "${n%%.*}"; stall $n "$(but ground $n)" 1.5; note hurt $n; pause 1
	done
	aim plane plane; stall ground-3.0.0 gateway 0.9; note hurt ground-3; pause 1
	aim plane-3 ''; stall plane-3.0.0 phones 0.9; note stall plane-3
}

# A whole site dies and returns with empty disks, is cut off and runs on, or is paused. The first two have a gateway node each.
sites() {
	crash "$(site 1)"; sleep 14; wipe "$(site 1)"; revive "$(site 1)"; pause 10
	aim plane plane; sever "$(site 2) gateway.0.1" "$(but 'ground plane gateway.0.0' "$(site 2)")"; heal 14 hurt "$(site 2)"; pause 8
	aim plane plane; freeze "$(site 3)" 6
}

# The recorder kills and pauses two gateway nodes. Then the first is cut off, and then some of its links stall.
gateways() {
	ip link set lo txqueuelen 30000
	tc qdisc add dev lo root handle 1: htb
	at 59
	sever gateway.0.0 'ground gateway.0.1'; heal 3 hurt ground; pause 4
	stall gateway.0.0 "$(site 1) gateway.0.1" 0.9; note hurt ground; pause 4
	stall gateway.0.0 'ground gateway.0.1' 0.9; note hurt ground
}

# Legs and sites differ in delay for good, and datagrams overtake one another. The recorder stops, kills and slews the gateway nodes, and a radio goes mute.
uneven() {
	at 33
	aim plane-1 ''; drop plane-1.0.0 phones; heal 5 hurt plane-1.0.0; pause 3
	aim '' plane-2; drop phones plane-2.0.1; heal 5 hurt plane-2.0.1
}

# A plane dies, or loses its radios, as a move opens. Its phones leave for the core that also covers them.
planes() {
	local core
	for core in plane-{1,2}; do
		aim $core ''; crash $core blackout; sleep 13; revive $core gone; pause 6
	done
	aim plane-3 ''; sever plane-3 phones; heal 4 gone plane-3; pause 6
	aim '' plane-1; sever plane-1 "$(but 'ground plane phones' plane-1)"; heal 13 down plane-1
}

# Nodes that have passed an operator's change on stop hearing the home's leader, while a bulk change runs.
desks() {
	local n
	for _ in 1 2 3 4; do
		n=$(leader ground-1); pause 0; drop "$n" "$(follower ground-1)"; heal 3.5 hurt ground-1; pause 3
		drop "$(but 'ground plane' ground-3.0.2)" ground-3.0.2; heal 3.5 hurt ground-3; pause 3
	done
}

# Whole cores share one processor with busy loops, so that packets wait in their nodes.
overload() {
	starve plane-1; pause 8; starve ground-1; pause 8; starve plane-{2,3}; pause 8; starve ground plane
	reached dropped_late
}

# Backups are taken while homes' leaders die, pause and lose their shards. Then the federation is lost, and one of them is restored.
backups() {
	local n
	n=$(leader ground-1); at 11.5; crash "$n"; sleep 3; revive "$n"; pause 4
	n=$(leader ground-2); aim plane plane; freeze "$n" 4; pause 4
	n=$(leader ground-3); aim plane plane; sever "$n" "$(but ground-3 "$n")"; heal 6 hurt "$n"; pause 4
	n=$(leader ground-2); aim plane plane; crash "$n"; sleep 2; wipe "$n"; revive "$n"; pause 4
	n=$(leader ground-1); aim plane plane; drop "$n" "$(follower ground-1)"; heal 6 hurt "$n"
}

# The gateway nodes restart cleanly 26 times, and some balances are set 80 times a second, while planes that hold their counts are cut off.
restarts() {
	at 9; sever plane-1 "$(but 'ground plane' plane-1)"; heal 54 cut plane-1; pause 2
	aim plane-2 ''; sever plane-2 "$(but 'ground plane' plane-2)"; heal 16 cut plane-2
}

# Gateway nodes pause for longer than a bar may take. Then each is killed when its acknowledgements have not been reaching the phones, nor its counts the homes.
backlog() {
	at 36.5; drop 'ground plane-2 plane-3' plane-1; heal 1.5 down plane-1
	at 49.5; drop 'ground plane-1 plane-3' plane-2; heal 1.5 down plane-2
	at 62.5; drop gateway.0.0 'ground gateway.0.1'; heal 1.5 hurt ground
	at 75.5; drop ground phones; drop plane phones; heal 1 down ground plane
}

# A home dies, and before the cores notice, a source falls silent as its calls move, so that they renounce it. A home that is also
# an owner restarts after its phones have left. A plane loses its majority, and then its last node.
homes() {
	local i began_dying
	for i in 1 2 3; do
		aim plane-$i ''; crash ground-$i blackout; began_dying=$from
		pause 0.2; drop plane-$i phones; heal 0.4 down plane-$i
		sleep 7; from=$began_dying; revive ground-$i gone; pause 5
	done
	aim ground-1 '' 0.15; crash ground-1 blackout; sleep 6; revive ground-1 gone; pause 5
	aim plane-2 ''; crash 'plane-2.0.0 plane-2.0.1' blackout; began_dying=$from
	pause 2.5; crash plane-2.0.2; sleep 1; from=$began_dying; revive plane-2 down
}

# Whole cores stall for a moment as their calls move, which must drop none. The last two do so beside a target that has just been cut off.
blinks() {
	local core stall began_cut
	for stall in 0.06 0.1 0.16; do
		for core in plane-1 plane-2 ground-1; do aim $core ''; freeze $core $stall; pause 0.5; done
		aim '' plane-3 0.1; freeze plane-3 $stall; pause 0.5
	done
	for core in plane-{1,2}; do
		aim '' $core; sever $core "$(but 'ground plane' $core)"; began_cut=$from
		pause 0.6; freeze "$(but plane $core)" 0.1; from=$began_cut; heal 2 cut $core; pause 5
	done
}

# A source or a target dies, pauses or loses its radios in the midst of a window. The other core must keep the calls.
windows() {
	aim plane-1 '' 0.2; crash plane-1 blackout; sleep 2; revive plane-1 gone; pause 6
	aim '' plane-2 0.2; crash plane-2 blackout; sleep 1; revive plane-2 gone; pause 6
	aim plane-3 '' 0.3; freeze plane-3 1 gone; pause 6
	aim '' plane-1 0.3; freeze plane-1 1 gone; pause 6
	aim plane-2 '' 0.2; sever plane-2 phones; heal 2 gone plane-2; pause 6
	aim '' plane-3 0.2; sever plane-3 phones; heal 1 gone plane-3; pause 6
	aim plane-3 '' 0.2; crash plane-3 blackout; sleep 2; revive plane-3 gone
}

# One link at a time is cut as calls move, between the leaders that a handover needs, and from a leader to one follower.
strands() {
	local a b way
	for way in sever drop; do
		a=$(leader plane-1) b=$(leader ground-1); aim plane-1 ''; $way "$a" "$b"; heal 3 hurt "$a" "$b"
		a=$(leader ground-2) b=$(leader plane-2); aim '' plane-2; $way "$a" "$b"; heal 3 hurt "$a" "$b"
		a=$(leader plane-3) b=$(leader plane-1); aim plane-3 ''; $way "$a" "$b"; heal 3 hurt "$a" "$b"
		a=$(leader plane-2) b=$(follower plane-2); aim plane-2 ''; $way "$a" "$b"; heal 3 hurt "$a"
		a=$(leader ground-3) b=$(leader ground-1); aim plane plane; $way "$a" "$b"; heal 3 hurt "$a" "$b"
		a=$(leader ground-1); aim plane plane; $way gateway.0.0 "$a"; heal 3 hurt "$a"
	done
}

# A node dies just after those that must notice it have stalled three times, for 25 ms: gateway nodes, anchors and planes' leaders.
hiccups() {
	local n age
	for age in 9.6 19.6; do at $age; hiccup ground; done
	for n in 1 2 3; do
		pause 5; n=$(leader ground-$n); aim plane plane; hiccup 'plane ground'; pause 0; crash "$n"; sleep 2; revive "$n"
	done
	for n in 1 2 3; do
		pause 3; n=$(leader plane-$n); aim "${n%%.*}" ''; hiccup 'plane ground'; pause 0; crash "$n"; sleep 2; revive "$n"
	done
}

# Every process's wall clock steps by seconds and by hours, both ways: all together, and each by itself. Meanwhile leaders pause,
# die and return with a wrong clock, and sit on an operator's changes for longer than it waits. No plane may forget a move that is yet to come.
clocks() {
	local all="${nodes[*]} phones" steps=(2 -2 10 -10 60 -60 3600 -3600 18000 -18000) by core n lost=0 opens
	RANDOM=$seed
	opens=$(date -u -d '+30 min' +%FT%TZ)
	for core in plane-{1,2,3}; do
		api ground-1.0.0 "/v1/cores/$core/moves" "{\"moves\": [{\"cells\": [999], \"to\": \"ground-1\", \"opens\": \"$opens\", \"closes\": \"$opens\"}]}"
	done
	for by in "${steps[@]}"; do aim plane ''; step "$all" "$by"; sleep 0.5; done
	[[ $(api plane-1.0.0 /v1/node) == *clock_off* ]] || missed=clock_off
	scatter() { for n in $all; do printf '%+08d' "${steps[RANDOM % ${#steps[@]}]}" 1<>"clocks/$n"; done; }
	for core in ground-1 plane-1 ground-2 plane-2; do
		scatter; n=$(leader $core); aim plane plane; crash "$n"; sleep 1; revive "$n"; pause 2; scatter; pause 1
	done
	n=$(leader ground-3); aim plane plane; step "$all" 0; (sleep 3; step "$all" -10) & freeze "$n" 6; pause 1
	scatter; n=$(leader plane-3); aim plane-3 ''; freeze "$n" 2
	while ((SECONDS - began < length - 20)); do scatter; sleep 0.7; done
	for core in plane-{1,2,3}; do [[ $(api ground-1.0.0 "/v1/cores/$core/moves?cells=999") == *999* ]] || lost=$((lost + 1)); done
	printf '%-46s %9d judged %6d broken\n' coverage/moves_kept 3 $lost >own-rules
	# The kernel's stamps do not step, so an idle recorder whose clock is wrong would take each gap between datagrams for a stall of its own.
	step phones 0
}

# Each phone sends a text every 2 s. Homes' and planes' leaders die and return empty, a plane is cut off past its lease, and a home and a plane die whole.
texts() {
	local n core
	for core in ground-1 plane-1 ground-2; do n=$(leader $core); aim plane plane; crash "$n"; sleep 2; wipe "$n"; revive "$n"; pause 3; done
	aim plane-2 ''; sever plane-2 "$(but 'ground plane' plane-2)"; heal 14 cut plane-2; pause 6
	aim plane plane; crash ground-3 blackout; sleep 6; revive ground-3 gone; pause 6
	aim plane-3 ''; crash plane-3 blackout; sleep 3; revive plane-3 gone
}

# Standard UEs move among the planes. One member of an edge is restarted, lost, killed, paused, cut off or stopped. Then both are.
edges() {
	local m
	aim plane-1 plane; restart_edge 1; note hurt plane-1; pause 2
	m=$(member active 2); aim plane-2 plane 0.2; lose_member "$m" 2; note takeover plane-2; pause 2
	m=$(member active 3); aim plane plane-3 0.2; stop_members KILL "$m"; start_members "$m"; note takeover plane-3; pause 2
	m=$(member active 1); aim plane plane-1 0.2; pause_members "$m" 2; note takeover plane-1; pause 2
	m=$(member active 2); aim plane plane-2 0.2; sever "$m" 'plane edge'; heal 2 takeover plane-2; pause 2
	m=$(member mirror 3); aim plane-3 plane 0.2; lose_member "$m" 2; note hurt plane-3; pause 2
	m=$(member active 1); aim plane-1 plane 0.2; stop_members TERM "$m"; sleep 0.5; start_members "$m"; note hurt plane-1; pause 2

	m=$(members 2); aim plane-2 plane 0.2; stop_members KILL "$m"; sleep 1; start_members "$m"; note edge_down plane-2; pause 6
	m=$(members 3); aim plane plane-3 0.2; stop_members KILL "$m"; start_members "$m"; note edge_down plane-3; pause 6
	m=$(members 1); aim plane-1 plane; stop_members TERM "$m"; sleep 0.5; start_members "$m"; note edge_down plane-1; pause 6
	m=$(members 2); aim plane-2 plane 0.2; pause_members "$m" 2; note edge_down plane-2; pause 6
	m=$(members 3); stop_members KILL "$m"; rm /dev/shm/baton-*-10.0.[01].*; sleep 2; start_members "$m"; note edge_lost plane-3
}

# The cores behind the edges fail. Leaders die and pause, a plane dies whole, and one is cut off with its edge for longer than its lease.
# Then an edge's active member fails beside a dead witness, and while its plane is cut off.
edge_cores() {
	local n m
	n=$(leader plane-1); aim plane-1 plane; crash "$n"; sleep 2; wipe "$n"; revive "$n"; pause 2
	n=$(leader ground-1); aim plane plane; crash "$n"; sleep 2; revive "$n"; pause 2
	n=$(leader plane-2); aim plane plane-2; freeze "$n" 4; pause 2
	aim plane-3 plane; sever 'plane-3 edge-3' "$(but 'ground plane edge' 'plane-3 edge-3')"; heal 14 cut plane-3; pause 8
	aim plane-1 plane 0.2; crash plane-1 blackout; sleep 3; revive plane-1 gone; pause 8

	n=$(leader plane-2) m=$(member active 2); crash "$n"; aim plane plane-2 0.2; lose_member "$m" 2; note takeover plane-2; wipe "$n"; revive "$n"; pause 4
	m=$(member active 3); pause 0; sever 'plane-3 edge-3' "$(but 'ground plane edge' 'plane-3 edge-3')"; sleep 1
	(pause 0; pause_members "$m" 1; note takeover plane-3); heal 0.5 cut plane-3
}

# A ground core is added. It takes subscribers and addresses from others, and a plane gets five replicas. The seed chooses which.
growth() {
	RANDOM=$seed
	local giver=ground-$((1 + RANDOM % 3)) anchor=ground-$((1 + RANDOM % 3)) plane=plane-$((1 + RANDOM % 3))
	reshape ground-1 add:ground-4
	reshape "$giver ground-4" "subscribers:$giver:$giver,ground-4"
	reshape "$anchor ground-4" "addresses:$anchor:ground-4"
	reshape $plane "replicas:$plane:5"
}

# A ground core gets five replicas, and another is retired and then removed.
shrinkage() {
	RANDOM=$seed
	local replaced=ground-$((1 + RANDOM % 2))
	reshape $replaced "replicas:$replaced:5"
	reshape "ground-3 $replaced" retire:ground-3 subscribers:ground-3:ground-1,ground-2
	remove ground-3
}

# The last release goes forward, back and forward, and is finalised. The command is killed on the way, and so is a node.
upgrade() {
	RANDOM=$seed
	take_to "$bin/baton"
	take_to "$bin/previous/baton"
	take_to "$bin/baton"
	finalise
	pause 10 # for texts
}

# The last release's own phones, gateways, operator and judge, while the nodes go forward and back.
elders() {
	RANDOM=$seed
	take_to "$bin/baton"
	take_to "$bin/previous/baton"
	! grep -q ^upgrade_failed faults || missed='the end of its upgrades'
	sed -i /^upgrade/d faults # that judge knows only faults
}
