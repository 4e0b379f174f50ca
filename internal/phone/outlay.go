package phone

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A phone marks where each of its flows stands once in a tick. If bytes from before the mark are still open at the next, it closes
// the flow up to there. The receiver's answer says what it has taken, and the rest is lost for good. So a flow to a gateway that
// loses nothing needs no Close. Another phone acknowledges nothing unasked, so it gets one at every tick.
const (
	closeEvery = time.Second
	// hurriedEvery is the tick while as much is open as is left to spend.
	hurriedEvery = 200 * time.Millisecond
	// With so many Closes unanswered, a flow takes no more data once stalledBytes are open. After patience it is asked only
	// while that matters, or every idleCloseEvery if credit or the bill depends on it.
	stalledAfter   = 3
	stalledBytes   = 64 << 10
	patience       = 8
	idleCloseEvery = 8 * time.Second

	// A prepaid call to a phone stalls after patience, once it also has one part in stalledShare of the credit open.
	// Its frames then ask for the receiver every stalledCloseEvery.
	stalledShare      = 16
	stalledCloseEvery = 100 * time.Millisecond

	// With so many outlays, a phone shelves the idle ones.
	manyOutlays = 128
)

// outlay is the sender's books of one flow under one credit version.
type outlay struct {
	flow              *flow.Flow
	account           session.Account
	sent, taken, lost uint64
	receipt           *count      // the receiver's count, which the phone reports too
	unanswered        uint8       // Closes in a row
	wanted            bool        // since the last of those
	question          uint32      // the latest about it to the home
	goneAt            mono.Time   // since when the receiver is known never to answer, or zero
	doubt             uint64      // of lost, what rests on the home's word
	mark              frame.Close // where the flow stood at markAt
	markAt            mono.Time
	ripe              frame.Close // the mark before that
	closedAt          mono.Time   // of its latest Close
}

func (o *outlay) open() uint64 { return o.sent - o.taken - o.lost }

// unsettled reports whether the phone has more to learn about the flow.
func (o *outlay) unsettled() bool { return o.open() > 0 || o.doubt > 0 }

// name returns the receiver's count, with no bytes.
func (o *outlay) name() session.Count {
	ack := frame.Ack{By: o.flow.To, Credit: o.account.Credit}
	return ack.Receipt(o.account.Session, o.flow.Far)
}

func (p *phone) present(o *outlay) bool { return o.account.Credit == p.profile.CreditVersion }

func (p *phone) findOutlay(far session.Address, to frame.Incarnation, credit session.Version) *outlay {
	for i := len(p.outlays) - 1; i >= 0; i-- {
		o := &p.outlays[i]
		if o.flow.To == to && o.account.Credit == credit && (o.flow.Far == far || !to.Phone()) {
			return o
		}
	}
	return nil
}

// outlayOf returns the books of a flow under the present credit version.
func (b *Beam) outlayOf(p *phone, f *flow.Flow) *outlay {
	o := p.findOutlay(f.Far, f.To, p.profile.CreditVersion)
	if o == nil {
		p.shelveOutlays()
		p.outlays = append(p.outlays, outlay{account: session.Account{Session: p.id, Credit: p.profile.CreditVersion}, flow: f})
		o = &p.outlays[len(p.outlays)-1]
		if shelved, found := p.shelf[o.name()]; found {
			delete(p.shelf, o.name())
			*o = shelved
		}
		if p.profile.Prepaid {
			b.outdate(p)
		}
	}
	if f.Base >= o.flow.Base { // the flow may have been forgotten, and taken up again
		o.flow = f
	}
	return o
}

// shelveOutlays keeps the list short. It drops none of the present credit version, since its receiver's count goes on from where it was.
func (p *phone) shelveOutlays() {
	if len(p.outlays) < manyOutlays {
		return
	}
	p.outlays = slices.DeleteFunc(p.outlays, func(o outlay) bool { return !p.present(&o) })
	if len(p.outlays) < manyOutlays {
		return
	}
	if p.shelf == nil {
		p.shelf = map[session.Count]outlay{}
	}
	p.outlays = slices.DeleteFunc(p.outlays, func(o outlay) bool {
		idle := !o.unsettled() || o.goneAt != 0 && !p.profile.Prepaid
		if idle {
			p.shelf[o.name()] = o
		}
		return idle
	})
}

// pay reports whether a packet may be sent in a flow, and if so counts it as open.
func (b *Beam) pay(p *phone, f *flow.Flow, class frame.Class, bytes int) bool {
	o := b.outlayOf(p, f)
	o.wanted = true
	if f.To.Phone() { // the anchor replica that said that it had gone was lagging, or the phone would not have this stamp
		o.goneAt = 0
	}
	b.closeBy(p, b.now.Add(closeEvery))
	stalled := p.stalled(o, class)
	if stalled && class == frame.Voice && b.now.Sub(o.closedAt) >= stalledCloseEvery {
		b.close(p, o)
	}
	if stalled || !b.affords(p, bytes) {
		return false
	}
	o.sent += uint64(bytes)
	p.open += uint64(bytes)
	if p.hurried() {
		b.closeBy(p, b.now.Add(hurriedEvery))
	}
	return true
}

