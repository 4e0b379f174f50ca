package servingpath

import (
	"time"

	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Notes are neither billed nor shed, so a phone's are rationed. It may send one for each packet that this
// replica has carried for it, up to noteBurst ahead. Besides those it has one every noteEvery.
const (
	noteEvery = time.Second / 20
	noteBurst = 64
)

// noteRation is what is left of a phone's notes.
type noteRation struct {
	rate    flow.Rate
	shunned shunned // by those notes
}

func (t *traffic) earnNote() { t.notesEarned = min(t.notesEarned+1, noteBurst) }

// mayNote takes a note from a phone's ration. A phone with no traffic asks only who its gateway is, and is rationed as for signals.
func (p *Path) mayNote(b *bearer) bool {
	if b.traffic == nil {
		return b.signals.Allows(p.now(), signalEvery, signalBurst)
	}
	r := &b.traffic.notes
	if b.traffic.notesEarned > 0 {
		b.traffic.notesEarned--
		return true
	}
	return r.rate.Allows(p.now(), noteEvery, noteBurst*noteEvery)
}

// noteUp takes a note from a phone, which goes the way of its packets.
func (p *Path) noteUp(b *bearer, f *frame.Frame) {
	switch {
	case !p.mayNote(b):
		p.counts.Add(stats.Policy)
		return
	case !f.Packet.Bare() || f.Packet.Full() && p.links.Topology.AnchorOf(f.Packet.Destination) != 0: // or one phone could silence another
		p.counts.Add(stats.Malformed)
		return
	case p.links.Topology.ExemptionOf(f.Packet.Destination) == session.Emergency:
		p.noteToCentre(b, &f.Packet)
	}
	if p.answerForGateway(b, &f.Packet) {
		return
	}
	t := b.active()
	if m := f.Packet.Shun(); m != nil {
		t.notes.shunned.add(shun{f.Packet.Destination, m.Session, b.Profile.Version})
		return
	}
	if f.Replicas.Of(0) != p.links.Self.Replica() {
		f.Leg = 1
	}
	if p.links.Topology.AnchorOf(f.Packet.Destination) == 0 || !p.switchOnBoard(b, f) {
		p.toAnchor(b, f)
	}
}

// noteDown sends a phone a note.
func (p *Path) noteDown(b *bearer, origin *frame.Origin, note *frame.Packet) {
	if !origin.Phone() && note.Source == frame.AnyFarEnd && note.Full() {
		p.foundNoTransit(b)
		return
	}
	if !origin.Phone() {
		p.overhear(note)
	}
	p.sendNote(b, origin, note)
}

func (p *Path) sendNote(b *bearer, origin *frame.Origin, note *frame.Packet) {
	p.writer.Prioritise(p.inEmergency(b) && note.Use() != nil) // the call's first frames wait for it
	p.seal(b, &frame.Frame{Origin: *origin, Packet: *note})
	p.writer.Prioritise(false)
}
