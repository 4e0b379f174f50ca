package servingpath

import (
	"net/netip"
	"testing"
	"time"

	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const centre, page = pathtest.FarEnd + 1, pathtest.FarEnd + 2

func rigWithDestinations(t *testing.T) *rig {
	r := newRig(0)
	f := r.links.Topology.Clone()
	f.Destinations.Emergency = []netip.Prefix{netip.PrefixFrom(centre.Addr(), 32)}
	f.Destinations.Free = []netip.Prefix{netip.PrefixFrom(page.Addr(), 32)}
	var err error
	r.links.Topology, err = federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func (h *handset) sendMarked(to session.Address, mark session.Exemption) (bytes int) {
	packet := pathtest.Packet(h.Address, to, frame.Voice, 1)
	packet.SetExemption(mark)
	return len(h.sendPacked(packet)) * packet.Size
}

// A gateway bills no packet that has a mark.
func TestAFalseMarkGetsNoPacketThrough(t *testing.T) {
	h := rigWithDestinations(t).hold(0, session.Serving)
	for _, to := range []session.Address{pathtest.FarEnd, pathtest.Address(1), centre, page} {
		for mark := session.Free; mark < session.Exemptions; mark++ {
			if carried := h.sendMarked(to, mark) > 0; carried != (to == centre && mark == session.Emergency) {
				t.Errorf("mark %d for %v is carried: %v", mark, to, carried)
			}
		}
	}
}

func TestAReplicaHoldsAnEmergencyToOneCallsRate(t *testing.T) {
	const seconds = 100
	r := rigWithDestinations(t)
	h, bytes := r.hold(0, session.Serving), 0
	for range seconds * 1000 {
		bytes += h.sendMarked(centre, session.Emergency)
		r.wait(time.Millisecond)
	}
	if rate := 8 * bytes / seconds; rate < flow.VoiceBitsPerS || rate > flow.VoiceBitsPerS*103/100 {
		t.Errorf("%d bit/s went through", rate)
	}
}
