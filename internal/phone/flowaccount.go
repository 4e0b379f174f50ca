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

	// With so many flow accounts, a phone shelves the idle ones.
	manyFlowAccounts = 128
)

// flowAccount is the sender's books of one flow under one rating version.
type flowAccount struct {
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
	settledAt         mono.Time   // about since when it has sent what may yet be lost
	dataAt            mono.Time   // when it last sent anything but voice
	paidTwice         uint64      // of sent, repeats of packets that the last account has paid for too
}

func (o *flowAccount) open() uint64 { return o.sent - o.taken - o.lost }

// unsettled reports whether the phone has more to learn about the flow.
func (o *flowAccount) unsettled() bool { return o.open() > 0 || o.doubt > 0 }

// isTo reports whether the flow is to a receiver. A gateway has one count for all addresses.
func (o *flowAccount) isTo(far session.Address, to frame.Incarnation) bool {
	return o.flow.To == to && (o.flow.Far == far || !to.Phone())
}

// name returns the receiver's count, with no bytes.
func (o *flowAccount) name() session.Count {
	ack := frame.Ack{By: o.flow.To, Credit: o.account.Credit}
	return ack.Receipt(o.account.Session, o.flow.Far)
}

// present reports whether a flow account is paid from the present balance.
func (w *wallet) present(o *flowAccount) bool { return o.account.Credit >= w.profile.CreditVersion }

// superseded reports whether a flow account takes no more packets.
func (w *wallet) superseded(o *flowAccount) bool { return o.account.Credit != w.profile.Rating() }

// dropFinished forgets the flow accounts that take no more packets, and on which no credit depends.
func (w *wallet) dropFinished() {
	finished := func(o flowAccount) bool { return !w.present(&o) || w.superseded(&o) && !o.unsettled() }
	w.flowAccounts = slices.DeleteFunc(w.flowAccounts, finished)
}

func (w *wallet) findFlowAccount(far session.Address, to frame.Incarnation, credit session.Version) *flowAccount {
	for i := len(w.flowAccounts) - 1; i >= 0; i-- {
		o := &w.flowAccounts[i]
		if o.account.Credit == credit && o.isTo(far, to) {
			return o
		}
	}
	return nil
}

// awaitsPhone reports whether some of what was sent to another phone is open, and whether that phone seems to have gone with it.
func (w *wallet) awaitsPhone(far session.Address) (open, gone bool) {
	for i := range w.flowAccounts {
		if o := &w.flowAccounts[i]; o.flow.To.Phone() && o.flow.Far == far && o.open() > 0 && !w.superseded(o) {
			open, gone = true, o.unanswered >= stalledAfter || o.goneAt != 0 // the latest account counts
		}
	}
	return open, gone
}

// flowAccountOf returns the books of a flow under the present rating version.
func (w *wallet) flowAccountOf(host walletHost, f *flow.Flow) *flowAccount {
	o := w.findFlowAccount(f.Far, f.To, w.profile.Rating())
	if o == nil {
		w.shelveFlowAccounts()
		w.flowAccounts = append(w.flowAccounts, flowAccount{account: session.Account{Session: host.sessionID(), Credit: w.profile.Rating()}, flow: f})
		o = &w.flowAccounts[len(w.flowAccounts)-1]
		if shelved, found := w.shelf[o.name()]; found {
			delete(w.shelf, o.name())
			*o = shelved
		}
		if w.profile.Prepaid {
			host.outdate()
		}
	}
	if f.Base >= o.flow.Base { // the flow may have been forgotten, and taken up again
		o.flow = f
	}
	return o
}

// shelveFlowAccounts keeps the list short. It drops none of the present rating version, since its receiver's count goes on from where it was.
func (w *wallet) shelveFlowAccounts() {
	if len(w.flowAccounts) < manyFlowAccounts {
		return
	}
	w.dropFinished()
	if len(w.flowAccounts) < manyFlowAccounts {
		return
	}
	if w.shelf == nil {
		w.shelf = map[session.Count]flowAccount{}
	}
	w.flowAccounts = slices.DeleteFunc(w.flowAccounts, func(o flowAccount) bool {
		idle := !o.unsettled() || o.goneAt != 0 && !w.profile.Prepaid
		if idle {
			w.shelf[o.name()] = o
		}
		return idle
	})
}

