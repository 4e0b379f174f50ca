package sim

import (
	"strings"
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/mono"
	"baton/internal/control/shard"
	"baton/internal/dataplane/forward"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/replica"
	"baton/internal/replica/memdisk"
)

const (
	// startUnixMs is what a correct wall clock reads at time zero.
	startUnixMs = 1_800_000_000_000
	// socketBuffer is how many arrivals wait for a packet loop that is stalled.
	socketBuffer = 256
	// These are as in internal/node.
	signalEvery = 10 * ms
	pausedAfter = 200 * ms
	restFor     = 50 * ms
)

// node is a machine: what outlasts its processes.
type node struct {
	w         *world
	id        session.NodeID
	place     int
	clock     clock
	wallError time.Duration
	// While these are above zero, no phone hears it, and it hears none.
	mute, deaf int

	disk     memdisk.Disk
	oldDisk  memdisk.Disk
	diskWait time.Duration // on top of its usual latency
	wiped    bool          // it has lost durable writes, and has not been seen to recover

	life  *life // nil while it is down
	lives int
}

// life is one process. Like internal/node it has a packet loop and a control
// loop, which share only a queue each way, and either may stall alone.
type life struct {
	*node
	shard *shard.Shard
	path  *forward.Path

	arrivals, orders, tasks []func()
	frames                  []frame
	tasksAt                 mono.Time
	forwardUntil            mono.Time
	packetAlarm             alarm
	controlAlarm            alarm
	packetStalls            int
	controlStalls           int
	stalledAt, stalledFor   time.Duration // of the packet loop: when it last began to, and in all
	restUntil               mono.Time
	syncing                 bool

	witness
}

func (n *node) start() {
	w := n.w
	l := &life{node: n, tasksAt: mono.Never, witness: newWitness()}
	l.packetAlarm = alarm{clock: n.clock, ring: l.turnPackets}
	l.controlAlarm = alarm{clock: n.clock, ring: l.turnControl}
	n.life, n.lives = l, n.lives+1
	w.log("%v starts", n.id)
	l.path = forward.New(forward.Config{
		Self: n.id, Topology: w.topology, Boot: w.random.Uint64() | 1, Radio: l, Mesh: l, Control: l,
	})
	var err error
	l.shard, err = shard.New(n.clock.read(), shard.Config{
		Self: n.id, Topology: w.topology, HomeKey: federationtest.HomeKey, FirstStart: n.lives == 1,
		ViaHome: w.layout.viaHome, LogBytes: w.layout.logBytes, Rand: w.entropy,
		UnixMs: func() int64 { return startUnixMs + (w.now + n.wallError).Milliseconds() },
		Edge:   l, Network: l, Disk: l, Answered: w.answered, DescribeEdge: l.path.Describe,
	}, n.disk.Saved())
	if err != nil {
		w.fail("crash", "%v does not start: %v", n.id, err)
	}
	l.turnControl()
}

// diskFate is what a node finds on its disk when it starts again.
type diskFate string

const (
	diskKept     diskFate = "kept"
	diskPowerCut diskFate = "power-cut"
	diskOld      diskFate = "old"
	diskEmpty    diskFate = "empty"
)

func (n *node) kill(fate diskFate) {
	n.w.log("%v is killed, disk %s", n.id, fate)
	n.w.mark("disk " + string(fate))
	n.life.markCounters()
	n.life = nil
	switch fate {
	case diskKept:
		n.disk.Sync()
	case diskPowerCut:
		n.disk.Crash(n.w.random.IntN(n.disk.Pending() + 1))
	case diskOld:
		n.disk, n.wiped = *n.oldDisk.Clone(), true
	case diskEmpty:
		n.disk, n.wiped = memdisk.Disk{}, true
	}
}

// mayWipe reports whether a majority of the shard's disks would still be whole.
func (n *node) mayWipe() bool {
	siblings, whole := n.w.nodesOfShard(n.id.Shard()), 0
	for _, s := range siblings {
		if s.wiped = s.wiped && (s.life == nil || s.status().Suspect); !s.wiped && s != n {
			whole++
		}
	}
	return whole > len(siblings)/2
}

