package phone

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// An edge must be able to go on from any turn with exact counts. In an interval it keeps one word for each frame, in place of the books.
// The books from the interval's beginning say which figures those words add to.

// Step is what one frame has added to an interval. Its numbers count from the interval's beginning.
//
//	acknowledged bytes(16) round(12) flow number(12) bytes down(12) bytes up(12)
type Step uint64

const (
	downShift, numberShift, roundShift, ackedShift = 12, 24, 36, 48

	mostAhead, mostAcked = 1<<12 - 1, 1<<16 - 1
)

func stepUp(bytes int) Step { return Step(bytes) }

func stepDown(bytes int, number frame.Number, round uint16) Step {
	return Step(bytes)<<downShift | Step(number)<<numberShift | Step(round)<<roundShift
}

func stepAcked(bytes uint64) Step { return Step(bytes) << ackedShift }

func (s Step) part(shift int) uint16 { return uint16(s>>shift) & mostAhead }

// tally is the sum of an interval's steps.
type tally struct {
	bytesUp, bytesDown   uint16
	highest, acked       uint16
	framesUp, framesDown uint8
	hasAck               bool // which may have added nothing
}

func (t *tally) add(s Step) {
	up, down := s.part(0), s.part(downShift)
	t.bytesUp, t.framesUp = t.bytesUp+up, t.framesUp+uint8(min(up, 1))
	t.bytesDown, t.framesDown = t.bytesDown+down, t.framesDown+uint8(min(down, 1))
	t.highest, t.acked = max(t.highest, s.part(numberShift)), max(t.acked, uint16(s>>ackedShift))
}

// intervalMark is what books say of the interval that began with them. Its source is their last.
type intervalMark struct {
	account         session.Count // the name of its flow account
	gnb             uint32
	round           uint64
	up, down, acked []session.Count // the counts that rise with each
}

func (p *phone) appendInterval(w words) words {
	f, iv := p.flows, &p.flows.interval
	o := p.wallet.findFlowAccount(iv.flow.Far, iv.flow.To, iv.rating)
	name := o.name()
	name.Bytes = iv.path.Before + iv.firstRound
	w = w.withCount(intervalEntry, &name).with(uint64(iv.path.GNB)).withSource(iv.source).withCount(downEntry, &f.received.Count)
	w = p.appendIMSEntry(p.appendIMSEntry(w, downEntry, session.IMSReceived), upEntry, imsUplinkTo(iv.flow.To))
	if iv.originOf().Phone() {
		w = w.withCount(downEntry, &iv.source.latestReceipt(iv.credit).Count)
	}
	if iv.gateway == 0 {
		return w.withCount(upEntry, &f.sentToPhones.Count)
	}
	name.Bytes = iv.firstAcked // the first Ack may be yet to come
	return w.withCount(ackedEntry, &name)
}

// replay makes books what they would have been after some steps of their interval.
func (k *bookRecord) replay(steps []Step, reopen Reopen) {
	m := &k.interval
	if len(m.down) == 0 || len(k.sources) == 0 {
		return
	}
	var t tally
	for _, s := range steps {
		t.add(s)
	}
	for _, s := range m.unsettled(steps, reopen) {
		for i := 0; i < len(m.down) && s.part(roundShift) != 0; i++ {
			name := m.down[i]
			if name.Kind.OfIMS() { // it needs no proof
				continue
			}
			name.Bytes = uint64(s.part(downShift))
			k.rises = append(k.rises, riseMark{name, m.gnb, m.round + uint64(s.part(roundShift))})
		}
	}
	k.sources[len(k.sources)-1].highest[frame.Voice] += frame.Number(t.highest)
	k.raise(m.up, t.bytesUp)
	k.raise(m.acked, t.acked)
	k.raise(m.down, t.bytesDown)

	at := slices.IndexFunc(k.flowAccounts, func(o flowAccountMark) bool { return o.name == m.account })
	if at < 0 { // it is not prepaid
		return
	}
	o := &k.flowAccounts[at]
	o.sent += uint64(t.bytesUp)
	k.spent.Bytes += uint64(t.bytesDown)
	if t.acked > 0 && len(m.acked) > 0 {
		taken := m.acked[0].Bytes + uint64(t.acked)
		rise := min(taken-min(taken, o.taken), o.sent-o.taken-o.lost)
		o.taken, k.spent.Bytes = o.taken+rise, k.spent.Bytes+rise
	}
}

// unsettled returns the steps that follow the last one whose round was settled. Nearly all were.
func (m *intervalMark) unsettled(steps []Step, reopen Reopen) []Step {
	for i, s := range slices.Backward(steps) {
		if round := s.part(roundShift); round != 0 {
			if path, _ := reopen(m.gnb, m.round+uint64(round)); path == nil {
				return steps[i+1:]
			}
		}
	}
	return steps
}

func (k *bookRecord) raise(counts []session.Count, by uint16) {
	for i := 0; i < len(counts) && by > 0; i++ {
		n := counts[i]
		n.Bytes += uint64(by)
		k.counts = append(slices.DeleteFunc(k.counts, n.Same), n)
	}
}
