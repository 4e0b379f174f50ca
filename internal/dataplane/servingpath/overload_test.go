package servingpath

import (
	"testing"

	"baton/internal/dataplane/pathtest"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

func (h *handset) sendPacked(packet frame.Packet) []pathtest.Sent {
	h.write(radio.KindPacket, func(w *radio.Writer, p radio.Path, c radio.Cipher, header radio.Header) {
		w.Packet(p, c, header, nil, &packet)
	})
	return h.r.mesh.Take()
}

// This replica has never heard of either call, as when a sibling has just died.
func TestAReplicaThatRefusesNewCallsCarriesAnEstablishedOneThatItMeetsForTheFirstTime(t *testing.T) {
	r := newRig(0)
	talking, dialling := r.hold(0, session.Serving), r.hold(1, session.Serving)
	r.links.Level = triage.Established
	first := pathtest.Packet(dialling.Address, pathtest.FarEnd, frame.Voice, 1)
	first.MarkUnproved()
	if !talking.carried() || len(dialling.sendPacked(first)) > 0 {
		t.Error("the wrong call is carried")
	}
	dialling.signal(&radio.Submit{ID: 1, Kind: session.UsageCall})
	if note := frame.PackNote(nil, dialling.Address, pathtest.FarEnd, 0, &frame.Ask{}); len(dialling.sendPacked(note)) != 1 || r.asked.others != 1 {
		t.Error("a note or a signal is shed")
	}
}

func TestAPhoneCannotRefuseAnotherPhonesCall(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	if sent := h.sendPacked(frame.PackNote(nil, h.Address, pathtest.Address(1), 0, &frame.Full{})); len(sent) > 0 {
		t.Errorf("it sent %+v", sent)
	}
}

func TestAPhoneIsToldWhenNeitherAnchorReplicaHasRoom(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	r.mesh.Levels = map[session.NodeID]uint8{anchor.Node(0): 119, anchor.Node(1): 119}
	carried := h.carried()
	if _, packets := h.heard(); carried || len(packets) != 1 || packets[0] != 0 {
		t.Errorf("its frame is carried: %v, and it is sent %v", carried, packets)
	}
}

func TestACallThatIsShedIsNotEvenOpened(t *testing.T) {
	r := newRig(1)
	h := r.hold(0, session.Serving)
	r.wait(ticketFor)
	h.carried()
	r.links.Level, h.Key = triage.NewCalls, session.Key{0xff}
	counts := map[string]uint64{}
	h.carried()
	if r.counts.AddTo(counts); counts["dropped_second_leg"] != 1 || counts["dropped_unauthentic"] != 0 {
		t.Errorf("it counts %v", counts)
	}
}
