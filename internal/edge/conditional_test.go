package edge_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/edge"
	"baton/internal/edge/n2"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// forwardData has every gNB forward, and decline that for voice.
func (r *rig) forwardData() {
	for _, c := range []*cell{r.a1, r.a2, r.b1} {
		c.Forwards, c.VoiceAtOnce = true, true
	}
}

// commandEarly returns once a UE has a command that it will follow after a while.
func (r *rig) commandEarly(p *phone, to *cell, lingers time.Duration) {
	r.Helper()
	from := p.Cell()
	before := from.Heard["HandoverCommand"]
	p.Lingers = func() time.Duration { return lingers }
	r.require(from.HandOver(p.UE, to.GNB, nr.Completes), "the UE cannot be handed over")
	r.Await(second, "its gNB has the command", func() bool { return from.Heard["HandoverCommand"] > before })
}

func (r *rig) awaitArrival(p *phone, at *cell) {
	r.Helper()
	r.Await(20*second, "the UE reaches the target", func() bool { return p.Cell() == at.GNB })
	r.wait(600 * ms)
}

// conditionalCall returns a UE that has been in a call for a moment, behind gNBs that forward.
func conditionalCall(t *testing.T, terms admin.Subscriber) (r *rig, p *phone, hangUp func()) {
	r = newRig(t, federation.Access{}, nil)
	r.forwardData()
	p = r.switchOn(r.provisioned(1, terms)[0], r.a1)
	hangUp = r.call(p)
	r.wait(200 * ms)
	return r, p, hangUp
}

func (s *site) proxyCount(name string) uint64 {
	counters := map[string]uint64{}
	s.Counters(counters)
	return counters[name]
}

// dropStatusTransfers makes a gNB one that does not say when a UE has left.
func (c *cell) dropStatusTransfers() {
	c.garble = func(b []byte) []byte {
		if _, is := n2.Decode(b).(*n2.UplinkRANStatusTransfer); is {
			return nil
		}
		return b
	}
}

// Bug 1826. The UE leaves at every point between two frames, so some are on N3 just then.
func TestACallLosesNoFrameInAConditionalHandover(t *testing.T) {
	for name, other := range map[string]func(*rig) *cell{"between edges": otherEdge, "within one": sameEdge} {
		for _, silent := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, with no status transfer: %v", name, silent), func(t *testing.T) {
				t.Parallel()
				r, p, hangUp := conditionalCall(t, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})
				cells := []*cell{other(r), r.a1}
				for _, c := range cells {
					if silent {
						c.dropStatusTransfers()
					}
				}
				for i := range 20 {
					r.commandEarly(p, cells[i%2], 300*ms+time.Duration(i)*ms)
					r.awaitArrival(p, cells[i%2])
				}
				hangUp()
				r.requireWhole(p, hear)
				r.require(p.HasVoiceFlow && r.a.proxyCount("edge_last_states_missed")+r.b.proxyCount("edge_last_states_missed") == 0, "a last state was missed, or the UE is %v", p)
				r.requireExactBills()
				r.requireNoLeak()
			})
		}
	}
}

// Bug 2540. Its grant was given back after 5 s.
func TestACallMayLeaveLongAfterItsCommand(t *testing.T) {
	for _, core := range []session.NodeID{federationtest.Other, federationtest.Plane} {
		r := newRigWith(t, federation.Access{}, nil, core.Core())
		r.forwardData()
		p := r.served(r.a1)
		hangUp := r.call(p)
		r.wait(200 * ms)
		r.commandEarly(p, r.b1, 19*second)
		r.awaitArrival(p, r.b1)
		hangUp()
		r.requireWhole(p, hear)
		r.requireExactBills()
	}
}

// Bugs 2683 and 2507. The next target's spare displaced the one that the source had only just woken.
func TestAUEHasItsNextCommandBeforeItsHomeHearsOfTheLast(t *testing.T) {
	for name, behindB := range map[string]session.NodeID{"between two cores": federationtest.Other, "within one": federationtest.Plane} {
		t.Run(name, func(t *testing.T) {
			r := newRigWith(t, federation.Access{}, nil, behindB.Core())
			r.forwardData()
			p := r.served(r.a1)
			r.commandEarly(p, r.b1, 100*ms)
			core, edges := r.Topology.Node(behindB).Address, []netip.AddrPort{r.Topology.Node(r.a.id).Address, r.Topology.Node(r.b.id).Address}
			r.Drop = func(from, to netip.AddrPort) bool { return from == core && !slices.Contains(edges, to) }
			r.Await(second, "the UE reaches the target", func() bool { return p.Cell() == r.b1.GNB })
			r.wait(50 * ms)
			r.commandEarly(p, r.a1, 3*second)
			r.Drop = nil
			r.wait(500 * ms)
			hangUp := r.call(p)
			r.awaitArrival(p, r.a1)
			hangUp()
			r.requireWhole(p, hear)
			r.requireExactBills()
			r.requireNoLeak()
		})
	}
}

