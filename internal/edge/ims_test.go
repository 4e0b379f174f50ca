package edge_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/free5gc/nas/ie"

	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

func TestAUEGetsASessionForEachNetwork(t *testing.T) {
	r := newIMSRig(t)
	p := r.handset(r.a1)
	p.DialEmergency(r.a1.GNB)
	r.wait(second)
	allocated := r.atHome(p).Session.Address
	for n, w := range p.ways() {
		want := []nr.PDUSession{{FiveQI: 9, DNS: dns, Priority: 9}, {FiveQI: 5, PCSCF: pcscf, Priority: 9}, {FiveQI: 5, PCSCF: centre, Priority: 1}}[n]
		r.require(w.FiveQI == want.FiveQI && w.DNS == want.DNS && w.PCSCF == want.PCSCF && w.Priority == want.Priority, "session %d is %+v", n, *w.PDUSession)
		got, network := r.Topology.Allocated(session.AddressOf(w.Address))
		r.require(got == allocated && network == session.Network(n), "session %d has %v, beside %v", n, w.Address, allocated)
	}
	r.require(r.a.Status().Sessions == 3, "the edge counts %d sessions", r.a.Status().Sessions)
	r.pingAll(p)
	r.wait(2 * second)
	r.require(r.emergencyUses()[0].Address == allocated, "the emergency is not recorded")
	r.requireExactBills()
	r.requireNoLeak()
}

func TestWithNoSettingThereIsNoIMSSession(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.newPhone()
	p.WantsIMS = true
	r.switchOn(p, r.a1)
	r.require(p.IMS.SMCause == ie.Cause5GSM_MissingOrUnknownDNN && !p.IMS.Address.IsValid(), "its IMS session is %+v", p.IMS)
	r.require(!p.VoiceOffered, "it is offered IMS voice")
	r.ping(p)
}

func TestIMSVoiceIsOfferedToThoseWhosePlanHasVoice(t *testing.T) {
	r := newIMSRig(t)
	p := r.handset(r.a1)
	r.require(p.VoiceOffered && p.EmergencyOffered, "it is %v", p)
	edgetest.Ask(r.World, r.Topology.Homes[0], admin.PutPlan{Plan: admin.Plan{Name: "data", Service: session.Service{Data: true}}})
	r.change(p, admin.Change{Action: admin.SetPlan, Plan: "data"})
	r.wait(second)
	p.Update(false)
	r.wait(second)
	r.require(!p.VoiceOffered && p.EmergencyOffered, "with no voice in its plan it is %v", p)
}

func TestAllSessionsMoveInOneHandover(t *testing.T) {
	for name, move := range map[string]func(*rig, *phone) (epochs session.Epoch){
		"between cores":           func(r *rig, p *phone) session.Epoch { r.handOver(p, r.b1); r.handOver(p, r.a1); return 2 },
		"within an edge":          func(r *rig, p *phone) session.Epoch { r.handOver(p, r.a2); return 0 },
		"with direct forwarding":  func(r *rig, p *phone) session.Epoch { r.a1.Direct = true; r.handOver(p, r.b1); return 1 },
		"by Xn":                   func(r *rig, p *phone) session.Epoch { r.a1.HandOverXn(p.UE, r.a2.GNB); return 0 },
		"but for a cancelled one": func(r *rig, p *phone) session.Epoch { r.a1.HandOver(p.UE, r.a2.GNB, nr.Cancels); return 0 },
	} {
		t.Run(name, func(t *testing.T) {
			r := newIMSRig(t)
			r.a1.Forwards, r.a2.Forwards, r.b1.Forwards = true, true, true
			p := r.handset(r.a1)
			r.dialEmergency(p, r.a1)
			stop := r.talk(p)
			r.wait(second)
			r.require(p.HasVoiceFlow && !p.IMS.HasVoiceFlow && !p.Data.HasVoiceFlow, "the voice flow is not on the session that has the call")
			first := r.atHome(p).Epoch
			epochs := move(r, p)
			r.wait(second)
			stop()
			r.require(r.atHome(p).Epoch-first == epochs, "it has taken %d epochs", r.atHome(p).Epoch-first)
			r.requireHeard(p, 200*ms)
			r.requireExactBills()
			r.requireNoLeak()
		})
	}
}

