package proxy

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// A last state may list bytes that the source's gNB has yet to answer for. The source then owes the target a verdict: see phone/verdict.go.

// verdictPatience is how long after its commit a target waits for the verdict. It then bills those bytes, since nothing shows them lost.
// A living source knows within 700 ms.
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

// verdicts is a UE's part in them.
type verdicts struct {
	owedFor attempt   // at the source, or zero
	early   *verdict  // at the target, if it has come before the commit
	dueFrom attempt   // at the target: the source and the move, while it is in Proxy.awaitingVerdicts
	dueBy   mono.Time // at the target, or zero
}

// oweVerdict follows the taking of a last state.
func (p *Proxy) oweVerdict(u *ue) {
	if u.verdicts.owedFor.target == 0 {
		p.owingVerdicts = append(p.owingVerdicts, u)
	}
	u.verdicts.owedFor = u.attempt
}

// sendVerdicts sends those that have become final. That is when the gNB has answered its next request, or its path has gone down.
// The target of a cancelled handover is told too, since it may have committed.
func (p *Proxy) sendVerdicts() {
	p.owingVerdicts = slices.DeleteFunc(p.owingVerdicts, func(u *ue) bool {
		if p.find(u.id) == nil {
			return true
		}
		lost, final := p.beam.Verdict(p.now, u.id.index(), u.frozen || u.phase != resident)
		if !final {
			return false
		}
		if to := u.verdicts.owedFor; len(lost) > 0 {
			p.send(to.target, &verdict{to.move, lost})
		}
		u.verdicts.owedFor = attempt{}
		return true
	})
}

// verdictGiven finds a UE that has committed by its move, since its session may have ended, or left and come back. u may be nil.
func (p *Proxy) verdictGiven(from session.NodeID, u *ue, m *verdict) {
	if waiting := p.awaitingVerdicts[attempt{from, m.move}]; waiting != nil {
		p.takeVerdict(waiting, m.Lost)
	} else if u != nil && (u.phase == incoming || u.phase == committing) && u.arrival.source == from && u.arrival.move == m.move {
		u.verdicts.early = m
	}
}

func (p *Proxy) takeVerdict(u *ue, lost phone.Verdict) {
	delete(p.awaitingVerdicts, u.verdicts.dueFrom)
	u.verdicts.early, u.verdicts.dueFrom, u.verdicts.dueBy = nil, attempt{}, 0
	p.beam.TakeVerdict(p.now, u.id.index(), lost)
}

// awaitVerdict follows a commit.
func (p *Proxy) awaitVerdict(u *ue) {
	if v := &u.verdicts; v.early != nil {
		p.takeVerdict(u, v.early.Lost)
	} else if p.beam.AwaitsVerdict(u.id.index()) {
		v.dueFrom, v.dueBy = attempt{u.arrival.source, u.arrival.move}, p.wake(u, verdictPatience)
		p.awaitingVerdicts[v.dueFrom] = u
	}
}

func (p *Proxy) tendVerdict(u *ue) {
	if v := &u.verdicts; v.dueBy != 0 && v.dueBy <= p.now {
		p.takeVerdict(u, nil)
	}
}
