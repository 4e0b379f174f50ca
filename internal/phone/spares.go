package phone

import (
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
		t.askAt = p.now.Add(spareWait)
		p.wake(t.askAt)
	}
}

// settleSpares takes a core's word on whether it is cut off.
func (p *phone) settleSpares(from session.ShardID, isCutOff bool) {
	if isCutOff {
		p.useSpares()
		return
	}
	p.texts.spares = slices.DeleteFunc(p.texts.spares, func(s spare) bool { return s.At == from && p.now.Sub(s.savedAt) >= spareWait })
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

// stepSpares asks the core again, by repeating the last part.
func (p *phone) stepSpares() {
	t := p.texts
	if t == nil || len(t.spares) == 0 || p.state != served || p.away != 0 {
		return
	}
	last := &t.spares[len(t.spares)-1]
	if last.At != p.node.Shard() || last.session != p.id {
		p.useSpares()
		return
	}
	if p.now >= t.askAt {
		p.signal(p.node, &last.Part)
		t.askAt = p.now.Add(max(spareWait, p.now.Sub(last.savedAt)))
	}
	p.wake(t.askAt)
}