func TestASessionThatTheTargetDoesNotAdmitIsReleased(t *testing.T) {
	for name, move := range map[string]func(*rig, *phone){
		"between cores":  func(r *rig, p *phone) { r.handOver(p, r.b1) },
		"within an edge": func(r *rig, p *phone) { r.handOver(p, r.a2) },
		"by Xn":          func(r *rig, p *phone) { r.a1.HandOverXn(p.UE, r.a2.GNB) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newIMSRig(t)
			r.a1.Forwards, r.a2.Forwards, r.b1.Forwards = true, true, true
			r.a2.MostSessions, r.b1.MostSessions = 1, 1
			p := r.handset(r.a1)
			address, hangUp := p.IMS.Address, r.call(p)
			r.wait(second)
			move(r, p)
			r.wait(second)
			r.require(p.Handovers == 1 && !p.IMS.Address.IsValid() && p.IMS.SMCause == ie.Cause5GSM_InsufRsrc, "its IMS session is %+v", p.IMS)
			r.wait(12 * second) // it asks again, and the gNB still has no room
			r.require(!p.IMS.Address.IsValid() && p.Sessions == 1, "it is %v", p)
			r.a2.MostSessions, r.b1.MostSessions = 0, 0
			r.Await(12*second, "it has its IMS session back", func() bool { return p.IMS.Address == address })
			hangUp()
			r.requireWhole(p, 200*ms)
			r.pingAll(p)
			r.requireExactBills()
			r.requireNoLeak()
		})
	}
}

func TestEachSessionIsPagedForAndReleasedByItself(t *testing.T) {
	r := newIMSRig(t)
	r.a1.Forwards, r.b1.Forwards = true, true
	p := r.handset(r.a1)
	data, ims := p.ways()[0], p.ways()[1]
	r.a1.MostSessions = 1
	r.sleep(p)
	r.down(p, ims, false)
	r.wait(second)
	r.require(p.Pages == 1 && ims.Packets == 1 && !p.Serving(), "after %d pages its IMS session has had %d packets, or the other has a bearer", p.Pages, ims.Packets)
	r.handOver(p, r.b1)
	r.require(!p.Serving() && p.Address.IsValid(), "the session with no bearer has got one, or is lost")
	r.pingAll(p)
	r.require(p.Pages == 1, "a connected UE is paged")

	r.b1.MostSessions = 1
	r.sleep(p)
	r.up(p, data, false)
	r.wait(second)
	r.require(p.Serving() && !p.ServingOn(&p.IMS), "the gNB's one bearer is not for the session that has uplink")
	r.b1.MostSessions = 0
	r.up(p, ims, false)
	r.wait(second)
	r.require(len(p.up.heard) == p.up.sent, "%d of %d packets have arrived", len(p.up.heard), p.up.sent)

	address := ims.Address
	p.WantsIMS = false
	p.Release(&p.IMS)
	r.wait(second)
	r.require(!ims.Address.IsValid() && p.Serving() && r.b.Status().Sessions == 1, "the wrong sessions are released")
	r.ping(p)
	r.sleep(p)
	r.SendPacket(r.packet(p, pcscf, address, 1000, false))
	r.wait(second)
	r.require(p.Pages == 1, "it is paged for a session that it has released")
	r.requireExactBills()
	r.requireNoLeak()
}

// Bug 1990. OpenAirInterface's UE drops the packets of a session whose bearer comes after Service Accept, and those are billed.
func TestAUEThatWakesGetsEverySessionsBearer(t *testing.T) {
	for _, wake := range []func(*rig, *phone, way, bool){(*rig).up, (*rig).down} {
		r := newIMSRig(t)
		p := r.handset(r.a1)
		r.sleep(p)
		asked := r.a1.Heard["PDUSessionResourceSetupRequest"]
		wake(r, p, p.ways()[1], false)
		r.wait(second)
		r.require(p.Serving() && p.ServingOn(&p.IMS) && r.a1.Heard["PDUSessionResourceSetupRequest"] == asked, "its bearers have not come with its connection")
	}
}

func TestALostTunnelCostsNoOtherSessionAPacket(t *testing.T) {
	r := newIMSRig(t)
	p := r.handset(r.a1)
	data, ims := p.ways()[0], p.ways()[1]
	r.a1.LoseTunnel(p.UE)
	for range 50 {
		r.down(p, data, false)
		r.down(p, ims, true)
		r.wait(20 * ms)
	}
	r.wait(second)
	r.require(ims.Packets == 50 && data.Packets >= 45 && data.Packets < 50 && p.Pages == 0, "they have had %d and %d packets", ims.Packets, data.Packets)
	r.requireNoLeak()
}

