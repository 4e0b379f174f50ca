package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// This file is the phone as its parts see it. A part keeps no pointer to its phone, so it can be coded and handed to another edge:
// each method that needs the phone is given it, as an interface that lists what the part may do.

// waker gives a part the time, and a timer.
type waker interface {
	clock() mono.Time
	wake(at mono.Time)
	remind(at mono.Time)
}

// noteSender lets a part speak to the other end of a flow.
type noteSender interface {
	sendNote(far session.Address, to frame.Incarnation, bothLegs bool, body wire.Coder)
}

func (p *phone) sessionID() session.ID { return p.id }

func (p *phone) isRelayed() bool { return p.relayed != nil }

// toldNoCredit reports whether the phone's user was last told that the credit has run out.
func (p *phone) toldNoCredit() bool { return p.noCredit }

// refreshStatus asks leg 0 for a Status, with which the user is told of any change.
func (p *phone) refreshStatus() { p.askForStatus(p.node) }

func (p *phone) reportBy(at mono.Time) { p.usage.reportBy(p, at) }

// reportReceipt has the phone report a receiver's count of its uplink too, in case that receiver dies with it.
func (p *phone) reportReceipt(c **count, reading session.Count) { p.usage.raise(p, c, reading) }

// countTakenByPhones adds to the sum of all that other phones have acknowledged.
func (p *phone) countTakenByPhones(account session.Account, bytes uint64) {
	p.usage.count(p, &p.active().takenByPhones, session.Count{Account: account, Kind: session.TakenByPhones}, int(bytes))
}

// askHomeFor asks the home for its reading of a receipt that has been final for some time, and returns the question's number.
func (p *phone) askHomeFor(receipt session.Count, finalFor time.Duration) uint32 {
	m := radio.Question{LateReport: radio.LateReport{Session: p.id, Number: p.usage.nextNumber()}, Final: finalFor}
	m.Seal(p.root.ReportKey(), []session.Count{receipt})
	p.sendClear(p.node, &m)
	return m.Number
}

// countChanged follows the rise of any count.
func (p *phone) countChanged() {
	if p.late.session != p.id {
		p.keepLateKey()
	}
	p.noteBooks()
}

func (p *phone) creditIsDry() bool { return p.wallet.dry() }

// creditNeedsReport reports whether the wallet has news for the core, though every count may be saved.
func (p *phone) creditNeedsReport() bool { return p.wallet.dry() || p.wallet.refunded }

// mostUnanswered returns the plan's limit on what strangers may cost.
func (p *phone) mostUnanswered() uint64 { return p.wallet.profile.Service.MostUnanswered() }
