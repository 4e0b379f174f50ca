package phone

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// A core may be cut off just as it saves a part, and says so only 1.5 s later. So a native phone keeps a spare of each part until
// the same core has said, spareWait later, that it still reaches the home. spec/keeping.pml is the model.

const spareWait = 3 * time.Second

// spare is a part that one core has saved.
type spare struct {
	text.Pending
	session session.ID
	savedAt mono.Time
}

// keepSpare keeps none for a standard UE, whose edge is cut off with its core.
func (p *phone) keepSpare(part *text.Part, at session.ShardID) {
	if t := p.texts; p.relayed == nil {
		t.spares = append(t.spares, spare{text.Pending{Part: *part, At: at, Saved: true}, p.id, p.now})
		p.wake(t.askAt)
	}
}

// settleSpares takes a core's word on whether it is cut off.
func (p *phone) settleSpares(from session.ShardID, isCutOff bool) {
	if p.relayed != nil {
		return
	}
	if isCutOff {
		p.useSpares()
		return
	}
	p.texts.spares = slices.DeleteFunc(p.texts.spares, func(s spare) bool { return s.At == from && p.now.Sub(s.savedAt) >= spareWait+p.waited })
	for i := range p.texts.Parts { // it is handed again those that it saved while it was cut off, and its answers drop them
		if part := &p.texts.Parts[i]; part.Saved && part.At == from {
			part.At = 0
		}
	}
}

// useSpares has them handed to the phone's next core. Another session may be at a home that does not know them for repeats, as after a restore.
func (p *phone) useSpares() {
	var parts []text.Pending
	for _, s := range p.texts.spares {
		if s.session == p.id {
			parts = append(parts, s.Pending)
		}
	}
	p.texts.Parts, p.texts.spares = append(parts, p.texts.Parts...), nil
}

// stepSpares sees to the parts that some core has saved. It asks the phone's core again about those that it has, by repeating one.
func (p *phone) stepSpares() {
	t := p.texts
	if t == nil || len(t.spares)+len(t.Parts) == 0 || p.relayed != nil || p.state != served || p.away != 0 {
		return
	}
	if n := len(t.spares); n > 0 && (t.spares[n-1].At != p.node.Shard() || t.spares[n-1].session != p.id) {
		p.useSpares()
	}
	hasMoved := t.SavedIn.Home() != p.id.Home() && !p.cfg.Topology.Rehomed(p.sim.IMSI, t.SavedIn.Home(), p.id.Home())
	if hasMoved || t.Generation != uint64(p.cfg.Topology.Generation) { // this home would not know them for repeats
		p.giveUpSaved()
	}
	var part *text.Pending
	switch {
	case len(t.spares) > 0:
		part = &t.spares[len(t.spares)-1].Pending
	case len(t.Parts) > 0 && t.Next(p.node.Shard(), true) == nil:
		part = &t.Parts[0]
	default:
		return
	}
	if p.now >= t.askAt {
		t.savedAt = cmp.Or(t.savedAt, p.now)
		p.signal(p.node, &part.Part)
		t.askAt = p.now.Add(max(spareWait, p.now.Sub(t.savedAt))) // each repeat takes room at a cut-off core
	}
	p.wake(t.askAt)
}

// giveUpSaved drops the saved parts, and reports their texts, since the cores that have them may never return.
// The home reports a text whose last part is still to be handed in.
func (p *phone) giveUpSaved() {
	t := p.texts
	for i := range t.Parts {
		if part := &t.Parts[i]; part.Saved && part.Index+1 == part.Count {
			t.OwnReports = append(t.OwnReports, text.Letter{To: part.To, Label: part.Label, Outcome: text.Unconfirmed})
		}
	}
	t.Parts = slices.DeleteFunc(t.Parts, func(part text.Pending) bool { return part.Saved })
}

// TakeOwnReports returns, once, the reports that a phone has made itself. They are from no mailbox, and have no Number, From or time.
// Its host stores them before it stores a later TextMemory.
func (b *Beam) TakeOwnReports(i Index) (reports []text.Letter) {
	if t := b.phones[i].texts; t != nil {
		reports, t.OwnReports = t.OwnReports, nil
	}
	return reports
}
