package servingpath

import (
	"baton/internal/base/wire"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// A phone's parts and acknowledgements may use only half of its burst of signals, so texting never costs it a handover.
const (
	textEvery = signalEvery / 2
	textBurst = signalBurst / 2
)

func (p *Path) takeText(b *bearer, signal wire.Coder) {
	switch {
	case b.Phase != session.Serving:
		p.counts.Add(stats.Unknown)
		return
	case !b.signals.Allows(p.now(), textEvery, textBurst):
		p.counts.Add(stats.Policy)
		return
	}
	self := p.links.Self
	proof := text.Proof{Ref: b.Ref(), IMSI: b.IMSI, Address: b.Address, Served: self.Shard(), Warrant: b.Warrant}
	switch m := signal.(type) {
	case *text.Took:
		p.control.Text(&text.Acknowledgement{Partial: text.Partial{Home: m.Home, Number: m.Number}, Whole: true, Proof: proof})
	case *text.Partial:
		p.control.Text(&text.Acknowledgement{Partial: *m, Proof: proof})
	case *text.Part:
		switch {
		case !m.Valid():
			p.signal(b, &text.Saved{ID: m.ID, Refusal: text.Malformed})
		case b.Profile.Barred:
			p.signal(b, &text.Saved{ID: m.ID, Refusal: text.Barred})
		default:
			p.control.Text(&text.Handed{Part: *m, Proof: proof, Carrier: uint8(self.Replica())})
		}
	}
}
