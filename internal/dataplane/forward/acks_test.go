package forward

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// saving is a control loop that keeps the counts of its readings.
type saving struct {
	Control
	counts []session.Count
}

func (s *saving) Save(r session.Reading) { s.counts = append(s.counts, r.Counts...) }

func TestAnAnchorKeepsTheAckOfAFrameThatItDrops(t *testing.T) {
	for name, c := range map[string]struct {
		forwardUntil mono.Time
		waited       time.Duration
	}{"late": {mono.Never, time.Second}, "with no lease": {0, 0}} {
		control, mesh, gateway := &saving{}, &pathtest.Mesh{}, pathtest.Gateway.Node(0)
		p := New(Config{Self: pathtest.Ground.Node(0), Topology: pathtest.Topology, Incarnation: 1, Radio: &tape{}, Mesh: mesh, Control: control})
		p.Advance(pathtest.Start, 0)
		p.Serving.SetForwardUntil(c.forwardUntil)
		route := session.Route{ID: session.NewID(pathtest.Ground, 1), Address: pathtest.Address(0), Epoch: 2, Owner: pathtest.Plane}
		p.Anchor.Routed(route)
		f := frame.Frame{
			Kind: frame.Inbound, Origin: frame.Origin{ID: 1, Ack: frame.Ack{By: frame.GatewayIncarnation(gateway, 1), Taken: 88}},
			Packet: frame.Pack(nil, frame.PhoneIncarnation(route.ID, 2), frame.Voice, 1, pathtest.UDP(pathtest.FarEnd, route.Address, 1, 1, 88, true)),
		}
		p.Frame(gateway, append(f.AppendHeader(nil), f.Packet.Bytes...), c.waited)
		p.Drain()
		p.Advance(pathtest.Start.Add(time.Minute), 0)
		p.Anchor.Flush()
		if mesh.Forget() != 0 || len(control.counts) != 1 || control.counts[0].Bytes != 88 {
			t.Errorf("%s: it hands home %v", name, control.counts)
		}
	}
}
