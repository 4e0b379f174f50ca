package sim

import (
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/replica/memdisk"
)

// startUnixMs is what a correct wall clock reads at time zero.
const startUnixMs = 1_800_000_000_000

// node is a machine: what outlasts its processes.
type node struct {
	w         *world
	id        session.NodeID
	place     int
	clock     clock
	host      host
	wallError time.Duration
	// Its own part of the way to and from every phone.
	toPhones, fromPhones link

	disk     memdisk.Disk
	oldDisk  memdisk.Disk
	diskWait time.Duration // on top of its usual latency
	wiped    bool          // it has lost durable writes, and has not been seen to recover

	life  *life // nil while it is down
	lives int

	shardCommits commits // kept by its first replica, across lives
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
	n.w.noteDeath(n)
	n.life.loop.dead, n.life = true, nil
	switch fate {
	case diskKept:
		n.disk.Sync()
	case diskPowerCut:
		n.disk.Crash(n.w.random.IntN(n.disk.Pending() + 1))
	case diskOld:
		n.disk, n.wiped = *n.oldDisk.Clone(), true
		n.w.forgetDocuments(n.id)
	case diskEmpty:
		n.disk, n.wiped = memdisk.Disk{}, true
		n.w.forgetDocuments(n.id)
	}
}

// mayWipe reports whether a majority of the shard's disks would still be whole.
func (n *node) mayWipe() bool {
	siblings, whole := n.w.nodesOfShard(n.id.Shard()), 0
	for _, s := range siblings {
		s.wiped = s.wiped && (s.life == nil || s.status().Suspect)
		if !s.wiped && s != n {
			whole++
		}
	}
	return whole > len(siblings)/2
}

func (n *node) status() admin.NodeStatus { return n.life.shard.Status() }

// ready reports whether the node forwards.
func (n *node) ready() bool {
	return n.life != nil && n.life.loop.stalls == 0 && n.life.driver.Packets.Forwarding(n.clock.read())
}
