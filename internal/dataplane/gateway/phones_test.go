package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

var (
	caller   = pathtest.Address(0)
	account  = session.Account{Session: session.NewID(pathtest.Ground, 7), Credit: 1}
	anAnchor = pathtest.Ground.Node(0)
)

// rig is a gateway node whose mesh only records.
type rig struct {
	*Gateway
	sent      *pathtest.Mesh
	delivered int
	age       time.Duration // of the packets
}

func newRig(self session.NodeID, t *federation.Topology) *rig {
	links, sent := pathtest.Links(self)
	links.Topology = t
	r := &rig{sent: sent}
	r.Gateway = &Gateway{mesh: &mesh.Mesh{}, links: *links, counts: newCounts(1, nil), deliver: func(mono.Time, session.Epoch, []byte) { r.delivered++ }}
	r.takeover = takeover{peers: t.GatewayPeers(self), mandates: map[session.ShardID]*mandate{}}
	r.phones = phones{random: rand.New(rand.NewPCG(1, 1)), counts: r.counts}
	return r
}

// takes offers the node a voice packet, 20 ms after the last, and reports whether it goes out.
func (r *rig) takes(from session.NodeID, a session.Account, e session.Epoch, leg session.Leg, n frame.Number) bool {
	f := frame.Frame{Kind: frame.Outbound, Leg: leg, Age: r.age, Origin: frame.Origin{ID: uint64(a.Session), Epoch: e, Credit: a.Credit}}
	before := r.delivered
	r.links.Now = r.links.Now.Add(20 * time.Millisecond)
	handler{r.Gateway}.Frame(r.links.Now, from, append(f.AppendHeader(nil), pathtest.Packet(caller, pathtest.FarEnd, frame.Voice, n).Bytes...))
	r.sendArrivals(r.links.Now)
	return r.delivered > before
}

// elect has some of the anchor's replicas vote for the node, until it could stand in.
func (r *rig) elect(voters int) {
	for range 3 {
		r.links.Now = r.links.Now.Add(canvassEvery)
		for replica := range voters {
			r.takeVote(pathtest.Ground.Node(replica), 0)
		}
	}
}

func TestTheBillIsWhatWentOut(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	newBalance, newSession := session.Account{Session: account.Session, Credit: 2}, session.Account{Session: account.Session + 1, Credit: 2}
	want := map[session.Account]uint64{}
	for i, step := range []struct {
		from    session.NodeID
		account session.Account
		epoch   session.Epoch
		number  frame.Number
		out     bool
	}{
		{anAnchor, account, 1, 1, true},
		{pathtest.Ground.Node(1), account, 1, 1, false}, // the second leg
		{pathtest.Plane.Node(0), account, 1, 2, false},  // only the address's anchor may vouch for it
		{anAnchor, account, 2, 3, true},
		{anAnchor, account, 1, 2, false}, // through an anchor replica that lags
		{anAnchor, newBalance, 2, 2, true},
		{anAnchor, account, 2, 2, false}, // through a serving replica that lags
		{anAnchor, newSession, 3, 1, true},
		{anAnchor, newBalance, 2, 4, false},
	} {
		if r.takes(step.from, step.account, step.epoch, 0, step.number) != step.out {
			t.Fatalf("step %d: %+v", i, step)
		}
		if step.out {
			want[step.account] += 88
		}
	}
	r.phones.flush(r.links.Now)
	waiting := r.counts.byShard[pathtest.Ground].waiting
	for _, u := range waiting {
		a := session.Account{Session: session.NewID(pathtest.Ground, u.Serial), Credit: u.Credit}
		if u.Bytes != want[a] || len(waiting) != len(want) {
			t.Errorf("it counted %+v, want %v", waiting, want)
		}
	}
}

func TestVoiceGoesByTwoAnchorReplicasAndAForgottenAddressGetsANewOrigin(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	voice := pathtest.UDP(pathtest.FarEnd, caller, 1, 1, 88, true)
	r.SendPacket(pathtest.Start, voice)
	r.SendPacket(pathtest.Start, pathtest.UDP(pathtest.FarEnd, caller, 1, 1, 88, false))
	sent := r.sent.Take()
	if len(sent) != 3 || sent[0].To == sent[1].To || sent[1].Leg != 1 || sent[0].Packet.Number != sent[1].Packet.Number || sent[2].Leg != 0 {
		t.Fatalf("it sent %+v", sent)
	}
	later := pathtest.Start.Add(2 * forgetAfter)
	r.phones.flush(later)
	r.SendPacket(later, voice)
	again := r.sent.Take()[0]
	if again.Packet.Number != 1 || again.Origin == sent[0].Origin {
		t.Errorf("after %v it sent %+v", sent[0].Origin, again)
	}
}