func (n *node) status() admin.NodeStatus { return n.life.shard.Status() }

// ready is what the node would answer to the mesh's probe.
func (n *node) ready() bool {
	return n.life != nil && n.life.packetStalls == 0 && n.clock.read() < n.life.forwardUntil && n.clock.read() >= n.life.restUntil
}

func (l *life) markCounters() {
	for name, count := range l.shard.Status().Counters {
		if l.w.marks[name] += int(count); count > 0 && (strings.Contains(name, "malformed") || name == "usage_without_warrant") {
			l.w.fail("agreement", "%v counts %d %s among honest peers", l.id, count, name)
		}
	}
}

// stall stops either loop or both, and returns what lets them go on.
func (l *life) stall(packets, control int) (resume func()) {
	if l.packetStalls == 0 {
		l.stalledAt = l.w.now
	}
	l.packetStalls, l.controlStalls = l.packetStalls+packets, l.controlStalls+control
	return func() {
		l.packetStalls, l.controlStalls = l.packetStalls-packets, l.controlStalls-control
		if lost := l.w.now - l.stalledAt; packets > 0 && l.packetStalls == 0 {
			if l.stalledFor += lost; lost > pausedAfter {
				l.restUntil = l.clock.read().Add(restFor)
				l.path.Rest(l.restUntil)
			}
		}
		l.turnPackets()
		l.turnControl()
	}
}

func (l *life) runningTime() time.Duration { return l.w.now - l.stalledFor }

// arrive hands something from the socket to the node's present life.
func (n *node) arrive(take func(*life)) {
	if l := n.life; l != nil && len(l.arrivals) < socketBuffer {
		l.arrivals = append(l.arrivals, func() { take(l) })
		l.turnPackets()
	}
}

func drain(queue *[]func()) {
	for _, do := range *queue {
		do()
	}
	*queue = (*queue)[:0]
}

func (l *life) turnPackets() {
	if l.life != l || l.packetStalls > 0 {
		return
	}
	now := l.clock.read()
	l.path.Advance(now)
	drain(&l.orders)
	drain(&l.arrivals)
	next := l.path.Flush()
	l.sendFrames()
	if now >= l.tasksAt {
		l.tasksAt = mono.Never
		l.turnControl()
	}
	l.packetAlarm.set(min(next, l.tasksAt))
}

func (l *life) turnControl() {
	if l.life != l || l.controlStalls > 0 {
		return
	}
	l.shard.Advance(l.clock.read())
	drain(&l.tasks)
	next, err := l.shard.Flush()
	if err != nil {
		l.w.fail("crash", "%v stops: %v", l.id, err)
	}
	if l.controlAlarm.set(next); len(l.orders) > 0 {
		l.turnPackets()
	}
}

// submit queues a task for the control loop, which the packet loop wakes within that time.
func (l *life) submit(within time.Duration, task func()) {
	l.tasks, l.tasksAt = append(l.tasks, task), min(l.tasksAt, l.clock.read().Add(within))
}

// Write implements replica.Disk.
func (l *life) Write(write replica.Write) {
	w, wait := l.w, l.w.between(ms/5, 2*ms)+l.diskWait
	if l.disk.Write(write); write.Snapshot != nil {
		w.mark("snapshot written")
	}
	if flaw.On(flaw.Fsync) {
		w.after(wait, func() { l.written(write.ID) })
		wait += 5 * second
	}
	if l.syncing {
		return
	}
	l.syncing = true
	w.after(wait, func() {
		if l.syncing = false; l.life != l {
			return
		}
		if ids := l.disk.Sync(); !flaw.On(flaw.Fsync) {
			l.written(ids...)
		}
	})
}

func (l *life) written(ids ...uint64) {
	for _, id := range ids {
		l.tasks = append(l.tasks, func() { l.shard.Written(id) })
	}
	l.turnControl()
}
