package sim

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"baton/internal/base/chunk"
	"baton/internal/base/flaw"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/control/shard"
	"baton/internal/node/driver"
	"baton/internal/replica"
)

// life is one process. It is to the driver what package node is: its socket,
// its disk, and what gives its loops their turns. Either loop may stall alone.
type life struct {
	*node
	driver *driver.Driver
	shard  *shard.Shard

	loop         *loop    // the packet loop
	messageBytes int      // that the control loop has yet to take
	written      []uint64 // durable, and not yet reported
	syncing      bool

	controlAlarm          alarm
	controlStalls         int
	stalledAt, stalledFor time.Duration // of the packet loop: when it last began to, and in all

	handedOn handedOn
	witness
}

func (n *node) start() {
	w := n.w
	if w.topology.Node(n.id) == nil { // its shard was retired while it was down
		return
	}
	l := &life{node: n, handedOn: handedOn{}, witness: newWitness()}
	l.loop = n.host.newLoop(n.clock, func(ds []udp.Datagram) (notBefore, next mono.Time) {
		l.noteRecords(ds)
		notBefore, next = l.driver.Packets.Turn(ds)
		for _, d := range ds { // a socket uses its buffers again
			clear(d.Data)
		}
		return notBefore, next
	})
	l.loop.hasPriority = true
	l.controlAlarm = alarm{clock: n.clock, ring: l.turnControl}
	n.life, n.lives = l, n.lives+1
	w.log("%v starts", n.id)
	recalled := w.recall(n.id)
	first := n.lives == 1 || w.unfounded[n.id.Shard()]
	var err error
	l.driver, err = driver.New(driver.Config{
		Topology: recalled.Topology, Documents: recalled, Fetched: l.fetcher(),
		Credentials: credentialsOf(n.id), FirstStart: first, KnownNew: first,
		ViaHome: w.layout.viaHome, RenewOnce: w.layout.renewOnce, LogBytes: w.layout.logBytes, MaxTasks: w.layout.maxTasks, PacketWeight: w.layout.weight,
		Now: l.loop.now, UnixMs: func() int64 { return startUnixMs + (w.now + n.wallError).Milliseconds() },
		Rand: w.entropy, Socket: l, Disk: l, Tap: l, Asymmetric: cheapKeys{},
		WakePackets: l.loop.wake, WakeControl: l.controlAlarm.wake, Answered: w.answered, History: w.layout.history,
	}, n.disk.Saved())
	if err != nil {
		w.fail("crash", "%v does not start: %v", n.id, err)
	}
	l.shard = l.driver.Control.Shard()
	l.loop.wake()
	l.controlAlarm.wake()
}

// arrive puts a datagram in the socket of the node's present life.
func (n *node) arrive(from netip.AddrPort, data []byte) {
	n.host.pass(weighed(data), func() {
		if n.life != nil {
			n.life.loop.put(from, data)
		}
	})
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
	l.commits().note(l.w.now, l.shard.Applied())
	if len(l.w.unfounded) > 0 && l.shard.Applied() > 1 {
		delete(l.w.unfounded, l.id.Shard())
	}
	l.controlAlarm.notBefore = l.w.now + l.host.time(&l.host.processor, turnCost, messageCost, l.messageBytes)
	l.messageBytes = 0
	l.controlAlarm.set(next)
}

// stall stops either loop or both, and returns what lets them go on.
func (l *life) stall(packets, control int) (resume func()) {
	if l.loop.stalls == 0 {
		l.stalledAt = l.w.now
	}
	resumePackets := l.loop.wake
	l.controlStalls += control
	if packets > 0 {
		resumePackets = l.loop.stall()
	}
	return func() {
		l.controlStalls -= control
		resumePackets()
		if packets > 0 && l.loop.stalls == 0 {
			l.stalledFor += l.w.now - l.stalledAt
		}
		l.controlAlarm.wake()
	}
}

func (l *life) runningTime() time.Duration { return l.w.now - l.stalledFor }

// Send implements driver.Socket.
func (l *life) Send(to netip.AddrPort, data []byte) {
	if len(data) > udp.MaxPayload {
		l.w.fail("crash", "%v sends a datagram of %d bytes", l.id, len(data))
	}
	data = slices.Clone(data)
	if to.Addr() == phonesAddress {
		l.sendToPhone(l.w.handsets[to.Port()-1], data)
	} else if data[0]&udp.ProtocolMask == udp.ProtocolRadio {
		l.sendToEdge(l.w.edgeAt(to), data)
	} else {
		l.loop.send(weighed(data), func() { l.w.sendOnMesh(l.place, to, data) })
	}
}

// ReadPriority implements driver.Socket.
func (l *life) ReadPriority() []udp.Datagram { return l.loop.ReadPriority() }

// Flush implements driver.Socket.
func (l *life) Flush() { l.loop.flush() }

// Discard implements driver.Socket.
func (l *life) Discard() { l.loop.departures = nil }

// Write implements replica.Disk.
func (*life) Shelve(*chunk.Chunk) {}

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
		unlisted := name == "messages_of_unlisted_nodes" || name == "mesh_rejected_unknown_node"
		if count > 0 && (strings.Contains(name, "malformed") || name == "usage_without_warrant" || unlisted && l.w.files == nil) {
			l.w.fail("agreement", "%v counts %d %s among honest peers", l.id, count, name)
		}
	}
}
