package proxy

import (
	"baton/internal/base/mono"
	"baton/internal/phone"
	"baton/internal/texts/text"
)

// SendSMS takes a UE's part, and hands it to cores until it is saved or refused. Texts follows.
func (p *Proxy) SendSMS(now mono.Time, id UE, part text.Part) error {
	if p.at(now, id) == nil {
		return text.ErrOutboxFull
	}
	return p.beam.SendPart(now, id.index(), part)
}

// HasUnsavedSMS reports whether the UE's last part is still to be saved.
func (p *Proxy) HasUnsavedSMS(id UE) bool {
	return p.find(id) == nil || p.beam.UnsavedParts(id.index()) > 0
}

// TakeSMSRefusal reports whether that part has been refused, and if so drops it.
func (p *Proxy) TakeSMSRefusal(now mono.Time, id UE) bool {
	return p.at(now, id) != nil && p.beam.TakeRefusal(now, id.index())
}

// NextLetter returns the oldest that waits for the UE, or nil. It is valid until the next call of the Proxy.
func (p *Proxy) NextLetter(id UE) *text.Letter {
	if u := p.find(id); u == nil || u.phase == closing || len(p.beam.Letters(id.index())) == 0 {
		return nil
	}
	return &p.beam.Letters(id.index())[0]
}

// KeepLetter says that the UE has acknowledged all of a letter.
func (p *Proxy) KeepLetter(now mono.Time, id UE, number uint64) {
	if p.at(now, id) != nil {
		p.beam.Keep(now, id.index(), number)
	}
}

// TakenOf returns how many SMS of NextLetter the UE is known to have acknowledged, at any edge.
func (p *Proxy) TakenOf(id UE, number uint64) uint8 { return p.beam.TakenOf(id.index(), number) }

// KeepPart says that the UE has acknowledged some of a letter, or has rejected it.
func (p *Proxy) KeepPart(now mono.Time, id UE, m text.Partial) {
	if p.at(now, id) != nil {
		p.beam.KeepPart(now, id.index(), m)
	}
}

// DropStaleLetters reports whether the UE's letters may have expired. It then drops them, and Texts follows if any still waits.
func (p *Proxy) DropStaleLetters(now mono.Time, id UE) bool {
	return p.at(now, id) != nil && p.beam.DropStaleLetters(now, id.index())
}

func (p observer) Saved(now mono.Time, i phone.Index, _ string) { p.Arrived(now, i) }

func (p observer) Refused(now mono.Time, i phone.Index, _ string) { p.Arrived(now, i) }

func (p observer) Arrived(_ mono.Time, i phone.Index) {
	if u := p.ues[i]; u != nil && u.phase != closing && u.phase != departed { // a phone outlives its UE, to hand in its counts
		p.emit(u, Event{Kind: Texts})
	}
}
