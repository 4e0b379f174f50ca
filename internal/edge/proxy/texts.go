package proxy

import (
	"baton/internal/base/mono"
	"baton/internal/phone"
	"baton/internal/texts/text"
)

// SendSMS takes a UE's part, and hands it to cores until one has saved it. Texts follows.
func (p *Proxy) SendSMS(now mono.Time, id UE, part text.Part) error {
	if p.at(now, id) == nil {
		return text.ErrOutboxFull
	}
	return p.beam.SendPart(now, id.index(), part)
}

// HasUnsavedSMS reports whether no core has saved the UE's last part yet.
func (p *Proxy) HasUnsavedSMS(id UE) bool {
	return p.find(id) == nil || p.beam.UnsavedParts(id.index()) > 0
}

// NextLetter returns the oldest that waits for the UE, or nil. It is valid until the next call of the Proxy.
func (p *Proxy) NextLetter(id UE) *text.Letter {
	if p.find(id) == nil || len(p.beam.Letters(id.index())) == 0 {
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

func (p observer) Saved(now mono.Time, i phone.Index, _ string) { p.Arrived(now, i) }

func (observer) Carried(mono.Time, phone.Index, string) {}

func (p observer) Arrived(_ mono.Time, i phone.Index) {
	if u := p.ues[i]; u.phase != closing && u.phase != departed {
		p.emit(u, Event{Kind: Texts})
	}
}
