package edge_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/edge/edgetest"
	"baton/internal/edge/n2"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/verify/nr"
)

// rtpPort is that of all a rig's packets.
const rtpPort = 40000

// grantRig has a P-CSCF that speaks Rx, and a media relay.
type grantRig struct {
	*rig
	orders     uint32
	markedUp   int // packets that have reached the relay
	markedDown int // and a gNB
	onFlow     int // of the latter
}

func newGrantRig(t *testing.T, c *capture, edit ...func(*federation.File)) *grantRig {
	access := withIMS
	access.NullCiphering = c != nil
	f := rigFile(1, access, federationtest.Other.Core(), netip.PrefixFrom(centre, 32))
	f.Access.IMS.Diameter = federation.Diameter{
		Listen: []federation.DiameterListener{{Node: f.Cores[0].Name + ".0.0", At: netip.AddrPortFrom(pcscf, 3868)}},
		Peers:  []federation.DiameterPeer{{Host: "p", Role: federation.PCSCF, Address: pcscf, TrustedLink: true}},
	}
	for _, change := range edit {
		change(&f)
	}
	r := &grantRig{rig: newRigOf(t, f, c)}
	r.OnPacket = func(b []byte) {
		r.requireSound(b)
		r.reachedFarEnd(b)
		if session.Packet(b).Voice() {
			r.markedUp++
		}
	}
	for _, at := range []*cell{r.a1, r.a2, r.b1} {
		at.Forwards = true
		at.OnDownlink = func(_ *nr.UE, qfi uint8, b []byte) {
			if session.Packet(b).Voice() {
				r.markedDown++
			}
			if n2.QFI(qfi) == n2.VoiceFlow {
				r.onFlow++
			}
		}
	}
	return r
}

// word returns the next on a call. With no port it is a release.
func (r *grantRig) word(call uint64, port uint16) session.VoiceGrant {
	r.orders++
	g := session.VoiceGrant{Call: call, Author: 1, Number: r.orders}
	if port != 0 {
		g.Media = session.Media{Network: session.IMS, Far: session.AddressOf(relay), FarPort: port, Port: port}
	}
	return g
}

func (r *grantRig) order(p *phone, g session.VoiceGrant, want peer.VoiceOutcome) {
	r.Helper()
	allocated, _ := r.Topology.Allocated(session.AddressOf(cmp.Or(p.Address, p.IMS.Address)))
	got := r.OrderVoice(allocated, g)
	r.require(got == want, "the order %+v has the outcome %d, not %d", g, got, want)
}

// speak sends a packet each way every 20 ms for a while, and demands that all of them are taken for voice, or that none is.
func (r *grantRig) speak(p *phone, d time.Duration, marked, asVoice bool, meanwhile ...func()) {
	r.Helper()
	r.wait(100 * ms)
	r.markedUp, r.markedDown, r.onFlow = 0, 0, 0
	frames, until := 0, r.Now().Add(d)
	var frame func()
	frame = func() {
		if r.Now() < until {
			frames++
			r.up(p, way{&p.IMS, relay}, marked)
			r.down(p, way{&p.IMS, relay}, marked)
			r.After(20*ms, frame)
		}
	}
	frame()
	for _, do := range meanwhile {
		r.wait(d / time.Duration(2*len(meanwhile)))
		do()
	}
	r.wait(until.Sub(r.Now()) + 300*ms)
	if asVoice { // a gNB does not report what is forwarded to it
		r.require(r.markedUp == frames && r.markedDown > frames*9/10 && r.onFlow == r.markedDown, "of %d frames, %d went up as voice, %d came down so, and %d on the flow", frames, r.markedUp, r.markedDown, r.onFlow)
	} else {
		r.require(r.markedUp == 0 && r.onFlow == 0 && !p.IMS.HasVoiceFlow, "%d frames went up as voice, and %d came on the flow", r.markedUp, r.onFlow)
	}
}

