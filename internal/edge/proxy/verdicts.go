package proxy

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// A last state may list bytes that the source's gNB has yet to answer for. The source then owes the target a verdict: see phone/verdict.go.

// A living source knows within 40 ms, or 10 s if its gNB is silent. After verdictPatience its target reports all other bytes without waiting, and asks ever less often
// whether the source has lost its records. It writes the listed bytes off if so, or after unansweredFor. No timer bills them.
const verdictPatience = 2 * time.Second

// verdict follows a last state that listed unproven bytes.
type verdict struct {
	move
	Lost phone.Verdict
}

func (m *verdict) Code(c *wire.Codec) {
	m.move.Code(c)
	m.Lost.Code(c)
}

// verdictMissed asks for one that is overdue.
type verdictMissed struct{ move }

// verdicts is a UE's part in them.
type verdicts struct {
	owedFor attempt       // at the source, or zero
	early   phone.Verdict // at the target, if it has come before the commit
	dueFrom attempt       // at the target: the source and the move, while it is in Proxy.awaitingVerdicts
	since   records.Time  // when it began to wait
	askAt   mono.Time     // when it next sends verdictMissed
	unkept  bool          // its record lacks owedFor. Most are final within their turn, and never have one.
}

func (v *verdicts) Code(c *wire.Codec) {
	v.owedFor.code(c)
	v.early.Code(c)
	v.dueFrom.code(c)
	wire.Int(c, &v.since)
}

func (p *Proxy) keepVerdicts(u *ue) {
	v := &u.verdicts
	v.unkept = false
	if v.owedFor.target == 0 && v.dueFrom.target == 0 && len(v.early) == 0 {
		p.records.Delete(records.Verdicts, u.id.serial())
		return
	}
	p.record = wire.Append(p.record[:0], v)
	p.records.Put(records.Verdicts, u.id.serial(), p.record)
}

// restoreVerdicts follows the restoring of a UE's phone.
func (p *Proxy) restoreVerdicts(u *ue) {
	v, record := &u.verdicts, p.records.Get(records.Verdicts, u.id.serial())
	if record == nil || wire.Decode(record, v) != nil {
		return
	}
	if v.owedFor.target != 0 {
		p.owingVerdicts = append(p.owingVerdicts, u)
	}
	if v.dueFrom.target != 0 {
		p.awaitingVerdicts[v.dueFrom] = u
		p.wake(u, verdictPatience)
	}
}

// oweVerdict precedes the taking of a last state. If an earlier target still waits, it is told that the open bytes were lost.
func (p *Proxy) oweVerdict(u *ue) {
	if u.verdicts.owedFor.target == 0 {
		p.owingVerdicts = append(p.owingVerdicts, u)
	} else {
		p.giveVerdict(u, p.beam.VerdictSoFar(u.id.index()))
	}
	u.verdicts.owedFor, u.verdicts.unkept = u.attempt, true
}

// sendVerdicts sends those that have become final. That is when the gNB has answered its next request, or has been given up.
// The target of a cancelled handover is told too, since it may have committed.
func (p *Proxy) sendVerdicts() {
	p.owingVerdicts = slices.DeleteFunc(p.owingVerdicts, func(u *ue) bool {
		if p.find(u.id) == nil {
			return true
		}
		lost, final := p.beam.Verdict(p.now, u.id.index(), u.frozen || u.phase != resident)
		if final {
			p.giveVerdict(u, lost)
		}
		if final || u.verdicts.unkept {
			p.keepVerdicts(u)
		}
		return final
	})
}

func (p *Proxy) giveVerdict(u *ue, lost phone.Verdict) {
	if to := u.verdicts.owedFor; len(lost) > 0 {
		p.send(to.target, &verdict{to.move, lost})
	}
	u.verdicts.owedFor = attempt{}
}

// verdictAsked answers only if no verdict is owed. Any that has been given is ahead of this one in the channel, so that takes its place
// only if this edge has lost its records.
func (p *Proxy) verdictAsked(from session.NodeID, m move) {
	owes := func(u *ue) bool { return u.verdicts.owedFor == attempt{from, m} }
	if !p.Restoring() && !slices.ContainsFunc(p.owingVerdicts, owes) {
		p.send(from, &verdict{move: m})
	}
}

// verdictGiven finds a UE that has committed by its move, since its session may have ended, or left and come back. u may be nil.
func (p *Proxy) verdictGiven(from session.NodeID, u *ue, m *verdict) {
	if waiting := p.awaitingVerdicts[attempt{from, m.move}]; waiting != nil {
		p.takeVerdict(waiting, m.Lost)
	} else if u != nil && (u.phase == incoming || u.phase == committing) && u.arrival.source == from && u.arrival.move == m.move {
		u.verdicts.early = m.Lost
		p.keepVerdicts(u)
	}
}

func (p *Proxy) takeVerdict(u *ue, lost phone.Verdict) {
	delete(p.awaitingVerdicts, u.verdicts.dueFrom)
	u.verdicts.early, u.verdicts.dueFrom, u.verdicts.since, u.verdicts.askAt = nil, attempt{}, 0, 0
	p.keepVerdicts(u)
	p.beam.TakeVerdict(p.now, u.id.index(), lost)
}

// awaitVerdict follows a commit.
func (p *Proxy) awaitVerdict(u *ue) {
	if v := &u.verdicts; v.early != nil {
		p.takeVerdict(u, v.early)
	} else if p.beam.AwaitsVerdict(u.id.index()) {
		v.dueFrom, v.since = attempt{u.arrival.source, u.arrival.move}, p.records.Clock().Keep(p.now)
		p.awaitingVerdicts[v.dueFrom] = u
		p.wake(u, verdictPatience)
		p.keepVerdicts(u)
	}
}

func (p *Proxy) tendVerdict(u *ue) {
	v := &u.verdicts
	switch waited := p.now.Sub(p.records.Clock().Recall(v.since)); {
	case v.since == 0 || waited < verdictPatience || p.now < v.askAt:
	case waited >= unansweredFor:
		p.takeVerdict(u, nil)
	default:
		if p.beam.AwaitsVerdict(u.id.index()) {
			p.beam.VerdictOverdue(p.now, u.id.index())
		}
		p.send(v.dueFrom.target, &verdictMissed{v.dueFrom.move})
		v.askAt = p.wake(u, min(max(waited/4, verdictPatience), unansweredFor-waited))
	}
}
