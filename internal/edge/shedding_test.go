package edge_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/radio"
	"baton/internal/verify/nr"
)

func TestShedding(t *testing.T) { play(t, sheddingStories, federation.Access{}, nil) }

func (r *rig) requireFrames(phones []*phone, least, most int) {
	r.Helper()
	frames := r.framesInASecond(phones)
	r.require(slices.Min(frames) >= least && slices.Max(frames) <= most, "the calls carry %v frames of 100", frames)
}

// fill gives an edge a call, and a place for no other.
func (r *rig) fill(s *site, at *cell) (hangUp func()) {
	hangUp = r.call(r.served(at))
	r.wait(200 * ms)
	s.SetBudget(r.Now(), 1)
	return hangUp
}

var sheddingStories = []story{
	{"an edge in haste thins its new calls first, and silences none", func(r *rig) { // bug 3380
		r.a.callTakes = 1
		old, hangUp := r.callers(2)
		r.wait(2 * second)
		young, hangUpYoung := r.callers(2)
		r.a.callTakes = 0 // so it ends none, and they keep their ranks
		r.a.SetHaste(2)
		r.a.behindBy = patience / 3
		r.requireFrames(old, 98, 102)
		r.requireFrames(young, 16, 24)
		r.a.behindBy = 5 * patience
		r.requireFrames(append(old, young...), 16, 24)
		r.a.SetBudget(r.Now(), 4)
		r.wait(100 * ms)
		r.requireFrames(old, 45, 55)
		r.requireFrames(young, 16, 24)
		r.a.behindBy = 0
		r.wait(20 * ms)
		r.requireFrames(append(old, young...), 98, 102)
		hangUp()
		hangUpYoung()
		r.wait(second)
		r.requireExactBills()
	}},
	{"the Acks of a call whose far end pauses keep none of its few frames out", func(r *rig) { // bug 4300
		p := r.served(r.a1)
		r.ping(p)
		r.a.behindBy = 5 * patience
		const frames = 60
		for n := range frames * 8 {
			if r.sendUp(p, true); n%8 == 0 {
				r.sendDown(p, p.Address, true)
			}
			r.wait(19*ms + time.Duration(r.Rand.Uint64()%2000)*time.Microsecond)
		}
		r.a.behindBy = 0
		r.wait(200 * ms)
		r.require(len(p.down.heard) == p.down.sent, "%d frames of %d have arrived", len(p.down.heard), p.down.sent)
	}},
	{"a call between two UEs keeps a frame in 40 ms", func(r *rig) {
		phones := []*phone{r.served(r.a1), r.served(r.a1)}
		heard := 0
		for n := range 150 {
			if n == 100 {
				r.a.SetHaste(3)
				r.a.behindBy, heard = patience/2, len(phones[0].down.heard)
			}
			for i, from := range phones {
				to := phones[1-i]
				from.Send(r.packet(to, from.Address, to.Address, to.down.sent, true))
				to.down.sent++
			}
			r.wait(20 * ms)
		}
		heard, r.a.behindBy = len(phones[0].down.heard)-heard, 0
		r.require(heard >= 22 && heard <= 28, "it carries %d frames of 50", heard)
	}},
	{"it begins a call, and carries a little data", func(r *rig) { // bug 3380
		p := r.served(r.a1)
		r.ping(p)
		r.a.SetHaste(3)
		r.a.behindBy = patience / 2
		r.wait(200 * ms)
		r.sendUp(p, false)
		r.wait(200 * ms)
		r.sendDown(p, p.Address, false)
		r.wait(200 * ms)
		r.require(len(p.up.heard) == 2 && len(p.down.heard) == 2, "%d and %d packets of 2 have arrived", len(p.up.heard), len(p.down.heard))
		r.a.behindBy = 3 * patience
		hangUp := r.call(p)
		r.wait(200 * ms)
		r.requireFrames([]*phone{p}, 16, 24)
		r.a.behindBy = 0
		hangUp()
	}},
	{"it pages a UE that has never had a packet", func(r *rig) { // bug 3380
		p := r.sleepers(1, 7)[0]
		r.a.SetHaste(3)
		r.a.behindBy = patience / 2
		r.sendDown(p, p.Address, false)
		r.Await(2*second, "the packet arrives", func() bool { return len(p.down.heard) == 1 })
		r.a.behindBy = 0
	}},
	{"frames that are lost to signalling or to stalls end no call", func(r *rig) { // bug 3381
		r.a.callTakes = 4
		_, hangUp := r.callers(4)
		r.wait(3 * second)
		_, hangUpYoung := r.callers(4)
		r.a.SetHaste(3)
		for range 100 {
			r.a.behindBy = patience
			r.wait(20 * ms)
			r.a.behindBy = 0
			r.wait(20 * ms)
		}
		r.require(r.a.shed > 1000 && r.a.count(edge.CallsRefused) == 0, "it has shed %d, and refused %d calls", r.a.shed, r.a.count(edge.CallsRefused))
		hangUp()
		hangUpYoung()
	}},
	{"new calls that are thinned for a storm's sake are ended only if they would not fit without it", func(r *rig) { // bug 4301
		for _, c := range []struct {
			takes int // per cent, for each of four calls
			ends  bool
		}{{10, false}, {16, true}} {
			r.a.callTakes = 1
			_, hangUp := r.callers(4)
			r.a.SetHaste(3)
			r.a.callTakes, r.a.behindBy = c.takes, patience/2
			r.wait(5 * second)
			refused := r.a.count(edge.CallsRefused)
			r.require(r.a.shed > 1000 && refused > 0 == c.ends, "with %d%% for a call it has shed %d, and refused %d", c.takes, r.a.shed, refused)
			r.a.behindBy = 0
			hangUp()
			r.wait(21 * second)
		}
	}},
	{"a surge beside older calls stops growing before its shortage is proved", func(r *rig) { // bug 3382
		r.a.callTakes = 30
		_, hangUp := r.callers(2)
		r.wait(3 * second)
		late := r.served(r.a1)
		_, hangUpYoung := r.callers(2)
		r.fallBehind(500 * ms)
		hangUpLate := r.call(late)
		r.fallBehind(100 * ms)
		r.require(r.a.Calls() == 4 && r.a.count(edge.CallsRefused) == 1, "it has %d calls, and has refused %d", r.a.Calls(), r.a.count(edge.CallsRefused))
		r.wait(3 * second)
		r.requireFrames([]*phone{late}, 98, 102)
		hangUp()
		hangUpYoung()
		hangUpLate()
	}},
	{"a target that has stalled leaves a call with its source, until that is about to set", func(r *rig) { // bug 4440
		for _, window := range []time.Duration{20 * second, 6 * second} {
			r.a.callTakes = 1
			_, hangUp := r.callers(2)
			coming := r.provisioned(1, admin.Subscriber{})[0]
			coming.Patch = session.Cell(window / second)
			coming.SwitchOn(r.b1.GNB)
			r.announce(r.b, r.a, coming.Patch, 0, window)
			r.wait(second)
			hangUpComing := r.call(coming)
			r.wait(2500 * ms)
			_, hangUpYoung := r.callers(2)
			r.a.callTakes = 30
			r.fallBehind(500 * ms)
			r.require(r.b1.HandOver(coming.UE, r.a1.GNB, nr.Completes), "the UE cannot be handed over")
			r.fallBehind(100 * ms)
			r.wait(second)
			if window < 10*second {
				r.require(coming.Handovers == 1, "it has not left a core that sets in a second")
			} else {
				r.require(coming.Handovers == 0, "it has moved to an edge that had no place for its call")
				r.handOver(coming, r.a1)
				r.requireFrames([]*phone{coming}, 98, 102)
				r.require(r.a.count(edge.CallsRefused) == 0, "%d calls have been refused", r.a.count(edge.CallsRefused))
			}
			hangUp()
			hangUpYoung()
			hangUpComing()
			r.wait(5 * second)
		}
	}},
	{"a full target is sent nothing of a call that is handed to it", func(r *rig) { // bug 3382
		hangUp := r.fill(r.b, r.b1)
		p, hangUpMoving := r.callers(1)
		r.require(r.a1.HandOver(p[0].UE, r.b1.GNB, nr.Completes), "the UE cannot be handed over")
		r.Await(second, "the UE reaches the target", func() bool { return p[0].Handovers > 0 })
		r.requireFrames(p, 0, 2)
		counters := map[string]uint64{}
		r.a.Counters(counters)
		r.require(counters["edge_packets_forwarded"] == 0, "%d packets have been forwarded", counters["edge_packets_forwarded"])
		r.b.SetBudget(r.Now(), 0)
		r.wait(3 * second)
		r.requireFrames(p, 98, 102)
		hangUp()
		hangUpMoving()
		r.wait(second)
		r.requireExactBills()
	}},
	{"a target's last place goes to the first call that is prepared, and one that is cancelled frees it", func(r *rig) { // bug 3382
		hangUp := r.fill(r.b, r.b1)
		r.b.SetBudget(r.Now(), 2)
		phones, hangUpMoving := r.callers(3)
		r.require(r.a1.HandOver(phones[0].UE, r.b1.GNB, nr.Cancels), "the UE cannot be handed over")
		r.wait(second)
		r.require(r.a1.HandOver(phones[1].UE, r.b1.GNB, nr.Completes), "the UE cannot be handed over")
		r.wait(10 * ms)
		r.handOver(phones[2], r.b1)
		r.requireFrames(phones[:2], 98, 102)
		r.requireFrames(phones[2:], 0, 0)
		hangUp()
		hangUpMoving()
	}},
}

