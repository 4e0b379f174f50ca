package anchorpath

import (
	"testing"

	"baton/internal/dataplane/pathtest"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

func TestTheOriginIsToldOnlyWhenNeitherLegHasRoom(t *testing.T) {
	const full = 119
	for name, c := range map[string]struct {
		first, second triage.Level
		passes, told  bool
	}{
		"second legs are shed":    {triage.NewCalls, triage.NewCalls, true, false},
		"one replica has no room": {full, 0, false, false},
		"neither has":             {full, triage.NewCalls, false, true},
	} {
		r := newRig()
		r.mesh.Levels = map[session.NodeID]uint8{source.Node(0): uint8(c.first), source.Node(1): uint8(c.second)}
		r.Inbound(pathtest.Gateway.Node(0), &frame.Frame{Origin: frame.Origin{ID: 1}, Packet: pathtest.Packet(pathtest.FarEnd, r.route.Address, frame.Voice, 1)})
		sent := r.mesh.Take()
		passed := len(sent) == 1 && sent[0].To == source.Node(0)
		told := len(sent) == 1 && sent[0].To == pathtest.Gateway.Node(0) && sent[0].Packet.Full()
		if passed != c.passes || told != c.told {
			t.Errorf("when %s it sends %+v", name, sent)
		}
	}
	r := newRig()
	r.mesh.Levels = map[session.NodeID]uint8{pathtest.Gateway.Node(0): full}
	r.Uplink(source, r.frameOf(2, session.Ticket{}))
	if sent := r.mesh.Take(); len(sent) != 1 || sent[0].To != source.Node(0) || !sent[0].Packet.Full() || sent[0].Packet.Destination != r.route.Address {
		t.Errorf("when the gateway has no room it sends %+v", sent)
	}
}
