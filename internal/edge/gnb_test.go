package edge_test

import (
	"net/netip"
	"strings"

	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/verify/nr"
)

// refusedFor reports whether the last thing that a gNB was refused had that cause.
func refusedFor[C comparable](c *cell, want C) bool {
	if c.Refusal == nil {
		return false
	}
	got, ok := any(c.Refusal.Choice).(*C)
	return ok && *got == want
}

var gnbStories = []story{
	{"only a listed gNB is taken, at its own address", func(r *rig) {
		p := r.served(r.a1)
		r.require(!r.newCell(r.a, 1, netip.MustParseAddr("10.99.0.1"), r.network).associate(), "an address that is not listed gets an association")
		for _, impostor := range []*cell{r.newCell(r.a, 9, r.a2.address, r.network), r.newCell(r.a, r.a1.ID, r.a2.address, r.network)} {
			impostor.connect()
			r.wait(10 * ms)
			r.require(!impostor.Ready && impostor.Heard["NGSetupFailure"] == 1, "gNB %d is taken at %v", impostor.ID, impostor.address)
		}
		r.ping(p)
		r.require(p.Pages == 0, "the UE of the true gNB was disturbed")
	}},
	{"a gNB with other settings is told which", func(r *rig) {
		for want, change := range map[string]func(*nr.Network){
			"MNC 01": func(n *nr.Network) { n.MNC = "02" },
			"TAC 1":  func(n *nr.Network) { n.Access.TAC = 2 },
			"SST 1":  func(n *nr.Network) { n.Access.SST = 2 },
		} {
			other := *r.network
			change(&other)
			c := r.newCell(r.a, r.a1.ID, r.a1.address, &other)
			c.connect()
			r.wait(10 * ms)
			r.require(!c.Ready && strings.Contains(r.a.Status().Refusal.Why, want), "for %s the status has %+v", want, r.a.Status().Refusal)
		}
	}},
	{"nothing is taken before NG Setup", func(r *rig) {
		c := r.newCell(r.a, r.a1.ID, r.a1.address, r.network)
		c.associate()
		c.Reset()
		r.wait(10 * ms)
		r.require(refusedFor(c, ie.CauseProtocol{Value: ie.CauseProtocolPresentMessageNotCompatibleWithReceiverState}), "it heard %v", c.Heard)
	}},
	{"a configuration update", func(r *rig) {
		r.a1.Send(&ngap.RANConfigurationUpdate{RANNodeName: &ie.RANNodeName{Value: "gulf"}, SupportedTAList: r.a1.Areas()})
		elsewhere := r.a1.Areas()
		elsewhere.List[0].TAC.Value[0] = 9
		r.a1.Send(&ngap.RANConfigurationUpdate{RANNodeName: &ie.RANNodeName{Value: "other"}, SupportedTAList: elsewhere})
		r.wait(10 * ms)
		r.require(r.a1.Heard["RANConfigurationUpdateAcknowledge"] == 1 && r.a1.Heard["RANConfigurationUpdateFailure"] == 1, "it heard %v", r.a1.Heard)
		r.require(r.a.Status().GNBs[0].Name == "gulf", "its name is %q", r.a.Status().GNBs[0].Name)
	}},
	{"UEs keep their sessions through a reset, a restart and a lost association", func(r *rig) {
		p, other := r.served(r.a1), r.served(r.a2)
		for i, upset := range []func(){r.a1.Reset, r.a1.connect, func() {
			r.a.AssociationDown(r.Now(), r.a1.link)
			r.require(!r.a.Status().GNBs[0].Up, "the gNB counts as up")
			r.a1.connect()
		}} {
			upset()
			r.wait(50 * ms)
			r.require(r.a.Status().Connected == 1, "after upset %d, %d UEs are connected", i, r.a.Status().Connected)
			r.ping(p)
			r.ping(other)
		}
		r.require(r.a1.Heard["NGResetAcknowledge"] == 1 && p.Sessions == 1, "%d sessions, and the gNB heard %v", p.Sessions, r.a1.Heard)
	}},
	{"a reset of one connection", func(r *rig) {
		p, other := r.served(r.a1), r.served(r.a1)
		one := &ie.UEAssociatedLogicalNGConnectionList{List: []ie.UEAssociatedLogicalNGConnectionItem{{RANUENGAPID: &ie.RANUENGAPID{Value: 1}}}}
		r.a1.Send(&ngap.NGReset{Cause: &ie.Cause{Choice: &ie.CauseMisc{}}, ResetType: &ie.ResetType{Choice: one}})
		r.wait(10 * ms)
		r.require(r.a.Status().Connected == 1 && r.a1.Heard["NGResetAcknowledge"] == 1, "%d UEs are connected", r.a.Status().Connected)
		r.ping(other)
		r.a1.Reset()
		r.wait(10 * ms)
		r.ping(p)
	}},
	{"a gNB that the file no longer lists is dropped", func(r *rig) {
		p := r.served(r.a2)
		settings := r.file.Cores[r.a.id.Core()-1].Edge
		settings.GNBs = settings.GNBs[:1]
		revised, err := federation.New(r.file)
		r.require(err == nil, "%v", err)
		r.a.SetTopology(r.Now(), revised)
		r.require(r.a.links[r.a2.link] == nil && !r.a2.associate(), "it keeps an association")
		r.a2.SetUp()
		p.Camp(r.a1.GNB)
		r.ping(p)
	}},
	{"a bad message gets the standard's error, and disturbs nobody", func(r *rig) {
		p := r.served(r.a1)
		hangUp := r.call(p)
		link{r.a1}.N2(0, []byte{0, 15, 0x40, 0x7f, 1, 2, 3})
		r.wait(10 * ms)
		r.require(refusedFor(r.a1, ie.CauseProtocol{Value: ie.CauseProtocolPresentTransferSyntaxError}), "for bad ASN.1: %+v", r.a1.Refusal)
		link{r.a1}.N2(0, []byte{0, 250, 0, 3, 0, 0, 0})
		r.wait(10 * ms)
		r.require(refusedFor(r.a1, ie.CauseProtocol{Value: ie.CauseProtocolPresentAbstractSyntaxErrorReject}), "for an unknown procedure: %+v", r.a1.Refusal)

		release := func(by *cell, amf, ran int64) {
			by.Send(&ngap.UEContextReleaseRequest{AMFUENGAPID: &ie.AMFUENGAPID{Value: amf}, RANUENGAPID: &ie.RANUENGAPID{Value: ran}, Cause: &ie.Cause{Choice: &ie.CauseMisc{}}})
			r.wait(10 * ms)
		}
		release(r.a2, p.AMFID(), 1)
		r.require(refusedFor(r.a2, ie.CauseRadioNetwork{Value: ie.CauseRadioNetworkPresentUnknownLocalUENGAPID}), "for another gNB's UE: %+v", r.a2.Refusal)
		release(r.a1, p.AMFID(), 2)
		r.require(refusedFor(r.a1, ie.CauseRadioNetwork{Value: ie.CauseRadioNetworkPresentInconsistentRemoteUENGAPID}), "for a wrong pair: %+v", r.a1.Refusal)
		hangUp()
		r.requireWhole(p, 30*ms)
	}},
	{"N3 takes a tunnel's packets only from its gNB", func(r *rig) {
		p := r.served(r.a1)
		packet := nr.Uplink(p.Tunnel(), 1, r.packet(p, p.Address, farEnd, 0, false))
		r.carry(netip.MustParseAddr("10.99.0.1"), r.a.n3, packet)
		r.carry(r.a2.address, r.a.n3, packet)
		r.carry(netip.MustParseAddr("10.99.0.1"), r.a.n3, nr.Uplink(p.Tunnel()+1, 1, packet)) // carry fails the test if this is answered
		r.carry(r.a1.address, r.a.n3, packet[:len(packet)-1])
		r.wait(100 * ms)
		r.require(len(p.up.heard) == 0 && r.a.count(edge.BadDatagrams) == 1, "%d packets got through", len(p.up.heard))
		r.carry(r.a1.address, r.a.n3, packet)
		r.wait(100 * ms)
		r.require(len(p.up.heard) == 1, "the gNB's own did not")
	}},
	{"GTP-U echo and error indications", func(r *rig) {
		p := r.served(r.a1)
		r.a1.Echo(r.a.n3)
		r.carry(r.a1.address, r.a.n3, nr.Uplink(p.Tunnel()+1, 1, nil))
		r.wait(10 * ms)
		r.require(r.a1.Heard["EchoResponse"] == 1 && r.a1.Heard["GTPErrorIndication"] == 1, "the gNB heard %v", r.a1.Heard)
		r.a1.LoseTunnel(p.UE)
		r.sendDown(p, p.Address, false)
		r.Await(second, "the UE is released", func() bool { return !p.Connected() })
		r.ping(p)
	}},
}
