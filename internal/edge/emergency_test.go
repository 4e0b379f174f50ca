package edge_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/edge/edgetest"
	"baton/internal/history/assignment"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/verify/nr"
)

var withStandIns = federation.Access{UnauthenticatedIMSIs: "00101999999999"}

// newEmergencyRig makes the far end an emergency centre.
func newEmergencyRig(t *testing.T, access federation.Access) *rig {
	r := newRigWith(t, access, nil, federationtest.Other.Core(), netip.PrefixFrom(farEnd, 32))
	r.addStandIns()
	return r
}

func (r *rig) addStandIns() {
	for n := range r.file.Access.StandIns() {
		imsi := r.file.Access.StandIn(n)
		put := admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: imsi, K: [16]byte{9}, Barred: true}}}
		edgetest.Ask(r.World, r.Topology.HomeShard(r.Topology.DefaultHome(imsi), imsi), put)
	}
}

func (r *rig) dialEmergency(p *phone, at *cell) {
	r.Helper()
	p.DialEmergency(at.GNB)
	r.Await(2*second, "the UE has an emergency session", p.Serving)
	r.require(p.Priority == 1, "its bearer has ARP level %d", p.Priority)
	r.wait(100 * ms)
}

// callsAcrossEdges makes a call that is handed over to the other edge.
func (r *rig) callsAcrossEdges(p *phone) {
	r.Helper()
	hangUp := r.call(p)
	r.wait(second)
	r.require(p.HasVoiceFlow, "the call has no flow of its own")
	r.handOver(p, r.b1)
	r.wait(second)
	hangUp()
	r.requireWhole(p, 200*ms)
}

func (r *rig) emergencyUses() (uses []assignment.Record) {
	page := edgetest.Ask(r.World, home, admin.FindEmergencies{UntilUnixMs: 1 << 60, Limit: 100})
	r.require(assignment.Each(page.Records, func(u *assignment.Record) { uses = append(uses, *u) }) == nil, "the page is malformed")
	return uses
}

func (r *rig) requireNoBill() {
	r.Helper()
	for _, p := range r.phones {
		p.up.bytes, p.down.bytes = 0, 0
	}
	r.requireExactBills()
	r.requireNoLeak()
}

func (r *rig) reachesOthers(p *phone) bool {
	before := len(p.up.heard)
	p.Send(r.packet(p, p.Address, farEnd.Next(), 0, false))
	r.wait(second)
	return len(p.up.heard) > before
}

func TestAnEmergencySessionStandsBesideTheUsualOne(t *testing.T) {
	r := newEmergencyRig(t, federation.Access{})
	p := r.served(r.a1)
	address := p.Address
	r.require(p.EmergencyOffered && p.Priority > 1, "it is %v", p)
	r.sleep(p)
	p.Patch = 4711
	r.dialEmergency(p, r.a1)
	r.callsAcrossEdges(p)
	r.require(p.Address == address && !r.reachesOthers(p), "its session has another address, or carries other traffic")
	uses := r.emergencyUses()
	r.require(len(uses) == 2 && uses[0].Cell == 4711 && uses[1].Cell == 4711 && uses[0].Core != uses[1].Core, "the uses are %+v", uses)

	p.EndEmergency()
	r.Await(2*second, "it has its usual session", p.Serving)
	r.require(p.Sessions == 2 && p.SMCause == 0, "its usual session was released: %v", p)
	r.wait(second)
	r.dialEmergency(p, r.b1) // while it is connected
	r.ping(p)
	r.requireNoBill()
}

func TestAUEWithNoCreditKeepsASessionForEmergencies(t *testing.T) {
	r := newEmergencyRig(t, federation.Access{})
	p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true})[0], r.a1)
	r.callsAcrossEdges(p)
	r.require(!r.reachesOthers(p), "it has service with no credit")
	r.requireNoBill()
}

func TestABarredUERegistersOnlyForAnEmergency(t *testing.T) {
	for name, barred := range map[string]func(*rig) *phone{
		"before it registered": func(r *rig) *phone {
			p := r.provisioned(1, admin.Subscriber{Barred: true})[0]
			p.SwitchOn(r.a1.GNB)
			r.Await(2*second, "it is left in limited service", func() bool { return p.MMCause == ie.Cause5GMM_TrackingAreaNotAllowed })
			return p
		},
		"while it was off": func(r *rig) *phone {
			p := r.served(r.a1)
			r.sleep(p)
			p.LosePower()
			r.change(p, admin.Change{Action: admin.Bar})
			r.wait(second)
			return p
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newEmergencyRig(t, federation.Access{})
			p := barred(r)
			r.dialEmergency(p, r.a1)
			r.require(p.EmergencyOnly && !p.Unauthenticated, "it is %v", p)
			r.callsAcrossEdges(p)
			p.EndEmergency()
			r.Await(2*second, "it is refused a usual session", func() bool { return p.SMCause == ie.Cause5GSM_OperatorDeterminedBarring })
			r.requireNoBill()
		})
	}
}