// Bug 2544. A stall could hold such a packet up until the target had gone on under the next epoch.
func TestNothingIsSentAfterAUEThatLeavesAtOnce(t *testing.T) {
	r, p, hangUp := conditionalCall(t, admin.Subscriber{})
	r.commandEarly(p, r.b1, 25*ms)
	sent := r.a.count(edge.DownlinkPackets)
	r.awaitArrival(p, r.b1)
	r.require(r.a.count(edge.DownlinkPackets) == sent, "%d packets followed the command", r.a.count(edge.DownlinkPackets)-sent)
	hangUp()
	r.requireWhole(p, 2*hear)
}

// Bug 2545. Its target waited as for a call, and its source sent the last state behind other messages.
func TestTheLastStateOfAUEThatOnlyListensPassesOtherMessages(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	for range 10 {
		r.sendDown(p, p.Address, true)
		r.wait(20 * ms)
	}
	r.commandEarly(p, r.b1, 20*ms)
	feed := r.starve(r.b)
	r.awaitArrival(p, r.b1)
	feed()
	r.wait(second)
	r.require(r.b.proxyCount("proxy_handovers_in") == 1 && r.b.proxyCount("edge_last_states_missed") == 0, "it has not come with its last state")
	r.requireExactBills()
}

// OpenAirInterface's and PacketRusher's gNBs forward nothing, and the second sends no status transfer.
func TestGNBsThatDoNoFavours(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.a1.dropStatusTransfers()
	r.b1.dropStatusTransfers()
	p := r.served(r.a1)
	hangUp := r.call(p)
	r.wait(200 * ms)
	for range 10 {
		r.handOver(p, r.b1)
		r.handOver(p, r.a1)
	}
	hangUp()
	r.requireWhole(p, hear)

	p.up, p.down = direction{bytes: p.up.bytes, sent: p.up.sent}, direction{bytes: p.down.bytes, sent: p.down.sent}
	r.call(p)
	r.commandEarly(p, r.b1, 3*second)
	r.awaitArrival(p, r.b1)
	r.requireCall(p, 120*ms)
	r.requireNothingTwice(p)
}

// Bug 2265. The UE leaves before it is recalled, after that, or at any point of it. Only a page reaches one that has gone astray.
func TestAUEThatHasItsCommandIsDeregisteredSoonAfterItsBar(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.forwardData()
	lingers := []time.Duration{200 * ms, 700 * ms, 15 * second}
	for at := 990 * ms; at < 1080*ms; at += 3 * ms {
		lingers = append(lingers, at)
	}
	for _, to := range []*cell{r.b1, r.a2} {
		for _, lingers := range lingers {
			p := r.served(r.a1)
			r.commandEarly(p, to, lingers)
			r.change(p, admin.Change{Action: admin.Bar})
			r.wait(100 * ms)
			r.sendUp(p, false)
			r.Await(3*second, fmt.Sprint("a UE that would leave after ", lingers, " is deregistered"), func() bool { return !p.Registered() })
			r.require(len(p.up.heard) == 0, "a barred UE's packet passes")
		}
	}
	r.wait(20 * second)
	r.requireNoLeak()
}

// Bug 1824. Its first slice lasts for under 2 s.
func TestACallWithLittleCreditUsesAllOfItThoughItLeavesLate(t *testing.T) {
	const frames = 400
	r, p, _ := conditionalCall(t, admin.Subscriber{Prepaid: true, BalanceBytes: frames * 88})
	r.commandEarly(p, r.b1, 3500*ms)
	r.wait(3700 * ms)
	r.require(p.Handovers == 1, "the UE has not moved")
	r.requireCall(p, hear)
	r.wait(5 * second)
	r.require(len(p.up.heard)+len(p.down.heard) == frames && r.atHome(p).BalanceBytes == 0, "it had %d and %d frames", len(p.up.heard), len(p.down.heard))
}

