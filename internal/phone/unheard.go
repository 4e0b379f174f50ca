package phone

import (
	"cmp"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A replica stops sending within a second to a phone whose reports it lacks. The next replica cannot know of that, and would
// send for another second. So a phone that has found itself unheard takes no packet until a replica says that it hears it.

// checkHearing follows a record from a replica that should hear the phone, and does not say so.
func (b *Beam) checkHearing(p *phone, node session.NodeID) {
	p.doubtHearing(b.now)
	if !p.inCall(b.now) { // a report gets no answer, and only a call's records keep saying whether it is heard
		b.askForStatus(p, node)
	}
}

// noteHearing follows each record that is authentic and fresh.
func (b *Beam) noteHearing(p *phone, from session.NodeID, hears bool, signal wire.Coder) {
	if hears {
		p.unheardAt = 0
	} else if m, ok := signal.(*radio.Status); ok && m.Want == radio.WantReport {
		b.checkHearing(p, from)
	}
}

// doubtHearing follows a sign that nobody else knows the phone's counts.
func (p *phone) doubtHearing(now mono.Time) {
	if len(p.counts) > 0 {
		p.unheardAt = cmp.Or(p.unheardAt, now)
	}
}

// unheard reports whether the phone is to take no packet. It waits as long as a call could survive.
func (p *phone) unheard(now mono.Time) bool {
	return p.unheardAt != 0 && now.Sub(p.unheardAt) >= dropsAfter
}
