package edge_test

import (
	"encoding/binary"
	"testing"

	"baton/internal/model/federation"
)

// stream sends a UE packets of 1,200 bytes, at about 10 Mbit/s.
func (r *rig) stream(p *phone, packet []byte, packets int) (heard int) {
	const size = 1200
	be, before := binary.BigEndian, len(p.down.heard)
	long := append(make([]byte, 0, size), packet...)[:size]
	sum := uint32(^be.Uint16(long[10:])) + uint32(size-len(packet))
	be.PutUint16(long[2:], size)
	be.PutUint16(long[10:], ^uint16(sum+sum>>16))
	for range packets {
		r.SendPacket(long)
		r.wait(ms)
	}
	r.wait(second)
	return len(p.down.heard) - before
}

// Bug 894.
func TestDownlinkThatAnEdgeDiscardsIsNotHeldAgainstItsUE(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.ping(p)
	packet := r.packet(p, farEnd, p.Address, 0, false)
	for i := range 6 { // each core sends a few megabytes before it would slow the UE
		r.handOver(p, []*cell{r.b1, r.a1}[i%2])
		p.ReleaseSession()
		r.wait(second)
		r.require(r.stream(p, packet, 6000) == 0, "a UE with no session gets packets")
		p.AskForSessionAgain()
		r.wait(second)
	}
	r.ping(p)
	heard := r.stream(p, packet, 2000)
	r.require(heard == 2000 && r.atHome(p).Profile.Service.RateBitsPerS == 0, "it gets %d packets of 2000, and its profile is %+v", heard, r.atHome(p).Profile)
}
