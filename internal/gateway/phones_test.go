package gateway

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/frame"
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
	last      []byte            // that was delivered
	stamp     frame.Incarnation // of the packets
}

func newRig(self session.NodeID, t *federation.Topology) *rig {
	links, sent := pathtest.Links(self)
	links.Topology = t
	r := &rig{sent: sent}
	r.Gateway = newGateway(func(_ mono.Time, _ session.Epoch, ip []byte) {
		r.delivered, r.last = r.delivered+1, append(r.last[:0], ip...)
	})
	r.mesh, r.links, r.counts = &mesh.Mesh{}, *links, newCounts(1, nil)
	r.phones = newPhones(self, rand.New(rand.NewPCG(1, 1)))
	r.stamp = r.phones.current
	return r
}

// offer gives the node a frame, and reports whether a packet goes out.
func (r *rig) offer(from session.NodeID, f frame.Frame) bool {
	before := r.delivered
	f.Kind = frame.Outbound
	handler{r.Gateway}.Frame(r.links.Now, from, append(f.AppendHeader(nil), f.Packet.Bytes...))
	r.takeArrivals(r.links.Now)
	return r.delivered > before
}

// takes offers the node a voice packet, 20 ms after the last.
func (r *rig) takes(from session.NodeID, a session.Account, e session.Epoch, leg session.Leg, n frame.Number) bool {
	r.links.Now = r.links.Now.Add(20 * time.Millisecond)
	packet := frame.Pack(nil, r.stamp, frame.Voice, n, pathtest.UDP(caller, pathtest.FarEnd, 5004, 5004, 88, true))
	return r.offer(from, frame.Frame{Leg: leg, Origin: frame.Origin{ID: uint64(a.Session), Epoch: e, Credit: a.Credit}, Packet: packet})
}

// idle lets so much time pass that the node forgets everything.
func (r *rig) idle() {
	for range 3 {
		r.phones.sweep(r.links.Now, func(*phone) {})
		r.links.Now = r.links.Now.Add(forgetAfter + time.Second)
	}
}

// introduce answers the node's Ask as an anchor would, and returns the packets that it then sends.
func (r *rig) introduce() []pathtest.Sent {
	r.sent.Forget()
	use := &frame.Use{To: frame.PhoneIncarnation(account.Session, 1)}
	r.offer(anAnchor, frame.Frame{Origin: frame.Origin{ID: uint64(account.Session), Epoch: 1}, Packet: frame.PackNote(nil, caller, pathtest.FarEnd, 0, use)})
	return r.sent.Take()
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
	waiting := r.counts.byShard[pathtest.Ground].waiting
	for _, u := range waiting {
		if u.Taken != want[session.Account{Session: u.session, Credit: u.Credit}] || len(waiting) != len(want) {
			t.Errorf("it counted %+v, want %v", waiting, want)
		}
	}
}

func TestVoiceGoesByTwoAnchorReplicasAndAForgottenAddressGetsANewOrigin(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	voice := pathtest.UDP(pathtest.FarEnd, caller, 1, 1, 88, true)
	r.SendPacket(pathtest.Start, voice)
	r.SendPacket(pathtest.Start, pathtest.UDP(pathtest.FarEnd, caller, 1, 1, 88, false))
	sent := r.introduce()
	if len(sent) != 3 || sent[0].To == sent[1].To || sent[1].Leg != 1 || sent[0].Packet.Number != sent[1].Packet.Number || sent[2].Leg != 0 {
		t.Fatalf("it sent %+v", sent)
	}
	r.idle()
	r.SendPacket(r.links.Now, voice)
	again := r.introduce()[0]
	if again.Packet.Number != 1 || again.Origin == sent[0].Origin {
		t.Errorf("after %v it sent %+v", sent[0].Origin, again)
	}
}

func TestANodeTakesOnlyItsOwnStampAndNothingThatItHasForgotten(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	refuses := func(what string) {
		t.Helper()
		r.sent.Forget()
		if r.takes(anAnchor, account, 1, 1, 1) {
			t.Fatalf("it takes %s", what)
		}
		want := frame.Use{Ask: frame.Ask{Instead: r.stamp, Refused: frame.Copy{Class: frame.Voice, Number: 1, Leg: 1}}, To: r.phones.current}
		if got := r.sent.Take()[0].Packet.Body(); *got.(*frame.Use) != want {
			t.Fatalf("it answers %s with %+v", what, got)
		}
	}
	own := r.stamp
	r.stamp = frame.GatewayIncarnation(pathtest.Gateway.Node(1), own.Life())
	refuses("another node's packet")
	r.stamp = own - 1
	refuses("a packet for an earlier life")
	r.stamp = own
	if !r.takes(anAnchor, account, 1, 0, 1) {
		t.Fatal("it refuses its own")
	}
	r.idle()
	if r.takes(anAnchor, account, 1, 1, 1) || !r.takes(anAnchor, account, 1, 0, 2) || r.phones.current != own {
		t.Fatal("an idle session does not go on where it was")
	}
	r.idle()
	r.takes(anAnchor, session.Account{Session: account.Session + 1}, 2, 0, 1)
	r.idle()
	refuses("a copy of what it has forgotten")
}