// pay reports whether a packet may be sent in a flow, and if so counts it as open.
func (w *wallet) pay(host walletHost, f *flow.Flow, class frame.Class, bytes int) bool {
	now := host.clock()
	if beside := len(w.flowAccounts) + len(w.shelf); w.profile.Prepaid && f.To.Phone() && beside >= manyFlowAccounts &&
		w.findFlowAccount(f.Far, f.To, w.profile.Rating()) == nil && !host.opensAccount(beside) {
		return false
	}
	o := w.flowAccountOf(host, f)
	o.wanted = true
	if f.To.Phone() { // the anchor replica that said that it had gone was lagging, or the phone would not have this stamp
		o.goneAt = 0
	}
	w.closeBy(host, now.Add(closeEvery))
	stalled := w.stalled(o, class)
	if stalled && class == frame.Voice && now.Sub(o.closedAt) >= stalledCloseEvery {
		w.close(host, o)
	}
	if stalled || !w.fitsSlice(host, bytes) || !w.affords(host, bytes) {
		return false
	}
	if o.open() == 0 {
		o.settledAt = now
	}
	if class == frame.Data {
		o.dataAt = now
	}
	o.sent += uint64(bytes)
	w.open += uint64(bytes)
	if w.hurried() {
		w.closeBy(host, now.Add(hurriedEvery))
	}
	return true
}

// stalled reports whether a flow must wait for its receiver. A call to a phone that may be dead must not tie up all the credit.
// But the first frame after a fade is on its way before any answer can be, so it goes on for as long as that costs little.
func (w *wallet) stalled(o *flowAccount, class frame.Class) bool {
	callUnanswered := w.profile.Prepaid && o.flow.To.Phone() && o.unanswered >= patience && o.open() >= w.left()/stalledShare
	return o.open() >= stalledBytes && (class == frame.Data && o.unanswered >= stalledAfter || callUnanswered)
}

func (w *wallet) hurried() bool {
	return w.profile.Prepaid && w.open > 0 && (w.shortAt != 0 || 2*w.open >= w.left())
}

// acknowledged takes a receiver's count, and the bytes that it has closed.
func (p *phone) acknowledged(far session.Address, ack frame.Ack, closed uint64) {
	o := p.wallet.findFlowAccount(far, ack.By, ack.Credit)
	if o == nil {
		return
	}
	if !ack.By.Phone() {
		p.heardGateway(ack.By, o.flow.Far)
	}
	p.wallet.takeAck(p, o, far, ack, closed)
}

// takeAck moves a flow's open bytes to taken and lost, as its receiver says.
func (w *wallet) takeAck(host walletHost, o *flowAccount, far session.Address, ack frame.Ack, closed uint64) {
	if ack.By.Phone() && host.branch() != 0 && ack.Taken > o.sent && ack.Taken-o.sent <= mostOfPredecessors {
		o.skipPredecessor(ack.Taken) // its home bills no more than all its edges have sent
	}
	if ack.By.Phone() { // a gateway is believed, and a phone only as far as it was sent
		ack.Taken = min(ack.Taken, o.sent)
		o.doubt = max(o.doubt, ack.Taken-min(ack.Taken, o.sent-o.lost)) // it admits what it had called lost, which will be billed
	}
	if ack.By.Phone() && ack.Taken < o.taken { // the answer is late or a lie, and shows no loss
		closed = 0
	}
	w.takenAfterAll(host, o, ack.Taken)
	if !ack.By.Phone() && host.isRelayed() {
		o.skipPredecessor(ack.Taken)
	}
	o.unanswered, o.goneAt, o.doubt = 0, 0, 0
	if ack.By.Phone() && !w.superseded(o) { // the home may have no room for the receipt
		rise := ack.Taken - min(ack.Taken, o.receipt.reading())
		host.countTakenByPhones(o.account, rise)
	}
	host.reportReceipt(&o.receipt, ack.Receipt(host.sessionID(), far))
	w.noteTaken(host, o, ack.Taken)
	w.noteLost(host, o, closed-min(closed, ack.Taken))
}