func (r *grantRig) requireFilters(p *phone, ports ...uint16) {
	r.Helper()
	var want []netip.AddrPort
	for _, port := range ports {
		want = append(want, netip.AddrPortFrom(relay, port))
	}
	r.require(p.IMS.HasVoiceFlow && slices.Equal(p.IMS.VoiceTo, want), "its IMS session is %+v", p.IMS)
}

func (r *grantRig) awaitNoFlow(p *phone, limit time.Duration) {
	r.Helper()
	r.Await(limit, "the flow is removed", func() bool { return !p.IMS.HasVoiceFlow })
}

func TestOnlyAGrantMakesACall(t *testing.T) {
	c := &capture{seen: map[string]bool{}}
	r := newGrantRig(t, c)
	p := r.handset(r.a1)
	r.speak(p, second, true, false)
	first := r.word(1, rtpPort)
	r.order(p, first, peer.VoiceDone)
	r.requireFilters(p, rtpPort)
	r.wait(time.Minute) // it rings
	r.speak(p, second, false, true)

	r.order(p, r.word(2, 50000), peer.VoiceDone)
	r.requireFilters(p, rtpPort, 50000)
	r.order(p, r.word(2, 0), peer.VoiceDone)
	r.speak(p, second, false, true)
	r.requireFilters(p, rtpPort)

	r.order(p, r.word(1, 0), peer.VoiceDone)
	r.awaitNoFlow(p, 100*ms)
	r.order(p, first, peer.VoiceNoRoom) // a late copy
	r.speak(p, second, true, false)
	r.requireWhole(p, 2*time.Minute)
	r.requireExactBills()
	r.requireNoLeak()

	shown := dissect(t, c.n2.Bytes(), "-S", "38412,38412,60")
	for _, want := range []string{"Remote port range", "Modify existing QoS rule and replace", relay.String()} {
		r.require(strings.Contains(strings.ToLower(shown), strings.ToLower(want)), "tshark saw no %q", want)
	}
}

func TestAGrantOutlastsHandoversAndTakeovers(t *testing.T) {
	r := newGrantRig(t, nil)
	p := r.handset(r.a1)
	r.order(p, r.word(1, rtpPort), peer.VoiceDone)
	r.speak(p, 8*second, false, true, func() { r.handOver(p, r.b1) }, func() { r.handOver(p, r.a2) }, func() { r.handOver(p, r.a1) })
	r.requireWhole(p, 200*ms)
	r.a.takeOver(50 * ms)
	r.speak(p, second, false, true)
	r.order(p, r.word(1, 0), peer.VoiceDone)
	r.awaitNoFlow(p, 100*ms)

	for at := time.Duration(0); at < 60*ms; at += 3 * ms { // in the midst of an order
		r.After(at, r.a.kill)
		r.After(at+30*ms, func() { r.a.resume() })
		call := uint64(2 + at)
		r.order(p, r.word(call, rtpPort), peer.VoiceDone)
		r.wait(100 * ms)
		r.speak(p, 100*ms, false, true)
		r.order(p, r.word(call, 0), peer.VoiceDone)
		r.awaitNoFlow(p, 100*ms)
		r.wait(100 * ms)
	}
	r.requireNoLeak()
}

func TestAnOrderThatMeetsAHandoverIsKept(t *testing.T) {
	r := newGrantRig(t, nil)
	p := r.handset(r.a1)
	for i := range 12 {
		for _, port := range []uint16{rtpPort, 0} {
			to, before := map[*nr.GNB]*cell{r.a1.GNB: r.b1, r.b1.GNB: r.a1}[p.Cell()], p.Handovers
			r.require(p.Cell().HandOver(p.UE, to.GNB, nr.Completes), "the UE cannot be handed over")
			r.wait(time.Duration(i) * 10 * ms)
			r.order(p, r.word(uint64(i+1), port), peer.VoiceDone)
			r.wait(3 * second)
			r.require(p.Handovers > before, "the handover has failed")
			r.speak(p, 200*ms, false, port != 0)
		}
	}
	r.requireNoLeak()
}

