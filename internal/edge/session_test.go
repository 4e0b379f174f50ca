package edge_test

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/edge/n2"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

func (r *rig) setPlan(p *phone, name string, service session.Service) {
	edgetest.Ask(r.World, home, admin.PutPlan{Plan: admin.Plan{Name: name, Service: service}})
	r.change(p, admin.Change{Action: admin.SetPlan, Plan: name})
}

func sessionRequest(r *rig) *nas.ULNASTransport {
	inner, err := (&nas.PDUSessEstReq{PDUSessId: 1, PTI: 1, IntegrityProtectionMaxDataRate: &ie.IntegrityProtectionMaxDataRate{Uplink: 0xff, Downlink: 0xff}}).MarshalBinary()
	r.require(err == nil, "%v", err)
	return &nas.ULNASTransport{
		PayloadCntrType: &ie.PayloadCntrType{Value: ie.PayloadCntrType_N1SMInfo}, PayloadCntr: &ie.PayloadCntr{Pct: ie.PayloadCntrType_N1SMInfo, Contents: inner},
		PDUSessID: &ie.PDUSessId2{Value: 1}, ReqType: &ie.ReqType{Value: ie.ReqType_InitialReq},
	}
}

var sessionStories = []story{
	{"an unknown data network is refused", func(r *rig) {
		p := r.newPhone()
		p.DNN = "ims"
		p.SwitchOn(r.a1.GNB)
		r.Await(2*second, "the session is refused", func() bool { return p.SMCause == ie.Cause5GSM_MissingOrUnknownDNN })
		r.require(p.Registered(), "it is not registered")
	}},
	{"a released session carries nothing, and is billed nothing", func(r *rig) {
		p := r.served(r.a1)
		r.ping(p)
		address, tunnel := p.Address, p.Tunnel()
		p.ReleaseSession()
		r.Await(second, "the session is released", func() bool { return p.SMCause == ie.Cause5GSM_RegularDeactivation })
		r.sendDown(p, address, false)
		r.carry(r.a1.address, r.a.n3, nr.Uplink(tunnel, 1, r.packet(p, address, farEnd, 1, false)))
		r.wait(second)
		r.require(len(p.up.heard) == 1 && len(p.down.heard) == 1 && p.Registered(), "packets pass")
		r.requireExactBills()
	}},
	{"a call gets a 5QI 1 flow, for as long as it lasts", func(r *rig) {
		p := r.served(r.a1)
		onFlow := map[n2.QFI]int{}
		r.a1.OnDownlink = func(_ *nr.UE, qfi uint8, _ []byte) { onFlow[n2.QFI(qfi)]++ }
		r.ping(p)
		r.require(!p.HasVoiceFlow, "data got a voice flow")
		hangUp := r.call(p)
		r.wait(second)
		r.ping(p)
		hangUp()
		r.require(p.HasVoiceFlow && onFlow[n2.VoiceFlow] >= 48 && onFlow[n2.DataFlow] >= 2, "packets by flow: %v", onFlow)
		r.Await(21*second, "the flow is removed", func() bool { return !p.HasVoiceFlow })
	}},
	{"a session that is asked for twice at once gets its packets on the second tunnel", func(r *rig) {
		p := r.served(r.a1)
		for transaction := range byte(2) {
			request := sessionRequest(r)
			request.PayloadCntr.Contents[2] += transaction
			p.SendProtected(request)
		}
		r.wait(second)
		r.ping(p)
		r.requireExactBills()
	}},
	{"a call goes on if the gNB has no room for its flow", func(r *rig) {
		p := r.served(r.a1)
		r.a1.Full = true
		hangUp := r.call(p)
		r.wait(second)
		hangUp()
		r.requireWhole(p, 30*ms)
		r.require(!p.HasVoiceFlow && r.a1.Heard["PDUSessionResourceModifyRequest"] == 1, "the gNB heard %v", r.a1.Heard)
	}},
	{"or if it gives the flow up", func(r *rig) {
		p := r.served(r.a1)
		var flow n2.QFI
		r.a1.OnDownlink = func(_ *nr.UE, qfi uint8, _ []byte) { flow = n2.QFI(qfi) }
		hangUp := r.call(p)
		r.Await(second, "voice is on its flow", func() bool { return flow == n2.VoiceFlow })
		r.a1.DropVoiceFlow(p.UE)
		r.Await(50*ms, "voice is on the default flow", func() bool { return flow == n2.DataFlow })
		hangUp()
		r.requireWhole(p, 30*ms)
	}},
	{"a plan's rate reaches the UE, and a plan that allows nothing ends its session", func(r *rig) {
		p := r.served(r.a1)
		r.setPlan(p, "slow", session.Service{Data: true, RateBitsPerS: 1_000_000})
		r.Await(5*second, "the UE has the rate", func() bool { return p.BitsPerS == 1_000_000+n2.MaxVoiceBitsPerS })
		r.setPlan(p, "nothing", session.Service{})
		r.Await(5*second, "the session is released", func() bool { return p.SMCause == ie.Cause5GSM_OperatorDeterminedBarring })
	}},
	{"credit ends a session, and a top-up brings it back", func(r *rig) {
		p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 20_000})[0], r.a1)
		address, hangUp := p.Address, r.call(p)
		r.Await(10*second, "the session is released", func() bool { return p.SMCause == ie.Cause5GSM_InsufRsrc })
		hangUp()
		r.Await(11*second, "it asks again, and is refused", func() bool { return r.a.count(edge.SessionsRejected) == 1 })
		r.change(p, admin.Change{Action: admin.TopUp, Bytes: 1_000_000, Key: "first"})
		r.Await(11*second, "it has a session again", p.Serving)
		r.ping(p)
		r.require(p.Address == address, "its address has changed")
		r.requireExactBills()
	}},
}

