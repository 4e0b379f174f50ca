package gateway

import (
	"testing"
	"time"

	"baton/internal/dataplane/pathtest"
)

func TestAScanOfThePoolsLeavesNothingBehind(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	for i := 50; i >= 0; i-- {
		r.SendPacket(pathtest.Start, pathtest.UDP(pathtest.FarEnd, pathtest.Address(i), 1, 1, 88, false))
	}
	first := r.introduce()[0]
	if len(r.phones.all) != 51 {
		t.Fatalf("it has asked about %d addresses", len(r.phones.all))
	}
	later := pathtest.Start.Add(3 * time.Second)
	if r.freeHeld(later); len(r.phones.all) != 1 || r.phones.byAddress.Len() != 1 {
		t.Errorf("it remembers %d addresses", len(r.phones.all))
	}
	r.SendPacket(later, pathtest.UDP(pathtest.FarEnd, caller, 1, 1, 88, false))
	if next := r.sent.Take()[0]; next.Origin != first.Origin || next.Packet.Number != 2 {
		t.Errorf("the phone that answered is sent %+v after %+v", next, first)
	}
}