func TestAllSessionsOutliveTheirEdge(t *testing.T) {
	for name, happen := range map[string]func(*rig, *phone){
		"a restart": func(r *rig, p *phone) {
			r.a.takeOver(0)
			r.pingAll(p)
		},
		"a restart while a session is being set up": func(r *rig, p *phone) {
			r.a1.MostSessions = 1
			r.sleep(p)
			r.up(p, p.ways()[1], false)
			r.wait(second)
			r.a1.MostSessions = 0
			r.down(p, p.ways()[0], false)
			asked := r.a1.Heard["PDUSessionResourceSetupRequest"]
			for r.a1.Heard["PDUSessionResourceSetupRequest"] == asked {
				r.wait(hop / 4)
			}
			r.a.takeOver(10 * ms)
		},
		"an idle move": func(r *rig, p *phone) {
			r.sleep(p)
			r.a.do(func() { r.a.MoveIdle(r.Now(), r.b.id) })
			p.Camp(r.b1.GNB)
		},
		"a fetch": func(r *rig, p *phone) {
			r.sleep(p)
			p.Camp(r.b1.GNB)
			r.up(p, p.ways()[1], false)
		},
		"a rescue": func(r *rig, p *phone) {
			r.a.do(func() { r.a.Standby(r.Now(), r.b.id) })
			r.wait(2 * second)
			r.a.kill()
			p.Camp(r.b1.GNB)
			r.up(p, p.ways()[1], false)
			r.Await(30*second, "it is rescued", func() bool { return r.b.count(edge.Rescues) == 1 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newIMSRig(t)
			p := r.handset(r.a1)
			r.dialEmergency(p, r.a1)
			r.pingAll(p)
			happen(r, p)
			r.wait(3 * second)
			r.pingAll(p)
			r.require(p.Registrations == 1 && p.IMS.Sessions == 1 && p.Sessions == 2, "it has had to begin again: %v", p)
		})
	}
}

func TestNoPacketCrossesBetweenNetworks(t *testing.T) {
	r := newIMSRig(t)
	p, q := r.handset(r.a1), r.handset(r.b1)
	r.dialEmergency(p, r.a1)
	r.dialEmergency(q, r.b1)
	type end struct {
		name    string
		address netip.Addr
		phone   *phone
		session *nr.PDUSession
	}
	ends := []end{{name: "host", address: farEnd}, {name: "P-CSCF", address: pcscf}, {name: "centre", address: centre}}
	for name, owner := range map[string]*phone{"p": p, "q": q} {
		for n, w := range owner.ways() {
			ends = append(ends, end{name + []string{" data", " ims", " sos"}[n], w.Address, owner, w.PDUSession})
		}
	}
	allowed := map[[2]string]bool{{"p data", "q data"}: true, {"p ims", "q ims"}: true}
	for _, name := range []string{"p", "q"} {
		for _, pair := range [][2]string{{" data", "host"}, {" data", "P-CSCF"}, {" data", "centre"}, {" ims", "P-CSCF"}, {" sos", "centre"}} {
			allowed[[2]string{name + pair[0], pair[1]}] = true
		}
	}
	var arrived []session.Packet
	r.OnPacket = func(b []byte) { arrived = append(arrived, append(session.Packet{}, b...)) }
	p.OnPacket, q.OnPacket = r.OnPacket, r.OnPacket
	number := 0
	// try sends by one end, under another's address, and returns whether the packet has come to the third, as it was sent.
	try := func(by, as, to end, tagged bool) bool {
		number++
		b, before := session.Packet(r.packet(p, as.address, to.address, number, false)), 0
		b.Readdress(b.Source(), b.Destination(), tagged)
		if to.session != nil {
			before = to.session.Packets
		}
		sent := string(b)
		arrived = nil
		if by.phone != nil {
			by.phone.SendOn(by.session, b)
		} else {
			r.SendPacket(b)
		}
		r.wait(200 * ms)
		r.require(len(arrived) == 0 || len(arrived) == 1 && string(arrived[0]) == sent && (to.session == nil || to.session.Packets == before+1),
			"a packet by %s, from %s to %s, has come changed, or by another session", by.name, as.name, to.name)
		return len(arrived) > 0
	}
	for _, by := range ends {
		for _, to := range ends {
			if by.phone == to.phone {
				continue
			}
			want := allowed[[2]string{by.name, to.name}] || allowed[[2]string{to.name, by.name}]
			r.require(try(by, by, to, false) == want, "from %s to %s: want %v", by.name, to.name, want)
			r.require(!try(by, by, to, true), "a packet from %s to %s has passed with a tag of its sender's", by.name, to.name)
			for _, as := range ends {
				ownOther := by.phone != nil && as.phone == by.phone && as.name != by.name
				derived := by.phone == nil && as.phone != nil && as.session != &as.phone.Data
				r.require(!ownOther && !derived || !try(by, as, to, false), "%s has sent to %s as %s", by.name, to.name, as.name)
			}
		}
	}
}

func TestASessionWhoseAddressHasChangedIsSetUpAgain(t *testing.T) {
	r := newIMSRig(t)
	p := r.handset(r.a1)
	file, moved := r.file.Clone(), netip.MustParsePrefix("172.24.0.0/14")
	file.Access.IMS.Addresses = &moved
	topology, err := federation.New(file)
	r.require(err == nil, "%v", err)
	r.a.do(func() { r.a.SetTopology(r.Now(), topology) })
	r.wait(second)
	r.require(moved.Contains(p.IMS.Address) && p.Sessions == 1, "its IMS session has %v, and it has had %d others", p.IMS.Address, p.Sessions)
}

// Whatever crosses what, the UE, its gNB and its edge come to agree, and every session carries packets.
func TestSessionsSurviveRandomProcedures(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random := newIMSRig(t), rand.New(rand.NewPCG(seed, 65))
			cells := []*cell{r.a1, r.a2, r.b1}
			for _, c := range cells {
				c.Forwards = random.IntN(2) == 0
			}
			p := r.handset(r.a1)
			for range 80 {
				w, to := p.ways()[random.IntN(2)], cells[random.IntN(3)]
				switch step := random.IntN(10); {
				case step < 2 && w.Address.IsValid():
					r.up(p, w, random.IntN(2) == 0)
				case step < 4 && w.Address.IsValid():
					r.down(p, w, random.IntN(2) == 0)
				case step == 4 && to.GNB != p.Cell():
					p.Cell().HandOver(p.UE, to.GNB, nr.Ending(random.IntN(4)/3))
				case step == 5 && to.GNB != p.Cell() && to != r.b1 && p.Cell() != r.b1.GNB:
					p.Cell().HandOverXn(p.UE, to.GNB)
				case step == 6 && p.Settled():
					p.Cell().Release(p.UE)
				case step == 7 && p.Settled() && w.Address.IsValid():
					p.Release(w.PDUSession)
				case step == 8 && p.Settled():
					p.Update(true) // and then it asks for what it lacks
				case step == 9:
					to.MostSessions = random.IntN(3)
				}
				r.wait(time.Duration(random.IntN(1<<random.IntN(9))) * ms)
			}
			for _, c := range cells {
				c.MostSessions = 0
			}
			r.wait(40 * second)
			p.Update(true)
			r.wait(2 * second)
			r.require(p.Address.IsValid() && p.IMS.Address.IsValid() && r.a.Status().Sessions+r.b.Status().Sessions == 2, "it is %v, with %+v", p, p.IMS)
			r.pingAll(p)
			r.requireNoLeak()
		})
	}
}

