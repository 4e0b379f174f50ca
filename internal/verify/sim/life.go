package sim

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/udp"
	"baton/internal/control/shard"
	"baton/internal/node/driver"
	"baton/internal/replica"
)

// life is one process. It is to the driver what package node is: its socket,
// its disk, and what gives its loops their turns. The control loop may stall alone, and so may the others.
type life struct {
	*node
	driver *driver.Driver
	shard  *shard.Shard

	loops   []*loop // the packet loop, and then the forwarders
	steered bool
	written []uint64 // durable, and not yet reported
	syncing bool

	controlAlarm                alarm
	packetStalls, controlStalls int
	stalledAt, stalledFor       time.Duration // of the packet loop: when it last began to, and in all

	handedOn handedOn
	witness
}

func (n *node) start() {
	w := n.w
	l := &life{node: n, handedOn: handedOn{}, witness: newWitness()}
	ports := l.makeLoops()
	l.controlAlarm = alarm{clock: n.clock, ring: l.turnControl}
	n.life, n.lives = l, n.lives+1
	w.log("%v starts", n.id)
	var err error
	l.driver, err = driver.New(driver.Config{
		Topology: w.topology, Credentials: credentialsOf(n.id), FirstStart: n.lives == 1,
		ViaHome: w.layout.viaHome, LogBytes: w.layout.logBytes, MaxTasks: w.layout.maxTasks,
		Now: n.clock.read, UnixMs: func() int64 { return startUnixMs + (w.now + n.wallError).Milliseconds() },
		Rand: w.entropy, Socket: l, Disk: l, Tap: l, Asymmetric: cheapKeys{},
		Forwarders: ports[1:], Steer: l.steer,
		WakePackets: ports[0].Wake, WakeControl: l.controlAlarm.wake, Answered: w.answered,
	}, n.disk.Saved())
	if err != nil {
		w.fail("crash", "%v does not start: %v", n.id, err)
	}
	l.shard = l.driver.Control.Shard()
	l.wakeLoops()
	if w.layout.spread {
		l.staySpread()
	}
	l.controlAlarm.wake()
}

func (l *life) turnControl() {
	if l.life != l || l.controlStalls > 0 {
		return
	}
	if l.driver.Congested() {
		l.controlAlarm.set(l.clock.read().Add(ms))
		return
	}
	next, err := l.driver.Control.Turn(l.written...)
	if err != nil {
		l.w.fail("crash", "%v stops: %v", l.id, err)
	}
	l.written = l.written[:0]
	l.controlAlarm.set(next)
}

// stall stops either loop or both, and returns what lets them go on.
func (l *life) stall(packets, control int) (resume func()) {
	if l.packetStalls == 0 {
		l.stalledAt = l.w.now
	}
	l.packetStalls += packets
	l.controlStalls += control
	return func() {
		l.packetStalls -= packets
		l.controlStalls -= control
		if packets > 0 && l.packetStalls == 0 {
			l.stalledFor += l.w.now - l.stalledAt
		}
		l.wakeLoops()
		l.controlAlarm.wake()
	}
}

func (l *life) runningTime() time.Duration { return l.w.now - l.stalledFor }

// Send implements driver.Socket.
func (l *life) Send(to netip.AddrPort, data []byte) {
	if len(data) > udp.MaxPayload {
		l.w.fail("crash", "%v sends a datagram of %d bytes", l.id, len(data))
	}
	if to.Addr() == phonesAddress {
		l.sendToPhone(l.w.handsets[to.Port()-1], slices.Clone(data))
	} else {
		l.w.sendOnMesh(l.place, to, slices.Clone(data))
	}
}

// Flush implements driver.Socket. Send queues nothing.
func (*life) Flush() {}

// Discard implements driver.Socket. A turn takes no simulated time, so none is stopped halfway.
func (*life) Discard() {}

// Write implements replica.Disk.
func (l *life) Write(write replica.Write) {
	w, wait := l.w, l.w.between(ms/5, 2*ms)+l.diskWait
	l.disk.Write(write)
	if write.Snapshot != nil {
		w.mark("snapshot written")
	}
	if flaw.On(flaw.Fsync) {
		w.after(wait, func() { l.reportWritten(write.ID) })
		wait += 5 * second
	}
	if l.syncing {
		return
	}
	l.syncing = true
	w.after(wait, func() {
		l.syncing = false
		if l.life != l {
			return
		}
		ids := l.disk.Sync()
		if !flaw.On(flaw.Fsync) {
			l.reportWritten(ids...)
		}
	})
}

func (l *life) reportWritten(ids ...uint64) {
	l.written = append(l.written, ids...)
	l.controlAlarm.wake()
}

// markCounters adds a life's counters to the world's marks. Some must stay at zero among honest peers.
func (l *life) markCounters() {
	for name, count := range l.shard.Status().Counters {
		l.w.marks[name] += int(count)
		if count > 0 && (strings.Contains(name, "malformed") || name == "usage_without_warrant") {
			l.w.fail("agreement", "%v counts %d %s among honest peers", l.id, count, name)
		}
	}
}