func TestABarWaitsForTheEndOfAnEmergencyCall(t *testing.T) {
	for _, ownSession := range []bool{false, true} {
		r := newEmergencyRig(t, federation.Access{})
		p := r.served(r.a1)
		if ownSession {
			r.dialEmergency(p, r.a1)
		}
		r.ping(p)
		r.change(p, admin.Change{Action: admin.Bar})
		p.up, p.down = direction{}, direction{}
		r.callsAcrossEdges(p)
		r.require(!r.reachesOthers(p), "the bar has no effect")
		r.wait(session.EmergencyLasts)
		p.EndEmergency()
		r.Await(2*second, "it is deregistered", func() bool { return !p.Registered() })
	}
}

// Bug 711.
func TestABarredUEIsDeregisteredThoughItSaysNothingAfterItsEmergencyCall(t *testing.T) {
	r := newEmergencyRig(t, federation.Access{})
	p := r.served(r.a1)
	r.ping(p)
	r.change(p, admin.Change{Action: admin.Bar})
	p.up, p.down = direction{}, direction{}
	r.callsAcrossEdges(p)
	r.wait(session.EmergencyLasts - 5*second)
	r.require(p.Registered(), "it cannot be called back")
	r.Await(7*second, "it is deregistered", func() bool { return !p.Registered() })
}

func TestAUEThatProvesNoSubscriberIsServedOnlyIfTheOperatorAllows(t *testing.T) {
	for name, spoil := range map[string]func(*phone){
		"no SIM":         func(p *phone) { p.IMSI = session.IMSI{} },
		"an unknown SIM": func(p *phone) { p.IMSI[10] = '7' },
		"a wrong key":    func(p *phone) { p.Keys.K[5]++ },
	} {
		t.Run(name, func(t *testing.T) {
			r := newEmergencyRig(t, federation.Access{})
			p := r.newPhone()
			spoil(p)
			p.DialEmergency(r.a1.GNB)
			r.wait(2 * second)
			r.require(p.MMCause != 0 && !p.Registered(), "by default it is %v", p)

			r = newEmergencyRig(t, withStandIns)
			p = r.newPhone()
			spoil(p)
			r.dialEmergency(p, r.a1)
			r.require(p.EmergencyOnly && p.Unauthenticated, "it is %v", p)
			r.callsAcrossEdges(p)
			r.require(withStandIns.IsStandIn(r.emergencyUses()[0].IMSI) && !r.reachesOthers(p), "it is no stand-in, or has service")
			r.sleep(p)
			heard := len(p.down.heard)
			r.sendDown(p, p.Address, false)
			r.Await(2*second, "it is called back", func() bool { return len(p.down.heard) > heard })
			r.wait(second)
			plain, err := (&nas.DeregReqUEOrig{DeregType: &ie.DeregType{AccessType: 1}, Ngksi: &ie.NASKeySetId{}, MobileId5GS: p.GUTI()}).MarshalBinary()
			r.require(err == nil, "%v", err)
			p.SendNAS(plain)
			r.Await(second, "a message with no security header is taken", func() bool { return !p.Connected() })
			p.LosePower()
			r.requireNoBill()
		})
	}
}

func TestAStandInIsLentToOneUEAtATimeAndOnlyWhileItIsBarred(t *testing.T) {
	r := newEmergencyRig(t, withStandIns)
	edgetest.Ask(r.World, home, admin.ChangeSubscribers{Changes: []admin.Change{{IMSI: withStandIns.StandIn(0), Action: admin.Unbar}}})
	dial := func() (served []*phone) {
		for _, p := range r.provisioned(20, admin.Subscriber{}) {
			p.IMSI = session.IMSI{}
			p.DialEmergency(r.a1.GNB)
			r.wait(2 * second)
			if p.Serving() {
				served = append(served, p)
			}
		}
		r.require(len(served) == withStandIns.StandIns()-1, "%d UEs are served", len(served))
		return served
	}
	for _, p := range dial() {
		r.ping(p)
		r.sleep(p)
	}
	r.wait(11 * time.Minute)
	dial()
}