// pair returns a federation with two gateway cores that have one route, and their nodes.
func pair() (t *federation.Topology, first, second session.NodeID) {
	f := pathtest.File()
	spare := f.Cores[len(f.Cores)-1]
	spare.ID, spare.Name = spare.ID+1, "spare"
	spare.Shards = []federation.Shard{{Nodes: []federation.Node{{Address: f.Cores[0].Shards[0].Nodes[0].Address}}}}
	node := &spare.Shards[0].Nodes[0]
	node.Address = session.Endpoint(uint64(session.EndpointOf(node.Address)) + 1).AddrPort()
	f.Cores = append(f.Cores, spare)
	return pathtest.Index(f), pathtest.Gateway.Node(0), spare.ID.Shard(0).Node(0)
}

func TestAnEqualRouteTakesOverOnlyFromANodeThatItCannotReach(t *testing.T) {
	topology, first, second := pair()
	r := newRig(second, topology)
	if r.takes(anAnchor, account, 1, 0, 1) || r.sent.Take()[0].To != first {
		t.Fatal("the second node should pass a packet to the first")
	}
	r.sent.Down[first] = true
	if r.links.PickGateway(pathtest.FarEnd) != second {
		t.Error("the equal route is not picked")
	}
	r.elect(1)
	if r.takes(anAnchor, account, 1, 0, 1) {
		t.Error("it takes over on the word of a minority")
	}
	r.elect(2)
	if r.takes(anAnchor, account, 1, 1, 1) {
		t.Error("on taking over, it sends out a second copy whose first may have gone")
	}
	for n := frame.Number(2); n < 6; n++ {
		if !r.takes(anAnchor, account, 1, 0, n) {
			t.Errorf("packet %d does not go out", n)
		}
	}
	if !r.takes(anAnchor, account, 1, 1, 6) {
		t.Error("the second leg stays unused")
	}
}

func TestANodeThatWasPausedOrStalledDropsItsBacklog(t *testing.T) {
	topology, first, _ := pair()
	r := newRig(first, topology)
	r.watchOthers()
	r.links.Now = r.links.Now.Add(time.Minute)
	f := frame.Frame{Packet: pathtest.Packet(caller, pathtest.FarEnd, frame.Voice, 1)}
	if r.sendsOut(anAnchor, &f, time.Second) {
		t.Error("a packet that was stalled goes out")
	}
	f.Age = 70 * time.Millisecond
	if !r.sendsOut(anAnchor, &f, f.Age) {
		t.Error("a hiccup that is too short for a takeover loses a packet")
	}
	r.noteWait(time.Second)
	if r.sendsOut(anAnchor, &f, f.Age) {
		t.Error("the end of a pause's backlog goes out")
	}
	if !r.takes(anAnchor, account, 1, 0, 3) {
		t.Error("a fresh packet does not go out")
	}
}

func TestANodeThatTakesOverLeavesOutRepeatsOfWhatTheLastMayHaveSent(t *testing.T) {
	topology, first, second := pair()
	r := newRig(second, topology)
	r.age = radio.RepeatsFor
	for n := frame.Number(1); n < 10; n += 2 {
		r.sent.Down[first] = false
		r.watchOthers()
		r.sent.Down[first] = true
		r.elect(2)
		early := r.takes(anAnchor, account, 1, 0, n)
		for end := r.links.Now.Add(radio.RepeatsFor); r.links.Now < end; {
			r.elect(2)
		}
		r.watchOthers()
		if early || !r.takes(anAnchor, account, 1, 0, n+1) {
			t.Fatalf("a repeat went out at once: %v; %d went out in all", early, r.delivered)
		}
	}
}

func TestANodeThatMeetsAFlowInTheMiddleLeavesOutItsEarlierPackets(t *testing.T) {
	for _, first := range []frame.Number{2, 50, 5000} {
		r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
		got := [...]bool{r.takes(anAnchor, account, 1, 0, first), r.takes(anAnchor, account, 1, 0, first-1), r.takes(anAnchor, account, 1, 0, first+1)}
		if got != [...]bool{true, first == 2, true} {
			t.Errorf("packet %d, the one before it and the next go out: %v", first, got)
		}
	}
}