func TestAGrantWhoseReleaseIsLostLapses(t *testing.T) {
	r := newGrantRig(t, nil)
	p := r.handset(r.a1)
	r.order(p, r.word(1, rtpPort), peer.VoiceDone)
	for range 2 { // RTCP keeps a call that is on hold
		r.wait(session.VoiceGrantLasts - 10*second)
		r.speak(p, 100*ms, false, true)
	}
	r.wait(session.VoiceGrantLasts / 2)
	r.handOver(p, r.b1)
	r.requireFilters(p, rtpPort)
	r.awaitNoFlow(p, session.VoiceGrantLasts/2+20*second)
	r.speak(p, 100*ms, true, false)
	r.requireNoLeak()
}

func TestACallThatCannotBeCarriedIsRefusedAsItIsDialled(t *testing.T) {
	r := newGrantRig(t, nil, func(f *federation.File) { f.Cores[1].Capacity.Calls = 1 })
	p, next := r.handset(r.a1), r.handset(r.a1)
	r.order(r.served(r.a1), r.word(1, rtpPort), peer.VoiceNoSession)

	r.a1.Full = true
	r.order(p, r.word(2, rtpPort), peer.VoiceNoRoom)
	r.a1.Full = false
	r.order(p, r.word(3, rtpPort), peer.VoiceDone)
	r.speak(p, 4*second, false, true,
		func() { r.order(next, r.word(4, rtpPort), peer.VoiceNoRoom) },
		func() { r.order(p, r.word(5, 50000), peer.VoiceDone) }) // it has its place
	r.require(!next.IMS.HasVoiceFlow, "a call that was refused has a flow")
	r.wait(3 * second)
	r.order(next, r.word(6, rtpPort), peer.VoiceDone)

	edgetest.Ask(r.World, r.Topology.Homes[0], admin.PutPlan{Plan: admin.Plan{Name: "data", Service: session.Service{Data: true}}})
	r.change(next, admin.Change{Action: admin.SetPlan, Plan: "data"})
	r.wait(second)
	r.order(next, r.word(7, rtpPort), peer.VoiceNotAllowed)
	r.requireNoLeak()
}

func TestACallGoesAheadAtAGNBThatNeverAnswersForItsFlow(t *testing.T) {
	r := newGrantRig(t, nil)
	p := r.handset(r.a1)
	r.a1.deaf = true
	began := r.Now()
	r.order(p, r.word(1, rtpPort), peer.VoiceDone)
	r.require(r.Now().Sub(began) < second, "the answer took %v", r.Now().Sub(began))
	r.wait(100 * ms)
	r.up(p, way{&p.IMS, relay}, false)
	r.down(p, way{&p.IMS, relay}, false)
	r.wait(100 * ms)
	r.require(r.markedUp == 1 && r.markedDown == 1 && r.onFlow == 0, "%d frames went up as voice, %d came down so, and %d on the flow", r.markedUp, r.markedDown, r.onFlow)
}

// signals sends a packet each way on a session, at ports that are not SIP's, and returns how many arrive.
func (r *grantRig) signals(p *phone, w way) int {
	before := len(p.up.heard) + len(p.down.heard)
	r.up(p, w, false)
	r.wait(second)
	r.down(p, w, false)
	r.wait(second)
	return len(p.up.heard) + len(p.down.heard) - before
}

func TestAPlanWithNoDataCarriesTheIMSsSignallingAndLittleElse(t *testing.T) {
	r := newGrantRig(t, nil)
	p := r.handset(r.a1)
	edgetest.Ask(r.World, r.Topology.Homes[0], admin.PutPlan{Plan: admin.Plan{Name: "calls", Service: session.Service{Voice: true}}})
	r.change(p, admin.Change{Action: admin.SetPlan, Plan: "calls"})
	r.wait(second)
	r.require(r.signals(p, way{&p.IMS, pcscf}) == 2 && r.signals(p, way{&p.PDUSession, pcscf}) == 0, "it is %v", p)
	before := len(p.up.heard)
	for range 1000 {
		r.up(p, way{&p.IMS, relay}, false)
		r.wait(2 * ms)
	}
	const mostPackets = 3 * 32_000 / 8 / 88
	r.require(len(p.up.heard)-before < mostPackets, "%d packets have passed in 2 s", len(p.up.heard)-before)
	r.order(p, r.word(1, rtpPort), peer.VoiceDone)
	r.speak(p, second, false, true)
}

