package phone

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// A phone reports the data that it has lost, for its history. Its receivers tell it of the uplink's, and gaps in the numbers of the downlink's.

const (
	// One report stands for all the losses of a direction until it has had none for lossesEndAfter, but for longestLosses at most.
	lossesEndAfter = 10 * time.Second
	longestLosses  = time.Minute
)

// losses is what a phone has yet to report.
type losses struct {
	up, down lossPeriod
	// missing is how many numbers of the downlink's data have been passed over, less those that have come late or were turned away.
	missing int64
}

// lossPeriod is zero, or has some losses in it.
type lossPeriod struct{ from, until mono.Time }

func (l *lossPeriod) extend(from, until mono.Time) { l.from, l.until = cmp.Or(l.from, from), until }

func (l *lossPeriod) endsAt() mono.Time {
	return min(l.until.Add(lossesEndAfter), l.from.Add(longestLosses))
}

// takingData precedes the taking of a first copy of data.
func (p *phone) takingData(from *source, number frame.Number) {
	high := from.Highest()[frame.Data]
	switch {
	case number == high+1 || high == 0 || number >= high+skippedPackets[frame.Data]/2:
	case number < high:
		p.troubled().losses.missing--
	default:
		l := &p.troubled().losses
		if l.missing += int64(number - high - 1); l.missing > 0 {
			l.down.extend(from.TakenAt, p.now)
			p.wake(l.down.endsAt())
		}
	}
}

// turnedDataAway follows a packet that has come, and whose number will be passed over.
func (p *phone) turnedDataAway() { p.troubled().losses.missing-- }

// lostUplink follows a receiver's word that its count of an account lacks some bytes. That shows no loss about a change of rating version:
// a packet that was on its way then is counted under the next account, and one that was sent again under only one of the two.
// A call's losses have reports of their own.
func (p *phone) lostUplink(o *flowAccount, bytes uint64) {
	explained := min(bytes, o.paidTwice)
	o.paidTwice -= explained
	if bytes > explained && !p.wallet.superseded(o) && o.flow.Last[frame.Data] > o.flow.Base && o.dataAt >= o.settledAt {
		l := &p.troubled().losses
		l.up.extend(cmp.Or(o.settledAt, p.arrivedAt, p.now), p.now)
		p.wake(l.up.endsAt())
	}
}

// lostWithReceiver follows word that a receiver has gone. If it had long stopped answering, not all that is open to it can have come.
func (p *phone) lostWithReceiver(far session.Address, to frame.Incarnation) {
	if o := p.wallet.findFlowAccount(far, to, p.wallet.profile.Rating()); o != nil && o.open() > 0 && o.unanswered > 0 {
		p.lostUplink(o, o.open())
	}
}

func (p *phone) stepLosses(l *losses) {
	p.endLosses(&l.up, session.SymptomDataUnsent, true)
	if p.endLosses(&l.down, session.SymptomDataUnreceived, l.missing > 0) {
		l.missing = min(l.missing, 0)
	}
}

// endLosses reports whether a period has just ended.
func (p *phone) endLosses(l *lossPeriod, symptom session.Symptom, lost bool) bool {
	if l.from == 0 {
		return false
	}
	if p.now < l.endsAt() {
		p.wake(l.endsAt())
		return false
	}
	if lost {
		p.noteTrouble(trouble{radio.Trouble{Symptom: symptom, Length: l.until.Sub(l.from), Core: p.node.Core(), Cell: p.cell}, l.from})
	}
	*l = lossPeriod{}
	return true
}
