package driver

import (
	"crypto/rand"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/triage"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/network/pki"
	"baton/internal/replica"
	"baton/internal/replica/memdisk"
)

// slowSocket stops the process for a while each time that it is given a datagram.
type slowSocket struct {
	now          mono.Time
	stop         time.Duration
	queued, sent int
}

func (s *slowSocket) Send(netip.AddrPort, []byte) { s.queued, s.now = s.queued+1, s.now.Add(s.stop) }
func (s *slowSocket) Flush()                      { s.sent, s.queued = s.sent+s.queued, 0 }
func (s *slowSocket) Discard()                    { s.queued = 0 }

// What a turn has made was checked against leases and epochs as they stood when it began.
func TestATurnThatWasStoppedHalfwaySendsNothing(t *testing.T) {
	authority, err := pki.NewAuthority(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := authority.Issue(federationtest.Plane)
	if err != nil {
		t.Fatal(err)
	}
	core := federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3}
	topology, err := federation.New(federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}, core))
	if err != nil {
		t.Fatal(err)
	}
	for stop, sends := range map[time.Duration]bool{time.Millisecond: true, triage.LateAfter + time.Millisecond: false} {
		socket := &slowSocket{now: mono.Time(time.Hour), stop: stop}
		d, err := New(Config{
			Topology: topology, Credentials: credentials, FirstStart: true,
			Now: func() mono.Time { return socket.now }, UnixMs: func() int64 { return 0 }, Rand: rand.Reader, Log: slog.New(slog.DiscardHandler),
			Socket: socket, Disk: new(memdisk.Disk), WakePackets: func() {}, WakeControl: func() {},
		}, replica.Saved{})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := d.Control.Turn(); err != nil { // the replica greets its siblings
			t.Fatal(err)
		}
		began := socket.now
		d.Packets.Turn(nil)
		if socket.now == began || (socket.sent > 0) != sends {
			t.Errorf("a turn that took %v sent %d datagrams", socket.now.Sub(began), socket.sent)
		}
	}
}