func TestAFullTargetTakesAnEmergencyCall(t *testing.T) {
	r := newEmergencyRig(t, federation.Access{})
	hangUp := r.fill(r.b, r.b1)
	p, hangUpMoving := r.callers(1)
	r.handOver(p[0], r.b1)
	hangUp()
	hangUpMoving()
	r.requireWhole(p[0], 80*ms)
}

func TestAUEWhoseCallIsDroppedAtTheDoorCanSendDataAndCallForHelp(t *testing.T) {
	centre := farEnd.Next()
	r := newRigWith(t, federation.Access{}, nil, federationtest.Other.Core(), netip.PrefixFrom(centre, 32))
	hangUp := r.fill(r.a, r.a1)
	p, hangUpRefused := r.callers(1)
	read := r.a.count(edge.UplinkPackets)
	r.requireFrames(p, 0, 0)
	r.require(r.a.count(edge.UplinkPackets)-read < 50+6, "%d packets have passed the door", r.a.count(edge.UplinkPackets)-read)
	r.ping(p[0])
	heard := len(p[0].up.heard)
	p[0].Send(r.packet(p[0], p[0].Address, centre, p[0].up.sent, true))
	r.Await(200*ms, "the emergency's frame arrives", func() bool { return len(p[0].up.heard) > heard })
	hangUp()
	hangUpRefused()
}

