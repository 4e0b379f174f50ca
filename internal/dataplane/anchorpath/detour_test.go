package anchorpath

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/pathtest"
	"baton/internal/dataplane/stats"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

var homeKey = federationtest.HomeKey

// The shards of a detourRig. pathtest.Ground is the caller's anchor.
const (
	secondGround session.ShardID = (iota + 2) << 8
	thirdGround
	callersPlane
	roguePlane
	detourGateway
)

// detourRig is a replica of secondGround.
type detourRig struct {
	*Path
	mesh   *pathtest.Mesh
	caller session.Ref
}

func newDetourRig() *detourRig {
	ground := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}
	plane := federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 1}
	file := federationtest.File(1<<15, ground, ground, ground, plane, plane)
	file.Destinations.Emergency = []netip.Prefix{netip.PrefixFrom(pathtest.FarEnd.Addr(), 32)}
	links, mesh := pathtest.Links(secondGround.Node(0))
	links.Topology = pathtest.Index(file)
	mesh.Down[pathtest.Ground.Node(0)] = true
	return &detourRig{New(links, new(stats.Counts), homeKey, nil), mesh, session.Ref{ID: session.NewID(pathtest.Ground, 7), Epoch: 2}}
}

func originOf(r session.Ref) frame.Origin { return frame.Origin{ID: uint64(r.ID), Epoch: r.Epoch} }

func ticketOf(r session.Ref, owner session.ShardID) session.Ticket {
	return session.GroundTicket(&homeKey, r, pathtest.Address(0), owner)
}

func (r *detourRig) claim(from session.ShardID, as session.Ref, ticket session.Ticket) {
	r.Frame(from.Node(0), &frame.Frame{Kind: frame.Claim, Origin: originOf(as), Address: pathtest.Address(0), Ticket: ticket, Target: secondGround})
}

// offer returns the shard that a packet is sent on to, or zero.
func (r *detourRig) offer(from session.ShardID, f frame.Frame, to frame.Incarnation, source, destination session.Address) session.ShardID {
	f.Packet = frame.Pack(nil, to, frame.Voice, 1, pathtest.UDP(source, destination, 5004, 5004, 88, true))
	f.Packet.SetExemption(session.Emergency)
	r.Frame(from.Node(0), &f)
	for _, sent := range r.mesh.Take() {
		if !sent.Packet.Note() {
			return sent.To.Shard()
		}
	}
	return 0
}

func (r *detourRig) up(from session.ShardID, as session.Ref, hops uint8, far session.Address) session.ShardID {
	f := frame.Frame{Kind: frame.Outbound, Hops: hops, Origin: originOf(as)}
	return r.offer(from, f, frame.GatewayIncarnation(detourGateway.Node(0), 1), pathtest.Address(0), far)
}

func (r *detourRig) down(from session.ShardID, hops uint8) session.ShardID {
	return r.offer(from, frame.Frame{Kind: frame.Inbound, Hops: hops, Origin: frame.Origin{ID: 1}}, 0, pathtest.FarEnd, pathtest.Address(0))
}

func TestAPlaneCannotGoRoundAnAnchorThatLivesOrForAnythingButAnEmergency(t *testing.T) {
	r := newDetourRig()
	r.claim(callersPlane, r.caller, ticketOf(r.caller, callersPlane))
	if r.up(callersPlane, r.caller, 0, pathtest.FarEnd) != detourGateway || r.up(callersPlane, r.caller, 0, pathtest.FarEnd+1) != 0 {
		t.Error("a detour carries no emergency packet, or another")
	}
	clear(r.mesh.Down)
	if r.up(callersPlane, r.caller, 0, pathtest.FarEnd) != 0 || r.up(callersPlane, r.caller, passedOn, pathtest.FarEnd) != 0 {
		t.Error("a packet has gone round an anchor that answers")
	}
}