var idleStories = []story{
	{"the packet that pages a UE is delivered, and billed once", func(r *rig) {
		p := r.served(r.a1)
		for i := range 3 {
			name := p.TMSI()
			r.sleep(p)
			r.sendDown(p, p.Address, false)
			r.sendDown(p, p.Address, false)
			r.wait(200 * ms)
			r.require(p.Pages == i+1 && len(p.down.heard) == 2*(i+1), "%d packets after %d pages", len(p.down.heard), p.Pages)
			r.require(p.TMSI() != name, "it keeps the name that was paged")
		}
		r.require(r.a2.Heard["Paging"] == 0, "another gNB pages too")
		r.requireExactBills()
	}},
	{"bug 2680: no packet is lost that crosses the release of an inactive UE, though N2 overtakes N3", func(r *rig) {
		p := r.served(r.a1)
		for _, restarts := range []bool{false, true} {
			for lead := time.Duration(0); lead < 20*ms; lead += 3 * ms {
				r.ping(p)
				r.wait(second)
				r.a1.wakesAt = r.Now().Add(lead + 30*ms)
				r.sendDown(p, p.Address, false)
				r.wait(lead)
				r.a1.Release(p.UE)
				r.wait(40 * ms)
				if restarts {
					r.a.kill()
					r.a.resume()
				}
				r.Await(second, fmt.Sprint("the UE hears a packet that was sent ", lead, " before"), func() bool { return len(p.down.heard) == p.down.sent })
				r.wait(300 * ms)
				r.require(lead < 10*ms || !p.Connected(), "the UE is not released")
			}
		}
		r.requireExactBills()
	}},
	{"a packet that comes while a release waits for another pages the UE", func(r *rig) {
		p := r.served(r.a1)
		r.ping(p)
		r.a1.Release(p.UE)
		r.wait(20 * ms)
		r.sendDown(p, p.Address, false)
		r.Await(second, "it arrives", func() bool { return len(p.down.heard) == p.down.sent })
		r.require(p.Pages == 1, "the UE has answered %d pages", p.Pages)
		r.requireExactBills()
	}},
	{"bug 2681: a call that begins while a request to release its UE is on its way keeps its connection", func(r *rig) {
		p := r.served(r.a1)
		hangUp := r.call(p)
		r.wait(100 * ms)
		r.a1.Release(p.UE)
		r.wait(2 * second)
		r.require(r.a1.Heard["UEContextReleaseCommand"] == 0 && p.HasVoiceFlow, "the UE is %v", p)
		r.require(r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes), "it cannot be handed over")
		r.wait(second)
		hangUp()
		r.sleep(p)
	}},
	{"an idle UE's own packet wakes it", func(r *rig) {
		p := r.served(r.a1)
		r.sleep(p)
		r.ping(p)
		r.require(p.Pages == 0 && r.a.count(edge.ServiceRequests) == 1, "it was paged")
	}},
	{"a UE that has moved to another gNB is found there", func(r *rig) {
		p := r.served(r.a1)
		r.sleep(p)
		p.Camp(r.a2.GNB)
		r.sendDown(p, p.Address, false)
		r.Await(3*second, "the packet arrives", func() bool { return len(p.down.heard) == 1 })
	}},
	{"a packet for a UE that does not answer is not billed", func(r *rig) {
		p := r.served(r.a1)
		r.sleep(p)
		p.Camp(r.newCell(r.a, 9, r.a1.address, r.network).GNB) // out of all cover
		r.sendDown(p, p.Address, false)
		r.Await(10*second, "paging ends", func() bool { return r.a.count(edge.PagesUnanswered) == 1 })
		p.Camp(r.a1.GNB)
		r.sendDown(p, p.Address, false)
		r.wait(second)
		r.require(len(p.down.heard) == 1 && p.down.heard[0].number == 1, "it heard %v", p.down.heard)
		r.requireExactBills()
	}},
	{"the packet that paged a UE waits until the UE has taken its new name, but not for long", func(r *rig) {
		p := r.served(r.a1)
		r.sleep(p)
		paged, early := p.TMSI(), false
		r.a1.OnDownlink = func(*nr.UE, uint8, []byte) { early = p.TMSI() == paged }
		r.sendDown(p, p.Address, false)
		r.Await(100*ms, "the packet arrives", func() bool { return len(p.down.heard) == 1 })
		r.require(!early, "it was sent before the UE had answered anything")

		r.sleep(p)
		r.sendDown(p, p.Address, false)
		r.Await(second, "the UE answers its page", p.Connected)
		p.IgnoresNAS = true
		r.Await(second, "the packet arrives, though the UE keeps its name", func() bool { return len(p.down.heard) == 2 })
		p.IgnoresNAS = false
		r.wait(7 * second)
	}},
	{"a UE that lost its radio link comes back on a new connection", func(r *rig) {
		p := r.served(r.a1)
		p.Camp(r.a2.GNB)
		r.ping(p)
		r.require(r.a1.Connections() == 0, "the old connection is left")
	}},
	{"periodic and mobility registrations keep the session, and change the GUTI", func(r *rig) {
		p := r.served(r.a1)
		for i := range 4 {
			name := p.TMSI()
			if i < 2 {
				r.sleep(p)
			}
			p.Update(i%2 == 0)
			r.wait(100 * ms)
			r.require(p.Registrations == i+2 && p.TMSI() != name, "update %d is not accepted with a new name", i)
			r.sendDown(p, p.Address, false)
			r.Await(second, "a packet arrives", func() bool { return len(p.down.heard) == i+1 })
		}
		r.require(p.Sessions == 1 && r.a.count(edge.Registrations) == 1, "it had to register afresh")
	}},
	{"a replayed service request takes nothing from its UE", func(r *rig) {
		p, other := r.served(r.a1), r.newPhone()
		r.sleep(p)
		r.ping(p)
		other.Camp(r.a2.GNB)
		other.SendNAS(p.LastNAS())
		r.Await(second, "it is refused", func() bool { return other.MMCause == ie.Cause5GMM_UEIdCannotBeDerivedByTheNw })
		r.ping(p)
		r.require(r.a.count(edge.ServiceRequests) == 1, "the replay was taken")
	}},
	{"two UEs that have the same TMSI are told apart", func(r *rig) {
		r.a.SetRand(rand.NewChaCha8([32]byte{1}))
		r.b.SetRand(rand.NewChaCha8([32]byte{1}))
		pair := []*phone{r.served(r.b1), r.served(r.a1)}
		r.require(pair[0].TMSI() == pair[1].TMSI(), "they differ")
		r.handOver(pair[1], r.b1)
		r.sleep(pair[0])
		r.sleep(pair[1])
		r.sendDown(pair[1], pair[1].Address, false)
		r.Await(second, "the packet arrives", func() bool { return len(pair[1].down.heard) == 1 })
		r.sleep(pair[0]) // it has answered the page too
		r.ping(pair[0])
		r.require(pair[0].Registrations+pair[1].Registrations == 2, "one had to register afresh")
	}},
	{"a UE that no edge knows registers afresh", func(r *rig) {
		p := r.served(r.a1)
		r.sleep(p)
		p.GUTI().TMSI5G[0]++
		r.sendUp(p, false)
		r.Await(500*ms, "it has a new session", func() bool { return p.Sessions == 2 && p.Serving() })
		r.ping(p)
		r.Await(15*second, "the edge forgets the old one", func() bool { return r.a.Status().Registered == 1 })
	}},
}
