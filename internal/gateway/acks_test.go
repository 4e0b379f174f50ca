package gateway

import (
	"testing"
	"time"

	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// answers returns the Answers that the node has sent since it was last asked.
func (r *rig) answers() (answers []frame.Answer) {
	for _, f := range r.sent.Take() {
		if f.Packet.Note() {
			if answer, ok := f.Packet.Body().(*frame.Answer); ok {
				answers = append(answers, *answer)
			}
		}
	}
	return answers
}

func TestEverySecondPacketIsAcknowledgedAtOnceAndALoneOneSoon(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	for n := range frame.Number(5) {
		r.takes(anAnchor, account, 1, 0, n+1)
	}
	early := r.answers()
	r.payDebts(r.links.Now.Add(loneAfter))
	late := r.answers()
	if len(early) != 2 || early[1].Taken != 4*88 || len(late) != 1 || late[0].Ack != (frame.Ack{By: r.stamp, Credit: 1, Taken: 5 * 88}) {
		t.Errorf("it sends %+v, and then %+v", early, late)
	}
}

func TestACallsAcknowledgementsCostNoFrame(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	var acknowledged, rides uint64
	for n := range uint64(100) {
		r.takes(anAnchor, account, 1, 0, frame.Number(n+1))
		r.SendPacket(r.links.Now.Add(time.Millisecond), pathtest.UDP(pathtest.FarEnd, caller, 5004, 5004, 88, true))
		r.payDebts(r.links.Now)
		for _, f := range r.sent.Take() {
			if f.Packet.Note() {
				t.Fatalf("frame %d is followed by a note", n)
			}
			if f.Origin.Ack.By != 0 {
				acknowledged, rides = f.Origin.Ack.Taken, rides+1
			}
		}
		if acknowledged < n*88 {
			t.Fatalf("after frame %d, %d bytes are acknowledged", n, acknowledged)
		}
	}
	if rides != 50*session.Legs {
		t.Errorf("%d copies carry one", rides)
	}
}

func TestAClosedPacketIsNeverTakenButAFormerOwnersCloseEndsWithItsEpoch(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	r.takes(anAnchor, account, 1, 0, 1)
	note := frame.PackNote(nil, caller, pathtest.FarEnd, r.stamp, &frame.Close{Credit: 1, Floors: [frame.Classes]frame.Number{0, 3}, Sent: 3 * 88})
	r.offer(anAnchor, frame.Frame{Origin: frame.Origin{ID: uint64(account.Session), Epoch: 1}, Packet: note})
	if got := r.answers(); len(got) != 1 || got[0].Closed != 3*88 || got[0].Taken != 88 {
		t.Fatalf("it answers %+v", got)
	}
	if r.takes(anAnchor, account, 1, 0, 3) || !r.takes(anAnchor, account, 1, 0, 4) || !r.takes(anAnchor, account, 2, 0, 2) {
		t.Error("the floor binds the wrong packets")
	}
}

func TestAnAckIsNotShedWithItsFrame(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	r.takes(anAnchor, account, 1, 0, 1)
	const all = 119
	r.sent.Levels = map[session.NodeID]uint8{anAnchor: all, pathtest.Ground.Node(1): all, pathtest.Ground.Node(2): all}
	r.SendPacket(r.links.Now, pathtest.UDP(pathtest.FarEnd, caller, 5004, 5004, 88, true))
	r.payDebts(r.links.Now.Add(loneAfter))
	if got := r.answers(); len(got) != 1 || got[0].Taken != 88 {
		t.Errorf("it sends %+v", got)
	}
}
