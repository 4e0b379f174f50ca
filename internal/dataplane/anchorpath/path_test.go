package anchorpath

import (
	"slices"
	"testing"

	"baton/internal/dataplane/pathtest"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	source = pathtest.Plane
	target = pathtest.Other
)

// rig is an anchor replica with one session, which the source owns under epoch 2.
type rig struct {
	*Path
	mesh  *pathtest.Mesh
	route session.Route
}

func newRig() *rig {
	links, mesh := pathtest.Links(pathtest.Ground.Node(0))
	r := &rig{New(links, new(stats.Counts), homeKey, nil), mesh, session.Route{
		ID: session.NewID(pathtest.Ground, 7), Address: pathtest.Address(0), Epoch: 2, Owner: source, TicketKey: session.TicketKey{1},
	}}
	r.Routed(r.route)
	return r
}

func (r *rig) frameOf(e session.Epoch, ticket session.Ticket) *frame.Frame {
	return &frame.Frame{
		Origin: frame.Origin{ID: frame.ShortID(r.route.ID), Epoch: e, Credit: 9}, Ticket: ticket, Address: r.route.Address,
		Packet: pathtest.Packet(r.route.Address, pathtest.FarEnd, frame.Voice, 1),
	}
}

func (r *rig) carries(from session.ShardID, e session.Epoch, ticket session.Ticket) bool {
	r.Uplink(from, r.frameOf(e, ticket))
	return len(r.mesh.Take()) == 1
}

// downlinkGoesTo returns where one leg of a packet from the gateway is sent.
func (r *rig) downlinkGoesTo(class frame.Class, leg session.Leg) (to []session.NodeID) {
	r.Inbound(pathtest.Gateway.Node(0), &frame.Frame{Leg: leg, Origin: frame.Origin{ID: 1}, Packet: pathtest.Packet(pathtest.FarEnd, r.route.Address, class, 1)})
	for _, sent := range r.mesh.Take() {
		to = append(to, sent.To)
	}
	return to
}

// hasFenced reports whether all that has been sent is the route's epoch, to each replica of a shard.
func (r *rig) hasFenced(shard session.ShardID) bool {
	sent := r.mesh.Take()
	return len(sent) == r.links.Topology.Replicas(shard) && !slices.ContainsFunc(sent, func(s pathtest.Sent) bool {
		return s.Kind != frame.Fence || s.To.Shard() != shard || s.Origin.Epoch != r.route.Epoch
	})
}

func TestUplinkGoesOutWithItsWholeOrigin(t *testing.T) {
	r := newRig()
	r.Uplink(source, r.frameOf(2, session.Ticket{}))
	sent := r.mesh.Take()
	if len(sent) != 1 || sent[0].To != pathtest.Gateway.Node(0) || sent[0].Origin != (frame.Origin{ID: uint64(r.route.ID), Epoch: 2, Credit: 9}) {
		t.Errorf("it sent %+v", sent)
	}
}

func TestOnlyATicketRaisesTheFenceAndNothingLowersIt(t *testing.T) {
	r := newRig()
	key := &r.route.TicketKey
	switch {
	case r.carries(target, 2, session.Ticket{}):
		t.Error("another shard may use the owner's epoch")
	case r.carries(target, 3, session.Ticket{}) || r.carries(target, 3, key.Ticket(3, source)) || r.carries(target, 4, key.Ticket(3, target)):
		t.Error("an epoch is taken without its ticket")
	case !r.carries(target, 3, key.Ticket(3, target)) || !r.carries(target, 3, session.Ticket{}):
		t.Error("the target is refused")
	}
	r.Routed(r.route)
	if r.carries(source, 2, key.Ticket(2, source)) {
		t.Error("the source is carried after the target")
	}
}

func TestAnEarlierSessionOnTheAddressIsRefused(t *testing.T) {
	r := newRig()
	next := r.route
	next.ID++
	r.Routed(next)
	r.Closed(r.route.ID, r.route.Address)
	if r.carries(source, 2, session.Ticket{}) || len(r.downlinkGoesTo(frame.Data, 0)) != 1 {
		t.Error("the two sessions are confused")
	}
}

func TestABarOrAParkingStopsBothDirections(t *testing.T) {
	for name, change := range map[string]func(*session.Route){
		"barred": func(r *session.Route) { r.Barred = true },
		"parked": func(r *session.Route) { r.Epoch, r.Owner = 3, 0 },
	} {
		r := newRig()
		change(&r.route)
		r.Routed(r.route)
		if r.carries(source, 2, session.Ticket{}) || r.downlinkGoesTo(frame.Voice, 0) != nil {
			t.Errorf("a session that is %s is carried", name)
		}
	}
}