func countHurried(datagram []byte) int {
	if udp.HasPriority(datagram) && datagram[0]&udp.ProtocolMask == udp.ProtocolRadio && new(radio.Reader).Reset(datagram) {
		return 1
	}
	return 0
}

// Bug 3384.
func TestAnEmergencyCallAsksForItsGatewayAheadOfEveryQueue(t *testing.T) {
	centre := netip.MustParseAddr("203.0.113.9")
	file := rigFile(1, federation.Access{}, federationtest.Other.Core(), netip.PrefixFrom(centre, 32))
	for i := range file.Cores {
		if c := &file.Cores[i]; len(c.Routes) > 0 { // with no main route, a phone asks for no gateway as it attaches
			c.Routes = []netip.Prefix{netip.PrefixFrom(farEnd, 32), netip.PrefixFrom(centre, 32)}
		}
	}
	r := newRigOf(t, file, nil)
	p := r.served(r.a1)
	r.ping(p)
	r.require(r.a.hurried.sent+r.a.hurried.taken == 0, "an ordinary packet has had priority: %+v", r.a.hurried)
	p = r.served(r.a1)
	p.Send(r.packet(p, p.Address, centre, 0, true))
	r.Await(second, "the frame arrives", func() bool { return len(p.up.heard) == 1 })
	r.require(r.a.hurried.sent > 0 && r.a.hurried.taken > 0, "the question and its answer have had priority so often: %+v", r.a.hurried)
}
