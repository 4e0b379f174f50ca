package anchorpath

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

func TestAnAckIsKeptUntilItIsLoggedAndHandedHomeIfItsGatewayFallsSilent(t *testing.T) {
	gateway := pathtest.Gateway.Node(0)
	first, second := frame.GatewayIncarnation(gateway, 1), frame.GatewayIncarnation(gateway, 9)
	type step struct {
		from   session.NodeID
		ack    frame.Ack
		logged bool
	}
	ack := func(by frame.Incarnation, credit session.Version, taken uint64) frame.Ack {
		return frame.Ack{By: by, Credit: credit, Taken: taken}
	}
	minute := func(logged bool) []step { // of another session's Acks
		return slices.Repeat([]step{{gateway, ack(first, 0, 0), logged}}, 60)
	}
	for name, c := range map[string]struct {
		steps []step
		want  []frame.Ack
	}{
		"the greatest":       {[]step{{gateway, ack(first, 1, 20), true}, {gateway, ack(first, 1, 10), true}}, []frame.Ack{ack(first, 1, 20)}},
		"each balance":       {[]step{{gateway, ack(first, 1, 20), true}, {gateway, ack(first, 2, 5), true}}, []frame.Ack{ack(first, 1, 20), ack(first, 2, 5)}},
		"each life":          {[]step{{gateway, ack(first, 1, 20), true}, {gateway, ack(second, 1, 5), true}}, []frame.Ack{ack(first, 1, 20), ack(second, 1, 5)}},
		"another node's":     {[]step{{pathtest.Gateway.Node(1), ack(first, 1, 20), true}}, nil},
		"logged long ago":    {append([]step{{gateway, ack(first, 1, 20), true}}, minute(true)...), nil},
		"its home is absent": {append([]step{{gateway, ack(first, 1, 20), true}}, minute(false)...), []frame.Ack{ack(first, 1, 20)}},
	} {
		r, other := newRig(), session.Route{ID: session.NewID(pathtest.Ground, 8), Address: pathtest.Address(1), Epoch: 1, Owner: source}
		r.Routed(other)
		var handed []frame.Ack
		r.kept.save = func(reading session.Reading) {
			n := reading.Counts[0]
			handed = append(handed, ack(frame.Incarnation(n.Receiver), n.Credit, n.Bytes))
		}
		for _, s := range c.steps {
			to := r.route
			if s.ack.Taken == 0 {
				to = other
			}
			note := frame.PackNote(nil, pathtest.FarEnd, to.Address, frame.PhoneIncarnation(to.ID, to.Epoch), &frame.Answer{Ack: s.ack})
			r.Inbound(s.from, &frame.Frame{Logged: s.logged, Origin: frame.Origin{ID: 1}, Packet: note})
			r.links.Now = r.links.Now.Add(time.Second)
			r.Flush()
		}
		r.Closed(r.route.ID, r.route.Address)
		r.links.Now = r.Flush()
		r.Flush()
		if !slices.Equal(handed, c.want) {
			t.Errorf("%s: it hands home %v, want %v", name, handed, c.want)
		}
	}
}

func TestAnAnchorThatHasBeenSwitchedFromHandsItsAcksHome(t *testing.T) {
	r, gateway := newRig(), pathtest.Gateway.Node(0)
	handed := 0
	r.kept.save = func(session.Reading) { handed++ }
	f := pathtest.File()
	added := federationtest.AddCore(&f, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3}, 1)
	f.Cores[added-1].Pool.First = netip.MustParseAddr("10.200.0.1")
	f.Cores[0].AddressesAt = []string{f.Cores[added-1].Name}
	for range federation.Switched {
		f, _ = pathtest.Index(f).NextMoveStep()
	}
	r.links.Topology = pathtest.Index(f)
	r.FollowLayout()

	ack := &frame.Answer{Ack: frame.Ack{By: frame.GatewayIncarnation(gateway, 1), Taken: 20}}
	for range 2 { // the gateway is never silent for long enough
		note := frame.PackNote(nil, pathtest.FarEnd, r.route.Address, frame.PhoneIncarnation(r.route.ID, r.route.Epoch), ack)
		r.Inbound(gateway, &frame.Frame{Origin: frame.Origin{ID: 1}, Packet: note})
		r.links.Now = r.links.Now.Add(federation.AnchorsSettle / 2)
		r.Flush()
	}
	if handed == 0 {
		t.Error("it still has the Ack when the home stops asking it")
	}
}