// Bug 1146.
func TestNoPlaneTakesOverADetour(t *testing.T) {
	caller := newDetourRig().caller
	former, next, later := session.Ref{ID: caller.ID, Epoch: 1}, session.Ref{ID: caller.ID, Epoch: 3}, session.Ref{ID: caller.ID + 1, Epoch: 3}
	for name, shown := range map[string]struct {
		session.Ref
		ticket session.Ticket
	}{
		"no ticket":                   {later, session.Ticket{}},
		"its own for another address": {later, session.GroundTicket(&homeKey, later, pathtest.Address(1), roguePlane)},
		"the caller's":                {caller, ticketOf(caller, callersPlane)},
		"its own for a former epoch":  {former, ticketOf(former, roguePlane)},
		"that one under the next":     {next, ticketOf(former, roguePlane)},
	} {
		r := newDetourRig()
		r.claim(callersPlane, caller, ticketOf(caller, callersPlane))
		r.claim(roguePlane, shown.Ref, shown.ticket)
		if r.up(roguePlane, shown.Ref, 0, pathtest.FarEnd) != 0 || r.up(roguePlane, shown.Ref, passedOn, pathtest.FarEnd) != 0 || r.down(roguePlane, passedOn) != 0 {
			t.Errorf("%s: its packet is carried", name)
		}
		if r.down(detourGateway, 0) != callersPlane || r.up(callersPlane, caller, 0, pathtest.FarEnd) != detourGateway {
			t.Errorf("%s: the caller has lost the centre", name)
		}
		r.claim(roguePlane, next, ticketOf(next, roguePlane))
		if r.down(detourGateway, 0) != roguePlane || r.up(callersPlane, caller, 0, pathtest.FarEnd) != 0 {
			t.Errorf("%s: the detour does not follow a true handover", name)
		}
	}
}

// Bug 1102.
func TestAGroundShardThatHasLostTheGatewayPassesAnEmergencyOn(t *testing.T) {
	r := newDetourRig()
	r.claim(callersPlane, r.caller, ticketOf(r.caller, callersPlane))
	r.mesh.Down[detourGateway.Node(0)] = true
	if r.up(callersPlane, r.caller, 0, pathtest.FarEnd) != thirdGround || r.down(thirdGround, passedOn) != callersPlane {
		t.Error("with the anchor away, it passes nothing on")
	}
	delete(r.mesh.Down, pathtest.Ground.Node(0))
	if r.up(pathtest.Ground, r.caller, passedOn, pathtest.FarEnd) != thirdGround || r.down(detourGateway, 0) != pathtest.Ground {
		t.Error("it passes nothing on for the anchor")
	}
}

// fullMesh has no room on any link.
type fullMesh struct{ *pathtest.Mesh }

func (fullMesh) Carry(mono.Time, session.NodeID, session.Carriage, int) []byte { return nil }

// Bug 1290.
func TestADetoursPacketThatFindsNoRoomIsOnlyLost(t *testing.T) {
	r := newDetourRig()
	r.claim(callersPlane, r.caller, ticketOf(r.caller, callersPlane))
	r.links.Mesh, r.mesh.Down[callersPlane.Node(0)] = fullMesh{r.mesh}, true
	if r.down(detourGateway, 0) != 0 {
		t.Error("a full link has carried a packet")
	}
}

// Bug 1146. The roll call is repeated, since it may be lost.
func TestAFormerOwnersDetourHasTheOtherCoresAskedForItsAddress(t *testing.T) {
	r := newDetourRig()
	former := session.Ref{ID: r.caller.ID, Epoch: 1}
	r.claim(roguePlane, former, ticketOf(former, roguePlane))
	r.up(roguePlane, former, 0, pathtest.FarEnd)
	asked := 0
	for range 10 {
		r.announceDetours()
		r.links.Now = r.links.Now.Add(time.Second)
		for _, sent := range r.mesh.Take() {
			if sent.To.Shard() == callersPlane && sent.Kind == frame.Downlink && sent.Packet.Ask() != nil && sent.Packet.Destination == pathtest.Address(0) {
				asked++
			}
		}
	}
	if asked != 2 {
		t.Errorf("the holder's core is asked %d times in 10 s", asked)
	}
}

// The limit of bug 1146. Until the holder answers, the former owner's packets are those of a phone that has never left.
func TestAFormerOwnerReachesOnlyTheCentreAndOnlyUntilTheHolderHasAnswered(t *testing.T) {
	r := newDetourRig()
	former := session.Ref{ID: r.caller.ID, Epoch: 1}
	reaches := func(far session.Address) bool {
		r.claim(roguePlane, former, ticketOf(former, roguePlane))
		return r.up(roguePlane, former, 0, far) != 0
	}
	if !reaches(pathtest.FarEnd) || reaches(pathtest.FarEnd+1) {
		t.Fatal("it does not reach the centre, or reaches another address")
	}
	r.links.Now = r.links.Now.Add(time.Second)
	r.announceDetours()
	if !slices.ContainsFunc(r.mesh.Take(), func(sent pathtest.Sent) bool { return sent.To.Shard() == callersPlane && sent.Packet.Ask() != nil }) {
		t.Fatal("the holder's core is not asked within a second")
	}
	r.claim(callersPlane, r.caller, ticketOf(r.caller, callersPlane))
	if reaches(pathtest.FarEnd) || r.down(detourGateway, 0) != callersPlane {
		t.Error("it still has the centre once the holder has answered")
	}
}