func TestACallOutlivesANewBalanceWhileItHasItsCommand(t *testing.T) {
	r, p, hangUp := conditionalCall(t, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})
	r.commandEarly(p, r.b1, 3*second)
	r.wait(second)
	r.change(p, admin.Change{Action: admin.SetBalance, Bytes: 1 << 19})
	r.awaitArrival(p, r.b1)
	r.requireCall(p, hear)
	hangUp()
	r.requireExactBills()
}

// The source has used more numbers since its snapshot than a target skips.
func TestACallOutlivesASourceThatDiesLongAfterTheCommand(t *testing.T) {
	r, p, _ := conditionalCall(t, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})
	r.commandEarly(p, r.b1, 8*second)
	r.wait(7990 * ms)
	r.a.kill()
	r.awaitArrival(p, r.b1)
	r.require(r.b.proxyCount("edge_last_states_missed") == 1, "the last state has come")
	r.requireCall(p, 200*ms)
	r.requireNothingTwice(p)
}

func TestASourceThatCannotReachItsTargetSpendsOnlyItsSlice(t *testing.T) {
	const balance = 1000 * largeBytes
	for name, meanwhile := range map[string]func(*rig){
		"it runs on":       func(*rig) {},
		"it is taken over": func(r *rig) { r.a.takeOver(60 * ms) },
		"its target is":    func(r *rig) { r.b.takeOver(60 * ms) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			p, other := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: balance})[0], r.a1), r.served(r.a1)
			other.Send(r.packet(p, other.Address, p.Address, 0, false))
			r.commandEarly(p, r.b1, 3*second)
			r.sendLarge(p, other, other.Address, 300) // it takes a second slice
			r.wait(50 * ms)
			r.cutOffWithCore()
			meanwhile(r)
			r.wait(200 * ms)
			r.sendLarge(p, other, other.Address, 700)
			atSource := len(other.down.heard)
			r.require(atSource > 550 && atSource < 700, "the source has carried %d packets", atSource)
			r.awaitArrival(p, r.b1)
			r.wait(second)
			r.sendLarge(p, p, farEnd, 1000)
			r.require(len(p.up.heard) > 300 && atSource+len(p.up.heard) <= 1000, "the target has carried %d more", len(p.up.heard))
			r.Drop = nil
			r.wait(20 * second)
			r.requireSpentExactly(p, balance)
		})
	}
}

func TestACallGoesOnThroughACancelLongAfterTheCommand(t *testing.T) {
	r, p, hangUp := conditionalCall(t, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})
	r.commandEarly(p, r.b1, 3*second)
	r.wait(2 * second)
	r.a1.Cancel(p.UE)
	r.wait(2 * second)
	r.require(p.Handovers == 0 && r.b1.Connections() == 0, "the UE has gone, or the target keeps a context")
	r.commandEarly(p, r.b1, second)
	r.awaitArrival(p, r.b1)
	hangUp()
	r.requireWhole(p, hear)
	r.requireExactBills()
}

// Bug 1822. No AMF can call the UE back, so its target serves it through the source's core.
func TestACallOutlivesATargetCoreThatDiesAfterTheCommand(t *testing.T) {
	for _, before := range []time.Duration{20 * ms, 200 * ms, 2 * second} {
		t.Run(fmt.Sprint(before, " before the UE leaves"), func(t *testing.T) {
			r, p, _ := conditionalCall(t, admin.Subscriber{})
			r.announce(r.a, r.b, 0, second, 20*second)
			r.wait(2 * second)
			r.commandEarly(p, r.b1, 3*second)
			r.After(3*second-before, func() { r.cutOff(federationtest.Other) })
			r.awaitArrival(p, r.b1)
			r.requireCall(p, 200*ms)
			r.requireNothingTwice(p)
		})
	}
}

