package edge_test

import (
	"bytes"
	"testing"

	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
	"baton/internal/verify/nr"
)

// partner stands in for a ground node's roaming desk and the AUSF behind it, for one subscriber.
type partner struct {
	r         *rig
	imsi      session.IMSI
	sim, home aka.Keys // the home has keys of its own for a roamer
	sqn       uint64
	vector    aka.Vector
	asked     []string // by which identities
	down      bool
}

func (d *partner) answer(_ session.NodeID, m *peer.AskRoaming) *peer.Roaming {
	answer, network := &peer.Roaming{Number: m.Number, Step: m.Step}, d.r.Topology.ServingNetwork()
	switch {
	case d.down:
		answer.Cause = session.CauseHomeBusy
	case m.Step == peer.PartnerChallenge:
		d.sqn += 32
		d.vector, d.asked = aka.NewVector(d.sim, d.sqn, [16]byte{byte(len(d.asked))}, network), append(d.asked, m.SUCI)
		answer.RAND, answer.AUTN = d.vector.RAND, d.vector.AUTN
	case m.Step == peer.PartnerConfirm && m.RESStar == d.vector.XRESStar:
		answer.IMSI, answer.KAMF = d.imsi, aka.KAMF(aka.KSEAF(d.vector.KAUSF, network), d.imsi)
	case m.Step == peer.HomeChallenge:
		answer.RAND, answer.RESStar = m.RAND, aka.NewVector(d.home, 0, m.RAND, network).XRESStar
	default:
		answer.Cause = session.CauseAuthentication
	}
	return answer
}

// newRoamerRig returns a rig, and a roamer that is switched off.
func newRoamerRig(t *testing.T) (*rig, *phone, *partner) {
	file := rigFile(1, federation.Access{}, federationtest.Other.Core())
	file.Partners = []federation.Partner{{Name: "acme", MCC: "999", MNC: "70", Plan: "default", AUSF: "https://ausf.example"}}
	r := newRigOf(t, file, nil)
	imsi, err := session.ParseIMSI("999700000000001")
	r.require(err == nil, "%v", err)
	d := &partner{r: r, imsi: imsi, sim: aka.Keys{K: [16]byte{7}}, home: aka.Keys{K: [16]byte{8}}}
	r.ServeRoamers(d.answer)
	edgetest.Ask(r.World, home, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: imsi, K: d.home.K}}})
	p := &phone{UE: r.network.NewUE(imsi, d.sim)}
	p.Issuer, p.OnPacket = &nr.Network{MCC: "999", MNC: "70", HomeKey: r.Topology.HomeKey}, func(packet []byte) { p.down.hear(r.Now(), packet) }
	r.phones = append(r.phones, p)
	return r, p, d
}

// roamerOfDeadEdge returns a roamer whose move was announced, and whose edge has died.
func roamerOfDeadEdge(t *testing.T) (*rig, *phone, *partner) {
	r, p, d := newRoamerRig(t)
	r.switchOn(p, r.a1)
	r.announce(r.a, r.b, 0, 60*second, 10*second)
	r.wait(5 * second)
	r.a.kill()
	p.Camp(r.b1.GNB)
	return r, p, d
}

// Bug 1485.
func TestARoamerIsRescued(t *testing.T) {
	r, p, d := roamerOfDeadEdge(t)
	r.sendUp(p, false)
	r.Await(2*second, "its packet arrives", func() bool { return len(p.up.heard) == 1 })
	r.ping(p)
	r.requireUnbroken(p)
	r.require(r.b.count(edge.Rescues) == 1 && len(d.asked) == 2 && d.asked[1] == "imsi-"+p.IMSI.String(), "its partner was asked for %v", d.asked)
}

func TestARoamerKeepsItsSessionWhileItsPartnerIsAway(t *testing.T) {
	r, p, d := roamerOfDeadEdge(t)
	d.down = true
	r.sendUp(p, false)
	r.wait(10 * second)
	r.require(r.b.count(edge.Rescues) == 0, "it is rescued with no challenge")
	d.down = false
	r.sendUp(p, false)
	r.Await(20*second, "it is served", p.Serving)
	r.requireUnbroken(p)
}

func TestARoamersContextRescuesNobodyWithoutItsSIM(t *testing.T) {
	r, p, d := roamerOfDeadEdge(t)
	d.imsi[len(d.imsi)-1]++ // the partner vouches for another subscriber
	r.sendUp(p, false)
	r.Await(5*second, "the challenge fails", func() bool { return r.b.count(edge.AuthenticationsFailed) == 1 })
	r.require(r.b.count(edge.Rescues) == 0, "it is rescued")
}

// Bug 4166.
func TestARoamerIsRescuedFromItsKeepersCopy(t *testing.T) {
	for _, ciphers := range []bool{false, true} {
		r, p, d := newRoamerRig(t)
		r.switchOn(p, r.a1)
		r.wait(second)
		_, id := r.a.KeyOfFirst()
		kept, _ := r.b.CopyOf(id)
		r.require(!bytes.Contains(kept, p.IMSI[:]) && !bytes.Contains(kept, []byte(p.IMSI.String())), "its keeper can read its IMSI")
		r.a.kill()
		p.CiphersAtOnce = ciphers
		r.requireKeptAt(r.b1, []*phone{p})
		r.require(r.b.count(edge.Rescues) == 1 && len(d.asked) == 2 && d.asked[1] == "imsi-"+p.IMSI.String(), "its partner was asked for %v", d.asked)
	}
}