func TestWithNoCreditAFreePCSCFIsReachedAndACallIsRefused(t *testing.T) {
	r := newGrantRig(t, nil, func(f *federation.File) { f.Destinations.Free = []netip.Prefix{netip.PrefixFrom(pcscf, 32)} })
	p := r.handset(r.a1)
	edgetest.Ask(r.World, r.Topology.Homes[0], admin.PutPlan{Plan: admin.Plan{Name: "free", Service: session.Service{Voice: true, Data: true, FreeDestinations: true}}})
	r.change(p, admin.Change{Action: admin.SetPlan, Plan: "free"})
	r.change(p, admin.Change{Action: admin.SetBalance})
	r.wait(2 * second)
	r.require(r.signals(p, way{&p.IMS, pcscf}) == 2 && r.signals(p, way{&p.PDUSession, farEnd}) == 0, "it is %v", p)
	r.order(p, r.word(1, rtpPort), peer.VoiceNotAllowed)
}

func TestAGrantIsNotAnsweredByAFlowThatIsBeingRemoved(t *testing.T) {
	r := newGrantRig(t, nil)
	p := r.handset(r.a1)
	r.order(p, r.word(1, rtpPort), peer.VoiceDone)
	r.a1.Full, r.a1.hearsAt = true, r.Now().Add(400*ms)
	r.order(p, r.word(1, 0), peer.VoiceDone)
	r.order(p, r.word(2, rtpPort), peer.VoiceNoRoom)
}

// Bugs 2442 and 2447.
func TestCallsThatCrossHandoversGetTheirFlowsAndLeaveNone(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random := newGrantRig(t, nil), rand.New(rand.NewPCG(seed, 2441))
			p, cells := r.handset(r.a1), []*cell{r.a1, r.a2, r.b1}
			for call := range uint64(20) {
				for _, port := range []uint16{rtpPort, 50000, 0} {
					to, before := cells[random.IntN(3)], p.Handovers
					moves := to.GNB != p.Cell()
					switch at := time.Duration(random.IntN(150)) * ms; {
					case moves && to != r.b1 && p.Cell() != r.b1.GNB && random.IntN(2) == 0:
						r.After(at, func() { p.Cell().HandOverXn(p.UE, to.GNB) })
					case moves:
						r.After(at, func() { p.Cell().HandOver(p.UE, to.GNB, nr.Completes) })
					}
					r.wait(20 * ms)
					r.order(p, r.word(call+1, port), peer.VoiceDone)
					r.wait(second)
					r.require(!moves || p.Handovers > before, "the handover has failed: %v", p)
					if port != 0 {
						r.requireFilters(p, port)
					}
					r.require(p.IMS.HasVoiceFlow == (port != 0) && slices.Contains(p.FlowsAtGNB(&p.IMS), int64(n2.VoiceFlow)) == (port != 0),
						"with the port %d it has %+v, and its gNB the flows %v", port, p.IMS, p.FlowsAtGNB(&p.IMS))
				}
			}
			r.requireNoLeak()
		})
	}
}

// Bug 2445. A node that has had no answer withdraws its grant, while the P-CSCF turns to another node.
func TestANodeThatGivesUpEndsNoGrantOfAnother(t *testing.T) {
	r := newGrantRig(t, nil)
	p := r.handset(r.a1)
	by := func(author, number uint32, port uint16) session.VoiceGrant {
		g := r.word(1, port)
		g.Author, g.Number = author, number
		return g
	}
	r.order(p, by(3, 1, rtpPort), peer.VoiceDone)
	r.order(p, by(1, 2, 0), peer.VoiceDone)
	r.speak(p, second, false, true)
	r.order(p, by(5, 1, 0), peer.VoiceDone) // the P-CSCF itself removes the stream, at a third
	r.awaitNoFlow(p, 100*ms)
}