func TestARequestThatCrossesAnEarlyCommandOutlivesItsTargetsTakeover(t *testing.T) {
	r := newIMSRig(t)
	p := r.served(r.a1)
	r.commandEarly(p, r.b1, 450*ms)
	p.DialEmergency(r.a1.GNB)
	for range 2 {
		r.wait(100 * ms)
		r.b.takeOver(60 * ms)
	}
	r.awaitArrival(p, r.b1)
	r.require(p.Serving() && p.Priority == 1, "the UE has no emergency session: %v, of priority %d", p, p.Priority)

	p = r.served(r.a1) // any other request waits for as long as the UE stays
	r.commandEarly(p, r.b1, 2*second)
	p.WantsIMS = true
	p.AskForSessionAgain()
	for range 2 {
		r.wait(500 * ms)
		r.b.takeOver(60 * ms)
	}
	r.awaitArrival(p, r.b1)
	r.require(p.ServingOn(&p.IMS), "the UE has no IMS session: %v", p)
}

// lingering has UEs leave up to 150 ms after their commands, from gNBs of which one says nothing of that.
func lingering(script func(*rig, *rand.Rand)) func(*rig, *rand.Rand) {
	return func(r *rig, random *rand.Rand) {
		r.lingers = func() time.Duration { return time.Duration(random.IntN(150_000)) * time.Microsecond }
		cells := []*cell{r.a1, r.a2, r.b1}
		for _, c := range cells {
			c.VoiceAtOnce = random.IntN(2) == 0
		}
		cells[random.IntN(len(cells))].dropStatusTransfers()
		script(r, random)
	}
}

func TestConditionalHandoversThatCrossProcedures(t *testing.T) {
	underChaos(t, lingering(crossing(false)))
}

func TestConditionalHandoversThatCrossTakeovers(t *testing.T) {
	underChaos(t, lingering(crossingTakeovers))
}

// Bug 2542. A restored request lay in the bytes of its UE's record.
func TestARestoredRequestOutlivesALongerRecord(t *testing.T) {
	lingering(crossingTakeovers)(newRig(t, federation.Access{}, nil), rand.New(rand.NewPCG(66, 0)))
}

// Bug 2575. The UE may have left in the takeover, and its target have gone on under the next epoch.
func TestASourcesSuccessorDeliversNothingUntilItKnowsThatTheUEHasNotLeft(t *testing.T) {
	for name, c := range map[string]struct {
		speaks   bool
		waited   time.Duration
		heldOver bool
	}{
		"it is silent":        {heldOver: true},
		"its uplink is old":   {speaks: true, waited: 45 * ms, heldOver: true},
		"its uplink is fresh": {speaks: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			r.forwardData()
			p := r.served(r.a1)
			r.commandEarly(p, r.b1, 3*second)
			r.cutOff(r.b.id) // or the target would say where the UE is
			r.a.takeOver(60 * ms)
			heard := len(p.down.heard)
			r.sendDown(p, p.Address, false)
			r.wait(200 * ms)
			if r.a.behindBy = c.waited; c.speaks {
				r.sendUp(p, false)
			}
			r.wait(150 * ms)
			r.require((len(p.down.heard) == heard) == c.heldOver, "it has had %d packets", len(p.down.heard)-heard)
			r.a.behindBy = 0
			r.wait(250 * ms)
			r.require(len(p.down.heard) == heard+1, "it has had %d packets in all", len(p.down.heard)-heard)
			r.Drop = nil
			r.awaitArrival(p, r.b1)
			r.wait(3 * second)
			r.requireExactBills()
		})
	}
}

// So too if the target answers. The UE leaves in the takeover, and its old gNB's word of that is held up.
func TestASourcesSuccessorDeliversNothingToAUEThatHasLeftUnheard(t *testing.T) {
	for _, outage := range []time.Duration{40 * ms, 80 * ms, 200 * ms} {
		r := newRig(t, federation.Access{}, nil)
		r.forwardData()
		p := r.served(r.a1)
		r.commandEarly(p, r.b1, 120*ms)
		r.wait(110 * ms)
		r.inOrbit(rand.New(rand.NewPCG(0, 0)), func() float64 { return 0 })
		r.a1.sendsAt = r.Now().Add(second)
		r.a.kill()
		r.sendDown(p, p.Address, false)
		r.wait(outage)
		r.require(p.Cell() == r.b1.GNB, "the UE has not left")
		r.a.resume()
		for range 300 {
			r.sendDown(p, p.Address, false)
			r.wait(ms)
		}
		r.require(len(p.down.heard) > 0 && r.a.count(edge.DownlinkPackets) == 0, "the UE has heard %d packets, and the source counts %v", len(p.down.heard), r.a.Status().Counters)
	}
}