func TestTwoUEsCallEachOtherByTheirIMSAddresses(t *testing.T) {
	r := newIMSRig(t)
	r.a1.Forwards, r.b1.Forwards = true, true
	p, q := r.handset(r.a1), r.handset(r.a1) // so their core switches the call on board, until one of them moves
	over := false
	var frame func()
	frame = func() {
		for _, ends := range [][2]*phone{{p, q}, {q, p}} {
			if from, to := ends[0], ends[1]; !over {
				from.SendOn(&from.IMS, r.packet(to, from.IMS.Address, to.IMS.Address, to.down.sent, true))
				to.down.sent++
				from.up.bytes += 88
			}
		}
		if !over {
			r.After(20*ms, frame)
		}
	}
	frame()
	r.wait(second)
	r.handOver(p, r.b1)
	r.wait(second)
	over = true
	r.wait(second)
	for _, u := range []*phone{p, q} {
		r.require(u.IMS.Packets == u.down.sent && u.Packets == 0 && u.IMS.HasVoiceFlow, "of %d frames, %d came by its IMS session, and %d by the other", u.down.sent, u.IMS.Packets, u.Packets)
	}
	r.requireExactBills()
	r.requireNoLeak()
}

func TestTsharkReadsSeveralSessions(t *testing.T) {
	c, access := &capture{seen: map[string]bool{}}, withIMS
	access.NullCiphering = true
	r := newRigWith(t, access, c, federationtest.Other.Core(), netip.PrefixFrom(centre, 32))
	r.a1.Forwards, r.b1.Forwards, r.b1.MostSessions = true, true, 2
	p := r.handset(r.a1)
	r.dialEmergency(p, r.a1)
	r.sleep(p)
	r.pingAll(p)
	r.a1.HandOverXn(p.UE, r.a2.GNB)
	r.wait(2 * second)
	r.handOver(p, r.b1)
	r.wait(second)
	shown := dissect(t, c.n2.Bytes(), "-S", "38412,38412,60")
	for _, want := range []string{
		"DNN: ims", "DNN: sos", "P-CSCF IPv4 Address", pcscf.String(), centre.String(), "5QI: 5", "fiveQI: 5", "PDUSessionResourceSetupListCxtReq: 3 items",
		"PDUSessionResourceSwitchedList: 3 items", "PDUSessionResourceHandoverList: 2 items", "PDUSessionResourceToReleaseListHOCmd: 1 item",
	} {
		r.require(strings.Contains(shown, want), "tshark saw no %q", want)
	}
}