// Bug 908.
func TestAnEmergencyRecordNamesTheCellThatTheGNBLastReported(t *testing.T) {
	for name, travel := range map[string]func(*rig, *phone){
		"in Handover Notify, at another edge": func(r *rig, p *phone) { r.handOver(p, r.b1) },
		"in Handover Notify":                  func(r *rig, p *phone) { r.handOver(p, r.a2) },
		"in Path Switch Request":              func(r *rig, p *phone) { r.a1.HandOverXn(p.UE, r.a2.GNB) },
		"with a NAS message":                  func(r *rig, p *phone) { r.dialEmergency(p, r.a1) },
		"before the edge restarted": func(r *rig, p *phone) {
			r.handOver(p, r.a2)
			r.restart(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newEmergencyRig(t, federation.Access{})
			p := r.newPhone()
			p.Patch = 10
			r.switchOn(p, r.a1)
			p.Patch = 30
			travel(r, p)
			r.wait(second)
			r.ping(p)
			r.wait(3 * second)
			uses := r.emergencyUses()
			r.require(len(uses) == 1 && uses[0].Cell == 30, "the uses are %+v", uses)
		})
	}
}

// dialWithoutSIMs has UEs dial at the same moment.
func (r *rig) dialWithoutSIMs(n int) (callers []*nr.UE) {
	for i := range n {
		u := r.network.NewUE(session.IMSI{}, aka.Keys{})
		u.DialEmergency([]*cell{r.a1, r.b1}[i%2].GNB)
		callers = append(callers, u)
	}
	return callers
}

// Bug 911.
func TestCallersWhoDialAtOnceTakeNobodysStandIn(t *testing.T) {
	r := newEmergencyRig(t, federation.Access{UnauthenticatedIMSIs: "0010199999999"})
	callers := r.dialWithoutSIMs(50)
	r.wait(10 * second)
	for _, u := range callers {
		r.require(u.Serving() && u.Registrations == 1, "after %d registrations a caller is %v", u.Registrations, u)
	}
}

// Bug 911.
func TestStandInsComeFromALivingHome(t *testing.T) {
	for dead, within := range map[time.Duration]time.Duration{0: 12 * second, 15 * second: second} {
		access := federation.Access{UnauthenticatedIMSIs: "0010199999999"}
		file := rigFile(2, access, federationtest.Other.Core(), netip.PrefixFrom(farEnd, 32))
		r := newRigOf(t, file, nil)
		r.addStandIns()
		r.cutOff(r.Topology.Homes[1].Node(0))
		r.wait(dead)
		callers := r.dialWithoutSIMs(20)
		r.wait(within)
		for _, u := range callers {
			r.require(u.Serving(), "%v after a home's death a caller dialled, and %v later it is %v", dead, within, u)
		}
	}
}

// Bug 922.
func TestAnEmergencySessionCarriesNoOtherDownlink(t *testing.T) {
	r := newEmergencyRig(t, federation.Access{})
	p := r.served(r.a1)
	hearsOthers := func() bool {
		before := len(p.down.heard)
		r.SendPacket(r.packet(p, farEnd.Next(), p.Address, int(r.Now()/1e6), false))
		r.wait(second)
		return len(p.down.heard) > before
	}
	r.require(r.reachesOthers(p) && hearsOthers(), "its usual session carries nothing")
	r.dialEmergency(p, r.a1)
	inEmergency := p.Packets
	r.require(hearsOthers() && p.Packets == inEmergency, "a host's packet does not come by the usual session")
	up, down := p.up.bytes, p.down.bytes
	p.Release(&p.Data)
	r.wait(second)
	r.require(!hearsOthers(), "the emergency session carries a host's packet")
	r.handOver(p, r.b1)
	r.require(!hearsOthers(), "it does so at the next edge")
	r.sleep(p)
	r.require(!hearsOthers() && p.Pages == 0, "the UE is paged for one")
	r.ping(p)
	p.up.bytes, p.down.bytes = up, down // the centre's packets are free
	p.EndEmergency()
	r.Await(2*second, "it has its usual session", p.Serving)
	r.wait(second)
	r.require(hearsOthers(), "its usual session carries nothing")
	r.requireExactBills()
}

