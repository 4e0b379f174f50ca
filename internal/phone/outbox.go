package phone

import (
	"errors"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// A phone hands in only the first part of its outbox, until its home has committed that. So the home gets a sender's texts in order,
// whichever cores pass them on. spec/submissions.pml is the model.

const (
	maxParts = 256
	// maxRelayedParts keeps a standard UE's checkpoint small. Such a UE sends one at a time.
	maxRelayedParts = 8

	textRetry     = 350 * time.Millisecond
	textDoublings = 3
	// relayedPatience is how long an edge tries to have an SMS saved. It is well within the UE's own wait, TR1M (TS 24.011 10),
	// so no SMS goes out after its UE has given up.
	relayedPatience = 20 * time.Second
)

// ErrBarred is a reason, beside those of package text, for which a phone refuses a text.
var ErrBarred = errors.New("the subscriber is barred")

// outbox is the attempts to hand in the first of text.Memory.Parts. They begin anew at a UE's next edge.
type outbox struct {
	beganAt    mono.Time // zero until the phone's next step
	sendAt     mono.Time
	sentTo     session.ShardID // zero while it has no core
	tries      uint8
	wasInDoubt bool // before the last try
	refused    bool
}

// SendText puts a text in the outbox. Its report will quote the label.
func (b *Beam) SendText(now mono.Time, i Index, to text.Address, body, label string, terms text.Terms) error {
	parts, err := text.Split(to, body, terms)
	if err != nil {
		return err
	}
	p := b.at(now, i)
	group := uint16(b.random.Uint32())
	for i := range parts {
		parts[i].Group = group
	}
	parts[len(parts)-1].Label = label
	return p.addParts(parts)
}

// SendPart is SendText for one SMS of a standard UE's.
func (b *Beam) SendPart(now mono.Time, i Index, part text.Part) error {
	return b.at(now, i).addParts([]text.Part{part})
}

// UnsavedParts returns how many are in a phone's outbox.
func (b *Beam) UnsavedParts(i Index) int {
	if t := b.phone(i).texts; t != nil {
		return len(t.Parts)
	}
	return 0
}

// TakeRefusal reports whether a relayed phone's part has been refused, and if so drops it. Its UE must then get no RP-ACK.
func (b *Beam) TakeRefusal(now mono.Time, i Index) bool {
	if t := b.phone(i).texts; t == nil || !t.refused || b.phone(i).frozen() || b.phone(i).relayed.lent {
		return false
	}
	p := b.at(now, i)
	p.dropFirstPart()
	p.outdate()
	return true
}

func (p *phone) addParts(parts []text.Part) error {
	most := maxParts
	switch {
	case p.barred:
		return ErrBarred
	case !parts[len(parts)-1].Valid():
		return errors.New("the text is malformed, or its label too long")
	case p.relayed != nil:
		most = maxRelayedParts
	}
	if err := p.texting().Add(parts, p.random.Uint64()|1, most); err != nil {
		return err
	}
	p.outdate()
	p.wake(p.now)
	return nil
}

func (p *phone) stepOutbox() {
	t := p.texts
	if len(t.Parts) == 0 || p.relayed != nil && !p.keepsTrying() {
		return
	}
	if p.state != served {
		t.sentTo = 0
		return
	}
	if t.sentTo != p.node.Shard() {
		t.sentTo, t.sendAt, t.tries = p.node.Shard(), 0, 0
	}
	if p.now >= t.sendAt {
		p.handIn(&t.Parts[0])
		t.sendAt = p.now.Add(p.vary(textRetry << min(t.tries/2, textDoublings)))
		t.tries++
	}
	p.wake(t.sendAt)
}

// keepsTrying reports whether a relayed phone still hands its part in.
func (p *phone) keepsTrying() bool {
	t := p.texts
	if t.beganAt == 0 {
		t.beganAt = p.now
	}
	if end := t.beganAt.Add(relayedPatience); p.now >= end {
		p.textRefused()
	} else {
		p.wake(end)
	}
	return !t.refused
}

func (p *phone) handIn(part *text.Pending) {
	t := p.texts
	t.EnterSession(p.id)
	if p.signalInTurn(t.tries, &part.Part) {
		t.wasInDoubt, part.InDoubt = part.InDoubt, true
		p.expectAnswer(textRetry * 3 / 4)
	}
}

func (p *phone) textSaved(m *text.Saved) {
	t := p.texts
	if t == nil || len(t.Parts) == 0 || t.Parts[0].ID != m.ID {
		return
	}
	switch part := t.Parts[0]; {
	case m.Refusal != 0 && m.CutOff && p.relayed != nil && t.wasInDoubt: // an earlier copy may be saved, and the cut may end while its UE waits
	case m.Refusal != 0:
		t.Parts[0].InDoubt = t.wasInDoubt
		p.textRefused()
	case m.CutOff && p.relayed == nil: // that core may never return. A UE could not be told so, since the part may yet go out.
		p.textRefused()
	default:
		p.dropFirstPart()
		if (part.EndsText() || p.relayed != nil) && p.cfg.Texts != nil {
			p.cfg.Texts.Saved(p.now, p.index, part.Label)
		}
	}
}

// textRefused tells the observer once for each part.
func (p *phone) textRefused() {
	t := p.texts
	if !t.refused && p.cfg.Texts != nil {
		last := max(slices.IndexFunc(t.Parts, func(part text.Pending) bool { return part.EndsText() }), 0) // a relayed phone may not have it yet
		p.cfg.Texts.Refused(p.now, p.index, t.Parts[last].Label)
	}
	t.refused = true
}

func (p *phone) dropFirstPart() {
	t := p.texts
	t.Parts, t.outbox = slices.Delete(t.Parts, 0, 1), outbox{}
	if len(t.Parts) > 0 {
		p.wake(p.now)
	}
}