// stalled reports whether a flow must wait for its receiver. A call to a phone that may be dead must not tie up all the credit.
// But the first frame after a fade is on its way before any answer can be, so it goes on for as long as that costs little.
func (p *phone) stalled(o *outlay, class frame.Class) bool {
	callUnanswered := p.profile.Prepaid && o.flow.To.Phone() && o.unanswered >= patience && o.open() >= p.credit.Left(&p.profile)/stalledShare
	return o.open() >= stalledBytes && (class == frame.Data && o.unanswered >= stalledAfter || callUnanswered)
}

func (p *phone) hurried() bool {
	return p.profile.Prepaid && p.open > 0 && (p.shortAt != 0 || 2*p.open >= p.credit.Left(&p.profile))
}

// acknowledged takes a receiver's count, and the bytes that it has closed.
func (b *Beam) acknowledged(p *phone, far session.Address, ack frame.Ack, closed uint64) {
	o := p.findOutlay(far, ack.By, ack.Credit)
	if o == nil {
		return
	}
	if ack.By.Phone() { // a gateway is believed, and a phone only as far as it was sent
		ack.Taken = min(ack.Taken, o.sent)
		o.doubt = max(o.doubt, ack.Taken-min(ack.Taken, o.sent-o.lost)) // it admits what it had called lost, which will be billed
	} else {
		b.heardGateway(p, ack.By, o.flow.Far)
	}
	if ack.By.Phone() && ack.Taken < o.taken { // the answer is late or a lie, and shows no loss
		closed = 0
	}
	b.takenAfterAll(p, o, ack.Taken)
	o.unanswered, o.goneAt, o.doubt = 0, 0, 0
	if ack.By.Phone() && p.present(o) { // the home may have no room for the receipt
		rise := ack.Taken - min(ack.Taken, o.receipt.reading())
		b.count(p, &p.active().takenByPhones, session.Count{Account: o.account, Kind: session.TakenByPhones}, int(rise))
	}
	b.raise(p, &o.receipt, ack.Receipt(p.id, far))
	b.noteTaken(p, o, ack.Taken)
	b.noteLost(p, o, closed-min(closed, ack.Taken))
}

func (b *Beam) noteTaken(p *phone, o *outlay, taken uint64) {
	rise := min(taken-min(taken, o.taken), o.open())
	o.taken += rise
	if rise > 0 && p.present(o) {
		p.open -= rise
		b.spend(p, rise)
	}
}

func (b *Beam) noteLost(p *phone, o *outlay, lost uint64) {
	rise := min(lost-min(lost, o.lost), o.open())
	o.lost += rise
	if rise > 0 && p.present(o) {
		b.refund(p, rise)
	}
}

func (b *Beam) closeBy(p *phone, at mono.Time) {
	if p.closeAt == 0 || at < p.closeAt {
		p.closeAt = at
		b.wake(p, at)
	}
}

// stepOutlays runs the tick. A phone that has just changed cores lets its repeats arrive first,
// but its user must not wait as long to hear why a call has stopped.
func (b *Beam) stepOutlays(p *phone) {
	if p.closeAt == 0 {
		return
	}
	p.closeAt = max(p.closeAt, p.leftAt.Add(recentFor))
	if b.now < p.closeAt {
		if b.tellOfCredit(p) && b.now < p.leftAt.Add(recentFor) {
			b.wake(p, b.now.Add(legsFirst))
		}
		b.wake(p, p.closeAt)
		return
	}
	p.closeAt = 0
	for i := range p.outlays {
		if o := &p.outlays[i]; o.unsettled() && p.present(o) {
			b.tick(p, o)
		}
	}
	b.tellOfCredit(p)
}

// tick closes a flow up to its mark, and makes the next.
func (b *Beam) tick(p *phone, o *outlay) {
	every := closeEvery
	if p.hurried() && o.unanswered < patience {
		every = hurriedEvery
	}
	switch {
	case o.goneAt != 0:
		b.askHome(p, o)
		return
	case p.hurried() || o.wanted:
	case o.unanswered >= patience && !p.profile.Prepaid && p.shelf == nil:
		return
	case o.unanswered >= patience && b.now.Sub(o.markAt) < idleCloseEvery:
		b.closeBy(p, o.markAt.Add(idleCloseEvery))
		return
	}
	if b.now.Sub(o.markAt) >= hurriedEvery {
		o.ripe, o.mark, o.markAt = o.mark, frame.Close{Credit: o.account.Credit, Floors: o.flow.Last, Sent: o.sent}, b.now
	}
	if o.taken+o.lost < o.ripe.Sent || o.flow.To.Phone() {
		b.close(p, o)
	}
	o.wanted = false
	b.closeBy(p, b.now.Add(every))
}

func (b *Beam) close(p *phone, o *outlay) {
	for class, floor := range o.ripe.Floors {
		o.flow.Closed[class] = max(o.flow.Closed[class], floor)
	}
	note := frame.Close{Credit: o.account.Credit, Floors: o.flow.Closed, Sent: o.ripe.Sent}
	b.sendNote(p, o.flow.Far, o.flow.To, o.unanswered > 0 || p.hurried(), &note)
	o.unanswered, o.closedAt = min(o.unanswered+1, patience), b.now
}
