package edge_test

import (
	"slices"
	"testing"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

func (r *rig) refused(p *phone, cause uint8) {
	r.Helper()
	p.SwitchOn(r.a1.GNB)
	r.Await(2*second, "the UE is refused", func() bool { return p.MMCause != 0 })
	r.require(p.MMCause == cause && !p.Registered(), "it is refused with cause %d, and not %d", p.MMCause, cause)
}

func (r *rig) coded(m nas.Message) []byte {
	b, err := m.MarshalBinary()
	r.require(err == nil, "%v", err)
	return b
}

var registrationStories = []story{
	{"a UE gets a session, and is billed what crossed N3", func(r *rig) {
		p := r.served(r.a1)
		r.require(p.Address == r.atHome(p).Session.Address.Addr(), "its address is %v", p.Address)
		r.require(p.DNS == dns && p.MTU == federation.MaxMTU, "it is told DNS %v and MTU %d", p.DNS, p.MTU)
		for range 5 {
			r.ping(p)
		}
		status := r.a.Status()
		r.require(status.Registered == 1 && status.Connected == 1 && status.Sessions == 1 && status.GNBs[0].UEs == 1, "the status is %+v", status)
		r.requireExactBills()
	}},
	{"each algorithm", func(r *rig) {
		for algorithm := range uint8(3) {
			p := r.newPhone()
			p.Algorithm = algorithm + 1
			r.sleep(r.switchOn(p, r.a1))
			r.ping(p)
		}
	}},
	{"a SIM whose SQN is ahead", func(r *rig) {
		p := r.newPhone()
		p.SQN = 1 << 40
		r.ping(r.switchOn(p, r.a1))
		r.require(r.a.count(edge.Resynchronisations) == 1, "it took %d resynchronisations", r.a.count(edge.Resynchronisations))
	}},
	{"a wrong key", func(r *rig) {
		p := r.newPhone()
		p.Keys.K[5]++
		r.refused(p, ie.Cause5GMM_IllegalUE)
		r.require(p.AuthRejected, "it had no Authentication Reject")
	}},
	{"an unknown subscriber, a barred one, and an IMSI in clear", func(r *rig) {
		unknown, barred, inClear := r.newPhone(), r.newPhone(), r.newPhone()
		unknown.IMSI[8] = '7'
		r.refused(unknown, ie.Cause5GMM_5GSSvcNotAllowed)
		r.change(barred, admin.Change{Action: admin.Bar})
		r.refused(barred, ie.Cause5GMM_5GSSvcNotAllowed)
		inClear.NullScheme = true
		r.refused(inClear, ie.Cause5GMM_IllegalUE)
	}},
	{"a UE that comes back with its old GUTI is asked who it is", func(r *rig) {
		p := r.served(r.a1)
		for _, switchOff := range []bool{true, false} {
			p.Deregister(switchOff)
			r.wait(2 * second)
			r.require(r.atHome(p).Session.Address == 0 && r.a.Status().Registered == 0, "its session is left: %+v", r.atHome(p).Session)
			r.ping(r.switchOn(p, r.a1))
		}
		r.require(p.MMCause == 0 && r.a.count(edge.Registrations) == 3, "cause %d, after %d registrations", p.MMCause, r.a.count(edge.Registrations))
	}},
	{"a UE that restarts registers afresh, and leaves no session behind", func(r *rig) {
		p := r.served(r.a1)
		p.LosePower()
		r.ping(r.switchOn(p, r.a2))
		r.require(p.Address == r.atHome(p).Session.Address.Addr() && p.Sessions == 2, "it has %v, in session %d", p.Address, p.Sessions)
		r.require(r.a.count(edge.Registrations) == 2 && r.a.Status().Registered == 1, "the edge has kept its old context")
	}},
	{"a bar reaches a UE within 5 s, connected or idle", func(r *rig) {
		busy, idle := r.served(r.a1), r.served(r.a1)
		r.sleep(idle)
		for _, p := range []*phone{busy, idle} {
			r.change(p, admin.Change{Action: admin.Bar})
			r.Await(5*second, "the UE is deregistered", func() bool { return !p.Registered() && p.MMCause != 0 })
			r.require(p.MMCause == ie.Cause5GMM_5GSSvcNotAllowed, "with cause %d", p.MMCause)
		}
		r.change(busy, admin.Change{Action: admin.Unbar})
		r.wait(second)
		r.ping(r.switchOn(busy, r.a1))
	}},
	{"a UE is told to back off while its home cannot be reached", func(r *rig) {
		p := r.newPhone()
		r.cutOff(home.Node(0))
		p.SwitchOn(r.a1.GNB)
		r.Await(14*second, "the UE is refused", func() bool { return p.MMCause == ie.Cause5GMM_Congestion })
		r.Drop = nil
		r.Await(45*second, "it comes back by itself", p.Serving)
	}},
	{"a UE that falls silent is forgotten", func(r *rig) {
		p := r.newPhone()
		p.SwitchOn(r.a1.GNB)
		r.wait(6 * ms)
		p.LosePower()
		r.wait(31 * second)
	}},
	{"plain, forged and replayed messages are refused", func(r *rig) {
		p := r.served(r.a1)
		hangUp := r.call(p)
		replayed := p.LastNAS()
		leave := r.coded(&nas.DeregReqUEOrig{DeregType: &ie.DeregType{AccessType: 1}, Ngksi: &ie.NASKeySetId{}, MobileId5GS: p.GUTI()})
		forged := slices.Concat([]byte{0x7e, 2, 0, 0, 0, 0, 9}, leave)
		for i, pdu := range [][]byte{replayed, leave, forged, {0x7e}} {
			p.SendNAS(pdu)
			r.wait(20 * ms)
			r.require(r.a.count(edge.NASRefused) == uint64(i+1), "message %d is taken", i)
		}

		other := r.newPhone()
		forged[1] = 1
		for _, pdu := range [][]byte{leave, forged} {
			other.Camp(r.a2.GNB)
			other.SendNAS(pdu)
			r.wait(20 * ms)
		}
		hangUp()
		r.requireWhole(p, 30*ms)
		r.require(p.Registered() && p.Sessions == 1, "the UE lost its session")
	}},
	{"a message that is out of place gets a status", func(r *rig) {
		p := r.served(r.a1)
		p.SendProtected(&nas.AuthRsp{})
		r.wait(20 * ms)
		r.require(p.MMCause == ie.Cause5GMM_MsgTypeNotCompatibleWithTheProtState, "the cause is %d", p.MMCause)
		p.SendProtected(&nas.NotifRsp{})
		r.wait(20 * ms)
		r.require(p.MMCause == ie.Cause5GMM_MsgTypeNonExistentOrNotImpl, "the cause is %d", p.MMCause)
		r.ping(p)
	}},
}

func TestTheNullSchemeIsTakenIfTheFileAllowsIt(t *testing.T) {
	r := newRig(t, federation.Access{NullScheme: true}, nil)
	p := r.newPhone()
	p.NullScheme = true
	r.ping(r.switchOn(p, r.a1))
}
