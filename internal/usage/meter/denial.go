package meter

import (
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A home slows and names a phone that denies much of its downlink, and cannot tell a lie from a bad radio. A replica hears the
// phone's reports as they come. So it eases off long before the home's limit, and goes on at full speed when the radio has mended.

const (
	// Data is slowed while the phone has denied mostDenied, beyond what one fade can cost and one byte for every deniedOneIn that it has taken.
	mostDenied  = 4 << 20
	deniedOneIn = 4
	// mostArrears is as much of the excess as is remembered. A phone works that off in a few seconds.
	mostArrears = 128 << 10
	// One that passes the limit again before it has taken mostDenied may have this much more, which takes it minutes.
	mostRelapse = 8 << 20
)

func (m *Meter) tolerated() uint64 { return mostDenied + m.downlink.limit() }

func (m *Meter) deniesMuch() bool { return m.denied > mostDenied && uint64(m.denied) > m.tolerated() }

// noteDenied follows a report, which has acknowledged so many more bytes of data. What was sent slowly adds to no debt.
func (m *Meter) noteDenied(id session.ID, acknowledged uint64, r *radio.Report) {
	denied, acknowledged := uint64(m.denied), m.screen.lessGreetings(acknowledged)
	if !m.deniesMuch() {
		denied += acknowledged
	}
	own := session.Count{Account: session.Account{Session: id, Credit: m.profile.Rating()}, Kind: session.Received}
	for _, n := range r.Counts {
		if n.Account == own.Account && n.Kind == own.Kind && n.Receiver >= own.Receiver { // only the latest branch still rises
			own = n
		}
	}
	if own.Bytes > 0 && r.Number >= m.report {
		taken := uint64(narrow(own.Bytes - min(own.Bytes, m.downlink.received)))
		denied -= min(denied, taken+taken/deniedOneIn)
		m.downlink.received = own.Bytes
	}
	m.settle(denied)
}

// settle takes a new debt. A phone that passes the limit stays slowed for long enough to tell whether it needs repeats, and then for as long as it does.
func (m *Meter) settle(denied uint64) {
	sent, received, limit := m.downlink.sent.total(), m.downlink.received, m.tolerated()
	switch r := m.repeater; {
	case denied <= limit && r != nil && received > r.received+mostDenied:
		m.repeater = nil
	case denied <= limit && r != nil:
		r.copies, r.owed = 0, 0
	case denied <= limit:
	case !r.active():
		m.repeater = &repeater{copies: 1, sent: sent, received: received, arrears: mostArrears}
		if r != nil { // its radio is thin: so it takes slowly what makes up at its home for each spell at full speed
			m.repeater.arrears += min((1+deniedOneIn)*(denied-limit), mostRelapse)
		}
		denied = limit + m.repeater.arrears
	default:
		denied = min(denied, limit+r.arrears)
		r.judge(sent, received)
		if r.copies > 1 {
			denied = max(denied, limit+mostArrears)
		}
	}
	m.denied = narrow(denied)
}

// Excuse follows a report that an edge has made for a UE. What an edge has not counted it has discarded, or its gNB has lost, so the UE has had none of it.
func (m *Meter) Excuse() {
	m.denied, m.repeater = 0, nil
	m.drawn = min(m.drawn, m.credit.Spent.Under(m.profile.CreditVersion))
}
