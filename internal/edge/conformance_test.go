package edge_test

import (
	"testing"
	"time"

	"github.com/free5gc/nas/ie"
	ngapie "github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"

	"baton/internal/model/federation"
)

// An edge serves peers that use the standards' freedoms.
func TestPeersThatDifferFromTheUsual(t *testing.T) {
	play(t, conformanceStories, federation.Access{}, nil)
}

// amend changes each message of one type that a gNB sends from now on.
func amend[M ngap.Message](c *cell, change func(M)) {
	c.garble = func(b []byte) []byte {
		parsed, _ := ngap.Parse(b)
		m, is := parsed.(M)
		if !is {
			return b
		}
		change(m)
		b, err := m.MarshalBinary()
		c.site.r.require(err == nil, "%v", err)
		return b
	}
}

var conformanceStories = []story{
	{"gNBs that are shared, and named under the other network", func(r *rig) {
		other := &ngapie.PLMNIdentity{Value: []byte{0x32, 0xf4, 0x51}}
		for _, c := range []*cell{r.a1, r.b1} {
			amend(c, func(m *ngap.NGSetupRequest) {
				m.GlobalRANNodeID.Choice.(*ngapie.GlobalGNBID).PLMNIdentity = other
				list := m.SupportedTAList.List[0].BroadcastPLMNList
				list.List = append(list.List, ngapie.BroadcastPLMNItem{PLMNIdentity: other, TAISliceSupportList: list.List[0].TAISliceSupportList})
			})
			c.connect()
		}
		r.wait(10 * ms)
		r.require(r.a1.Ready && r.b1.Ready, "they are refused")
		amend(r.a1, func(m *ngap.HandoverRequired) {
			m.TargetID.Choice.(*ngapie.TargetRANNodeID).GlobalRANNodeID.Choice.(*ngapie.GlobalGNBID).PLMNIdentity = other
		})
		r.handOver(r.served(r.a1), r.b1)
	}},
	{"a gNB with a second tracking area", func(r *rig) {
		areas, other := r.a1.Areas(), r.a1.Areas().List[0]
		other.TAC.Value[0] = 9
		areas.List = append(areas.List, other)
		r.a1.Send(&ngap.RANConfigurationUpdate{SupportedTAList: areas})
		p := r.served(r.a1)
		r.sleep(p)
		r.reach(p, second)
		r.require(len(p.Areas) == 2 && r.a1.PagedIn == 2, "the UE has the areas %v, and is paged in %d", p.Areas, r.a1.PagedIn)
	}},
	{"a DNN with an operator identifier", func(r *rig) {
		own, foreign := r.newPhone(), r.newPhone()
		own.DNN, foreign.DNN = "internet.mnc001.mcc001.gprs", "internet.mnc002.mcc001.gprs"
		foreign.SwitchOn(r.a1.GNB)
		r.switchOn(own, r.a1)
		r.require(foreign.SMCause == ie.Cause5GSM_MissingOrUnknownDNN, "another operator's is not refused: %v", foreign)
	}},
	{"a UE that distrusts a plain T3346 is back soon after its home", func(r *rig) {
		p := r.newPhone()
		p.DistrustsPlainBackOff = true
		r.cutOff(home.Node(0))
		p.SwitchOn(r.a1.GNB)
		r.Await(13*second, "it is rejected", func() bool { return p.MMCause == ie.Cause5GMM_Congestion })
		r.Drop = nil
		r.Await(12*second, "it has a session", p.Serving)
	}},
	{"a gNB that has no room for an idle UE's session", func(r *rig) {
		p := r.served(r.a1)
		r.sleep(p)
		r.a1.NoSessions = true
		r.sendDown(p, p.Address, false)
		r.wait(second)
		r.a1.NoSessions = false
		r.require(p.Pages == 1 && p.Address.IsValid(), "after %d pages: %v", p.Pages, p)
		r.ping(p)
	}},
	{"or for a new one", func(r *rig) {
		p := r.newPhone()
		r.a1.NoSessions = true
		p.SwitchOn(r.a1.GNB)
		r.Await(second, "the UE is told", func() bool { return p.SMCause == ie.Cause5GSM_InsufRsrc })
		r.a1.NoSessions = false
		r.Await(11*second, "it has a session", p.Serving)
	}},
	{"a UE that only updates its registration is released", func(r *rig) { // bug 1828
		p := r.served(r.a1)
		r.sleep(p)
		p.Update(true)
		r.wait(100 * ms)
		r.require(p.Registrations == 2 && !p.Connected() && r.a1.Connections() == 0, "it is not: %v", p)
		p.FollowsOn = true
		p.Update(true)
		r.wait(100 * ms)
		r.require(p.Registrations == 3 && p.Connected(), "so is one with a follow-on request: %v", p)
		p.FollowsOn = false
		for after := time.Duration(0); after < 40*ms; after += 2 * ms { // a packet comes at each step
			r.sleep(p)
			p.Update(true)
			r.wait(after)
			r.reach(p, second)
			r.wait(100 * ms)
		}
		r.requireExactBills()
	}},
	{"a UE that withdraws its radio capability", func(r *rig) { // bug 1836
		p := r.served(r.a1)
		p.StateRadioCapability([]byte{0, 0})
		for _, changed := range []bool{false, true} {
			r.sleep(p)
			p.RadioChanged = changed
			p.Update(false)
			r.wait(100 * ms)
			r.ping(p)
			r.require(p.RadioCapabilityCame() != changed, "it has withdrawn it: %v; and its gNB is given it: %v", changed, p.RadioCapabilityCame())
		}
	}},
	{"a UE that states other algorithms as it registers again", func(r *rig) {
		p := r.served(r.a1)
		r.sleep(p)
		p.Algorithm = 2
		p.Update(false)
		r.wait(100 * ms)
		r.require(p.Ciphers() == 0x40, "its gNB is told of the ciphers %#x", p.Ciphers())
		r.requireUnbroken(p)
		r.sleep(p)
		p.Algorithm = 1
		p.Update(false)
		r.Await(second, "it has registered afresh, without the algorithm of its keys", func() bool { return p.Sessions == 2 })
	}},
}