func TestASessionThatGotItsAddressAfterALaterOneIsNotForgotten(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	r.takes(anAnchor, session.Account{Session: account.Session + 1}, 1, 0, 1)
	r.takes(anAnchor, account, 1, 0, 1)
	if r.idle(); !r.takes(anAnchor, account, 1, 0, 2) {
		t.Error("its uplink is refused")
	}
}

func TestAnEarlierSessionStaysFencedWhileTheLaterOneIsQuiet(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	if !r.takes(anAnchor, account, 4, 0, 1) || !r.takes(anAnchor, session.Account{Session: account.Session + 1}, 5, 0, 1) {
		t.Fatal("a session's first packet is refused")
	}
	for i, quiet := range []time.Duration{6 * time.Second, 10 * time.Minute, 24 * time.Hour} {
		r.links.Now = r.links.Now.Add(quiet)
		if r.phones.sweep(r.links.Now, func(*phone) {}); r.takes(anAnchor, account, 4, 0, frame.Number(2+i)) {
			t.Errorf("a packet of the earlier session goes out %v after the later one's last", quiet)
		}
	}
}

func TestACountNeverBeginsAgain(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	const versions = 2 * maxTallies
	for n := range frame.Number(2 * versions) {
		r.takes(anAnchor, session.Account{Session: account.Session, Credit: session.Version(1 + n%versions)}, 1, 0, n+1)
	}
	greatest, billed := map[session.Version]uint64{}, uint64(0)
	for _, u := range r.counts.byShard[pathtest.Ground].waiting {
		billed += u.Taken - min(u.Taken, greatest[u.Credit])
		greatest[u.Credit] = max(greatest[u.Credit], u.Taken)
	}
	if billed != uint64(r.delivered)*88 || r.delivered < versions+maxTallies {
		t.Errorf("%d packets of 88 bytes went out, and %d bytes are billed", r.delivered, billed)
	}
}

func TestMarkedTrafficBeyondTheAllowanceLeavesUnmarked(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	for class, stays := range map[frame.Class]bool{frame.Voice: true, frame.Data: false} {
		for n := range 1 << 12 {
			marked, want := pathtest.UDP(caller, pathtest.FarEnd+session.Address(n*17), 1, 1, 88, true), pathtest.UDP(caller, pathtest.FarEnd+session.Address(n*17), 1, 1, 88, stays)
			r.offer(anAnchor, frame.Frame{Origin: frame.Origin{ID: uint64(account.Session), Epoch: 1}, Packet: frame.Pack(nil, r.stamp, class, frame.Number(n+1), marked)})
			if !bytes.Equal(r.last, want) {
				t.Fatalf("class %d leaves as %x, want %x", class, r.last, want)
			}
		}
	}
}

func TestACallThatHasBeenAtAnotherNodeIsNoDrop(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	r.takes(anAnchor, account, 1, 0, 1)
	r.links.Now = r.links.Now.Add(2 * time.Second)
	back := &frame.Ask{Instead: frame.GatewayIncarnation(pathtest.Gateway.Node(1), 1), Why: frame.Uneven}
	r.offer(anAnchor, frame.Frame{Origin: frame.Origin{ID: uint64(account.Session), Epoch: 1}, Packet: frame.PackNote(nil, caller, pathtest.FarEnd, 0, back)})
	if r.takes(anAnchor, account, 1, 0, 5); r.calls.total.Drops != 0 {
		t.Error("it counts a drop")
	}
}

// Bug 4227.
func TestAnAddressThatHasHadManySessionsCostsLittleAndRepeatsNoPacket(t *testing.T) {
	const sessions = 3000
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	takes := func(i int) bool {
		return r.takes(anAnchor, session.Account{Session: session.NewID(pathtest.Ground, uint64(1+i)), Credit: 1}, session.Epoch(1+i), 0, 1)
	}
	for i := range sessions {
		if !takes(i) {
			t.Fatalf("session %d is refused", i)
		}
	}
	if flows := len(r.phones.byAddress.Get(caller).uplinks); flows > 300 || takes(0) || takes(sessions-2) {
		t.Errorf("a packet is checked against %d flows, or one is taken twice", flows)
	}
}