// mostOfPredecessors is more than an edge sends to one phone between two checkpoints.
const mostOfPredecessors = 1 << 32

// skipPredecessor takes a receiver's count that has more than this phone has sent. The rest is from an earlier edge, and its home tells
// of that spend. Left in the count, it would pass for each later packet, whether that was on its way or lost.
func (o *flowAccount) skipPredecessor(taken uint64) {
	others := taken - min(taken, o.sent-o.lost)
	o.sent, o.taken = o.sent+others, o.taken+others
}

func (w *wallet) noteTaken(host walletHost, o *flowAccount, taken uint64) {
	rise := min(taken-min(taken, o.taken), o.open())
	o.taken += rise
	if rise > 0 && w.present(o) {
		w.open -= rise
		if o.account.Credit == w.rated.last {
			w.rated.lastBytes += rise
		}
		w.spend(host, rise)
	}
}

func (w *wallet) noteLost(host walletHost, o *flowAccount, lost uint64) {
	rise := min(lost-min(lost, o.lost), o.open())
	o.lost += rise
	if rise > 0 {
		host.lostUplink(o, rise)
		o.settledAt = max(o.settledAt, o.markAt.Add(-2*closeEvery))
	}
	if rise > 0 && w.present(o) {
		w.refund(host, rise)
	}
}

func (w *wallet) closeBy(host walletHost, at mono.Time) {
	if w.closeAt == 0 || at < w.closeAt {
		w.closeAt = at
		host.remind(at)
	}
}

// step runs the tick. A phone that has just changed cores lets its repeats arrive first,
// but its user must not wait as long to hear why a call has stopped.
func (w *wallet) step(host walletHost, leftAt mono.Time) {
	now := host.clock()
	if w.closeAt == 0 {
		return
	}
	w.closeAt = max(w.closeAt, leftAt.Add(recentFor))
	if now < w.closeAt {
		if w.tellOfCredit(host) && now < leftAt.Add(recentFor) {
			host.wake(now.Add(legsFirst))
		}
		host.remind(w.closeAt)
		return
	}
	w.closeAt = 0
	for i := range w.flowAccounts {
		if o := &w.flowAccounts[i]; o.unsettled() && w.present(o) {
			w.tick(host, o)
		}
	}
	w.askOfSources(host)
	w.askForBill(host)
	if now < w.risesBy {
		w.closeBy(host, w.risesBy)
	}
	w.tellOfCredit(host)
}

// tick closes a flow up to its mark, and makes the next.
func (w *wallet) tick(host walletHost, o *flowAccount) {
	now := host.clock()
	every := closeEvery
	if w.hurried() && o.unanswered < patience {
		every = hurriedEvery
	}
	switch {
	case o.goneAt != 0:
		w.askHome(host, o)
		return
	case w.hurried() || o.wanted:
	case o.unanswered >= patience && !w.profile.Prepaid && w.shelf == nil:
		return
	case o.unanswered >= patience && now.Sub(o.markAt) < idleCloseEvery:
		w.closeBy(host, o.markAt.Add(idleCloseEvery))
		return
	}
	if now.Sub(o.markAt) >= hurriedEvery {
		o.ripe, o.mark, o.markAt = o.mark, frame.Close{Credit: o.account.Credit, Floors: o.flow.Last, Sent: o.sent}, now
	}
	if o.taken+o.lost < o.ripe.Sent || o.flow.To.Phone() {
		w.close(host, o)
	}
	o.wanted = false
	w.closeBy(host, now.Add(every))
}

func (w *wallet) close(host walletHost, o *flowAccount) {
	for class, floor := range o.ripe.Floors {
		o.flow.Closed[class] = max(o.flow.Closed[class], floor)
	}
	note := frame.Close{Credit: o.account.Credit, Floors: o.flow.Closed, Sent: o.ripe.Sent}
	host.sendNote(o.flow.Far, o.flow.To, o.unanswered > 0 || w.hurried(), &note)
	o.unanswered, o.closedAt = min(o.unanswered+1, patience), host.clock()
}
