package driver

import (
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/control/shard"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/peer"
)

// The message is malformed, so the shard counts it when it has read it.
func TestAMessageNeitherWaitsForThePhonesSignalsNorIsShedForThem(t *testing.T) {
	const waiting = 3 * signalsPerTurn
	socket := &slowSocket{now: mono.Time(time.Hour)}
	d := newDriver(t, socket)
	d.Control.maxTasks = waiting
	var handled []int
	for i := range waiting {
		d.Packets.offer(func(*shard.Shard) { handled = append(handled, i) }, socket.now)
	}
	d.Packets.Turn(nil)
	d.Packets.Message(socket.now, federationtest.Plane.Shard().Node(1), []byte{0xff})
	d.Packets.Turn(nil)

	next, err := d.Control.Turn()
	if read := d.Control.Shard().Status().Counters["messages_malformed"]; err != nil || read != 1 || len(handled) > signalsPerTurn {
		t.Fatalf("the first turn read %d messages and %d signals: %v", read, len(handled), err)
	}
	for turns := 0; err == nil && next <= socket.now && turns < waiting; turns++ {
		next, err = d.Control.Turn()
	}
	if len(handled) != waiting || !slices.IsSorted(handled) {
		t.Errorf("%d of %d signals were handled, in order: %v (%v)", len(handled), waiting, slices.IsSorted(handled), err)
	}
}

// Bug 3260. No request is entitled, so the shard counts each when it has read it.
func TestAMessageDoesNotWaitForAStormsRequestsForSecrets(t *testing.T) {
	const requests = 4 * secretsPerTurn
	socket := &slowSocket{now: mono.Time(time.Hour)}
	d, from := newDriver(t, socket), federationtest.Plane.Shard().Node(1)
	for range requests {
		d.Packets.Message(socket.now, from, peer.EdgeMessage(&peer.AskSecret{}))
	}
	d.Packets.Message(socket.now, from, []byte{0xff})
	d.Packets.Turn(nil)

	read := func() uint64 { return d.Control.Shard().Status().Counters["messages_malformed"] }
	next, err := d.Control.Turn()
	if err != nil || read() != 1+secretsPerTurn {
		t.Fatalf("the first turn read %d: %v", read(), err)
	}
	for turns := 0; err == nil && next <= socket.now && turns < requests; turns++ {
		next, err = d.Control.Turn()
	}
	if read() != 1+requests {
		t.Errorf("%d were read in all (%v)", read(), err)
	}
}
