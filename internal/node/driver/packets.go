package driver

import (
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/control/shard"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/admin"
)

// lettersPerTurn keeps frames from waiting long behind a storm's messages.
const lettersPerTurn = 1024

// letter is a message from the control loop, for a node, or else for any replica of a shard.
type letter struct {
	node      session.NodeID
	shard     session.ShardID
	preferred int
	lane      mesh.Lane
	message   []byte
}

// PacketLoop drives the mesh, and runs the slices while the node is folded. Only one goroutine may call its methods.
type PacketLoop struct {
	runner
	mesh     *mesh.Mesh
	replicas int

	letters mailbox[letter]
	errands mailbox[*mesh.Errands]
	strays  mailbox[stray]
	taken   []letter
	unsent  []letter // those of taken that the mesh has not been given yet

	spread  bool
	forced  *bool     // see Driver.Spread
	busyAt  mono.Time // when the forwarders last had enough to do
	spreads uint64
	logged  load

	watchAt   mono.Time
	idleLooks [session.Slices]int // by forwarder
}

func newPacketLoop(d *Driver, cfg *Config) (l *PacketLoop, err error) {
	l = &PacketLoop{replicas: cfg.Topology.Replicas(d.self.Shard())}
	l.mesh, err = mesh.New(mesh.Config{Topology: cfg.Topology, Credentials: cfg.Credentials, Rand: cfg.Rand, Asymmetric: cfg.Asymmetric}, cfg.Socket, l)
	return l, err
}

// Turn takes orders and what has arrived, and sends what follows. The next turn is due
// at next, or when there is more to take; but not before notBefore, so that traffic gathers into bundles.
func (l *PacketLoop) Turn(datagrams []udp.Datagram) (notBefore, next mono.Time) {
	behind := len(l.unsent) > 0
	if !behind {
		l.taken = l.letters.take(l.taken)
		l.unsent = l.taken
	}
	strays, errands := l.strays.take(nil), l.errands.take(nil)
	l.begin()
	l.sendLetters()
	for i := range strays {
		l.receive(strays[i].at(l.now))
	}
	l.noteWait(datagrams)
	l.receive(datagrams...)
	for _, e := range errands {
		l.mesh.Run(l.now, e)
	}
	l.mesh.SetLevel(uint8(l.node.governor.Level()))
	l.mesh.SetReady(l.watchForwarders() && l.node.Forwarding(l.now))
	notBefore, next = l.end(min(l.forwarder.Flush(), l.mesh.Flush(l.now), l.watchAt), l.describeLinks)
	l.mesh.Sent(l.now, l.node.clock().Sub(l.now))
	l.balance()
	if behind || len(l.unsent) > 0 {
		return l.now, l.now
	}
	return notBefore, next
}

func (l *PacketLoop) sendLetters() {
	n := min(len(l.unsent), lettersPerTurn)
	for _, m := range l.unsent[:n] {
		if m.node == 0 {
			m.node = l.mesh.Pick(l.now, m.shard, m.preferred)
		}
		if l.node.tap != nil {
			l.node.tap.MessageSent(m.node, m.message)
		}
		l.mesh.Send(l.now, m.node, m.lane, m.message)
	}
	l.unsent = l.unsent[n:]
}

// Message implements mesh.Handler.
func (l *PacketLoop) Message(now mono.Time, from session.NodeID, msg []byte) {
	if l.node.tap == nil || l.node.tap.MessageArrived(from, msg) {
		l.offer(func(s *shard.Shard) { s.Receive(from, msg) }, now)
	}
}

func (l *PacketLoop) describeLinks(st *admin.NodeStatus) {
	st.Counters["times_spread"] = l.spreads
	l.logLoad()
	for _, link := range l.mesh.Links(l.now) {
		st.Links = append(st.Links, admin.Link{Core: link.Core, Up: link.Up, Via: link.Via, Heard: link.Heard})
	}
	for replica := range l.replicas {
		id := l.node.self.Shard().Node(replica)
		st.ReplicasUp = append(st.ReplicasUp, id == l.node.self || l.mesh.Reachable(id))
	}
}
