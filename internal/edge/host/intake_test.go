package host

import (
	"net/netip"
	"testing"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

// busySocket has a message come ahead of each of its batches.
type busySocket struct {
	Socket
	batches, unreadMessages int
}

func (s *busySocket) Read(_, _ mono.Time) []udp.Datagram {
	if s.batches == 0 {
		return nil
	}
	s.batches, s.unreadMessages = s.batches-1, s.unreadMessages+1
	return make([]udp.Datagram, fullBatch)
}

func (s *busySocket) ReadPriority() []udp.Datagram {
	s.unreadMessages = 0
	return nil
}

func (*busySocket) ReadAt() mono.Time           { return mono.Now() }
func (*busySocket) Send(netip.AddrPort, []byte) {}

// Fault 3342.
func TestNoPacketIsTakenAheadOfAMessageThatCameBeforeIt(t *testing.T) {
	ground := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}
	file := federationtest.File(1<<10, ground)
	id := federationtest.AddEdge(&file, 1, 1)
	_, cfg := edgetest.New(t, file).Listen(id, func(udp.Datagram) {})
	socket := &busySocket{batches: 3}
	l := &loop{process: &process{core: socket}, fromCore: intake{socket: socket}}
	var err error
	if l.edge, err = edge.NewLanes(cfg, socket, l, edge.LanesConfig{Crew: newCrew(0), Processors: 1, UEsPerLane: 1}); err != nil {
		t.Fatal(err)
	}
	for socket.batches > 0 {
		l.turnedAt = mono.Now()
		l.readCore(l.fromCore.Read(0, 0))
		if socket.unreadMessages > 0 {
			t.Fatalf("the turn's reports would show %d messages as lost", socket.unreadMessages)
		}
	}
}
