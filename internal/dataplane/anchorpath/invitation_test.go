package anchorpath

import (
	"testing"

	"baton/internal/dataplane/pathtest"
	"baton/internal/protocol/frame"
)

func TestOnlyAnInvitationToACallTakesBothLegsDown(t *testing.T) {
	for refused, want := range map[frame.Copy]int{{Class: frame.Voice, Number: 7}: 2, {Class: frame.Data, Number: 7}: 1, {}: 1} {
		r, to := newRig(), pathtest.Receiver(pathtest.FarEnd)
		note := frame.PackNote(nil, pathtest.FarEnd, r.route.Address, 0, &frame.Use{Ask: frame.Ask{Instead: to, Refused: refused}, To: to})
		r.Inbound(pathtest.Gateway.Node(0), &frame.Frame{Origin: frame.Origin{ID: 1}, Packet: note})
		if sent := r.mesh.Take(); len(sent) != want || want == 2 && sent[0].To == sent[1].To {
			t.Errorf("for %+v it sent %+v, want it at %d replicas", refused, sent, want)
		}
	}
}