func TestDownlinkFollowsThePhonesReplicasAndIsCopiedForAWhile(t *testing.T) {
	r := newRig()
	claim := r.frameOf(2, session.Ticket{})
	claim.Replicas, claim.Target = session.NewReplicas(2, 0), target
	r.Claim(source, claim)
	if !r.hasFenced(target) {
		t.Error("a target that was once the owner would send the copies under its old epoch")
	}
	expect := func(class frame.Class, leg session.Leg, want ...session.NodeID) {
		t.Helper()
		got := r.downlinkGoesTo(class, leg)
		if !slices.Equal(got, want) {
			t.Errorf("class %d, leg %d goes to %v, want %v", class, leg, got, want)
		}
	}
	expect(frame.Voice, 0, target.Node(0), source.Node(2))
	expect(frame.Voice, 1, target.Node(1), source.Node(0))
	expect(frame.Data, 0, source.Node(2))
	r.links.Now = r.links.Now.Add(copyFor)
	expect(frame.Voice, 0, source.Node(2))
}

func TestOnlyGatewaysAndAnchorsMaySendToAnAddress(t *testing.T) {
	r := newRig()
	phone, gateway := frame.Origin{ID: uint64(r.route.ID), Epoch: 1}, frame.Origin{ID: 1}
	for _, c := range []struct {
		from   session.ShardID
		origin frame.Origin
		frames int
	}{{pathtest.Ground, phone, 1}, {pathtest.Gateway, gateway, 1}, {pathtest.Gateway, phone, 0}, {source, phone, 0}, {source, gateway, 0}} {
		r.Inbound(c.from.Node(0), &frame.Frame{Origin: c.origin, Packet: pathtest.Packet(pathtest.Address(1), r.route.Address, frame.Data, 1)})
		got := len(r.mesh.Take())
		if got != c.frames {
			t.Errorf("%+v: %d frames were sent", c, got)
		}
	}
}

func TestEachCopyOfAnotherPhonesVoiceTakesBothLegsDown(t *testing.T) {
	r := newRig()
	for leg := range session.Leg(session.Legs) {
		packet := pathtest.Packet(pathtest.Address(1), r.route.Address, frame.Voice, 1)
		r.Inbound(pathtest.Ground.Node(0), &frame.Frame{Leg: leg, Origin: frame.Origin{ID: uint64(r.route.ID), Epoch: 1}, Packet: packet})
		sent := r.mesh.Take()
		if len(sent) != 2 || sent[0].Route == sent[1].Route || sent[0].To != source.Node(int(leg)) || sent[1].To != source.Node(int(1-leg)) {
			t.Errorf("leg %d: it sent %+v", leg, sent)
		}
	}
}

func TestAGranteesCopiesGoToTheReplicasThatItNamesForAsLongAsItAsks(t *testing.T) {
	r := newRig()
	ticket := r.route.TicketKey.Ticket(3, target)
	claim := r.frameOf(3, session.Ticket(ticket.Digest()))
	claim.Replicas, claim.Target = session.NewReplicas(0, 2), target
	for range 4 {
		r.Claim(target, claim)
		r.links.Now = r.links.Now.Add(copyFor * 2 / 3)
		if to := r.downlinkGoesTo(frame.Voice, 1); !slices.Contains(to, target.Node(2)) {
			t.Fatalf("leg 1 goes to %v", to)
		}
	}
}

func TestAGranteeGetsCopiesOfVoiceAndMovesNoFence(t *testing.T) {
	r := newRig()
	ticket := r.route.TicketKey.Ticket(3, target)
	for copies, shown := range []session.Ticket{{9}, session.Ticket(ticket.Digest())} {
		claim := r.frameOf(3, shown)
		claim.Target = target
		r.Claim(target, claim)
		if r.hasFenced(target) != (copies > 0) {
			t.Errorf("after %x, the grantee is told the fence only if it gets no copies", shown)
		}
		if to := r.downlinkGoesTo(frame.Voice, 0); len(to) != 1+copies || !r.carries(source, 2, session.Ticket{}) {
			t.Errorf("after %x, voice goes to %v, or the owner is fenced", shown, to)
		}
	}
}