// Bug 909.
func TestAnEmergencyCallerWaitsForNoSilentCore(t *testing.T) {
	const balance = 1 << 20
	for name, c := range map[string]struct {
		terms admin.Subscriber
		fixed bool
	}{
		"postpaid":             {},
		"prepaid":              {terms: admin.Subscriber{Prepaid: true, BalanceBytes: balance}},
		"with a fixed address": {fixed: true},
	} {
		t.Run(name, func(t *testing.T) {
			file := rigFile(1, federation.Access{}, federationtest.Other.Core(), netip.PrefixFrom(farEnd, 32))
			file.Lease = time.Minute
			r := newRigOf(t, file, nil)
			p := r.provisioned(1, c.terms)[0]
			if c.fixed {
				r.change(p, admin.Change{Action: admin.FixAddress})
			}
			former := r.switchOn(p, r.a1).Address
			r.sleep(p)
			r.a.kill()
			r.cutOff(federationtest.Plane)
			r.wait(2 * second)

			p.Camp(r.b1.GNB)
			p.DialEmergency(r.b1.GNB)
			r.Await(6*second, "the UE has an emergency session", p.Serving)
			r.require(p.EmergencyOnly && !p.Unauthenticated, "it is %v", p)
			r.require(p.Address != former, "it has the address that the silent core may still serve")
			r.ping(p)
			r.require(!r.reachesOthers(p) && r.emergencyUses()[0].IMSI == p.IMSI, "it has other service, or its call is not recorded")

			p.EndEmergency()
			p.Deregister(false)
			r.wait(second)
			p.SwitchOn(r.b1.GNB)
			r.wait(5 * second)
			switch {
			case c.fixed:
				r.require(!p.Serving(), "its fixed address is served by two cores")
			case c.terms.Prepaid:
				r.require(p.Serving() && !r.reachesOthers(p), "it spends the credit that the silent core has")
			}
			r.Drop = nil
			r.wait(time.Minute)
			r.require(r.reachesOthers(p) && (p.Address == former) == c.fixed, "once that core is back, it is %v", p)
		})
	}
}

func TestAnEmergencyRegistrationKeepsTheAddressOfACoreThatAnswers(t *testing.T) {
	r := newEmergencyRig(t, federation.Access{})
	p := r.served(r.a1)
	former := p.Address
	p.LosePower()
	r.dialEmergency(p, r.b1)
	r.require(p.Address == former, "it is %v", p)
}

// Bug 1103.
func TestAUEThatHasNotHeardOfItsBarCanDial(t *testing.T) {
	r := newEmergencyRig(t, federation.Access{})
	p := r.served(r.a1)
	r.sleep(p)
	r.outOfCover(p)
	r.change(p, admin.Change{Action: admin.Bar})
	r.wait(12 * second)
	p.Camp(r.a1.GNB)
	r.dialEmergency(p, r.a1)
	r.ping(p)
}

// Bug 1101.
func TestACallerWhoOnlyListensKeepsItsDetour(t *testing.T) {
	r := newRigOf(t, rigFile(2, federation.Access{}, federationtest.Other.Core(), netip.PrefixFrom(farEnd, 32)), nil)
	anchor := r.Topology.GroundShards[1]
	p := r.switchOn(r.provisioned(1, admin.Subscriber{Anchor: anchor.Core()})[0], r.a1)
	a, gateway := r.Topology.Node(anchor.Node(0)).Address, r.Topology.Node(r.Topology.GatewayNodes(session.AddressOf(farEnd))[0]).Address
	r.Drop = func(from, to netip.AddrPort) bool { return from == a && to != gateway || to == a && from != gateway }
	r.wait(4 * second)
	r.dialEmergency(p, r.a1)
	hangUp := r.call(p)
	r.wait(2 * second)
	hangUp()
	r.wait(10 * second)
	r.reach(p, second)
}

// Fault 2409. The call is too young to be in its checkpoint, and a router has yet to learn where the edge has gone.
func TestAnEmergencyCallOutlivesATakeoverWhoseFirstAnswerIsLost(t *testing.T) {
	r := newEmergencyRig(t, federation.Access{})
	p := r.served(r.a1)
	r.restart(second)
	for range 3 {
		r.talkFor(p, 500*ms)
		r.a.kill()
		r.talkFor(p, 60*ms)
		r.Drop = func(_, to netip.AddrPort) bool { return to == r.Topology.MeshAddress(r.a.id) }
		r.a.resume()
		r.talkFor(p, 20*ms)
		r.Drop = nil
	}
	r.talkFor(p, 500*ms)
	gap := r.longestGap(p.up)
	r.require(gap <= 200*ms, "the centre hears nothing for %v", gap)
}

func (r *rig) talkFor(p *phone, d time.Duration) {
	for ; d > 0; d -= 20 * ms {
		r.sendUp(p, true)
		r.wait(20 * ms)
	}
}
