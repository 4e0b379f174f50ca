package phone

import (
	"time"

	"baton/internal/model/level"
	"baton/internal/protocol/radio"
)

// A replica serves a phone as soon as that renounces, and logs it afterwards. If it dies in between, nobody but the phone knows of the
// move: the old core has released nothing, so the home goes on sending bars and pages there. A phone that has renounced therefore
// repeats its Activate until a replica answers from the log. spec/arrivals.pml is the model.

// confirmAfter outlasts a commit in a storm, so that most phones ask only once. With an election it is well within a bar's 5 s.
const confirmAfter = time.Second

// awaitLogging has a served phone ask again later.
func (b *Beam) awaitLogging(p *phone) {
	if p.confirmAt == 0 && b.cfg.Topology.AtLevel(level.V4) {
		p.confirmAt = b.now.Add(confirmAfter)
		b.wake(p, p.confirmAt)
	}
}

// noteLogging takes what a Status wants. One that wants anything else says nothing of the log.
func (b *Beam) noteLogging(p *phone, want radio.Want) {
	if want == radio.WantActivate {
		b.awaitLogging(p)
	}
	if want == radio.WantNothing {
		p.confirmAt = 0
	}
}

func (b *Beam) stepLogging(p *phone) {
	if p.confirmAt == 0 || p.leaveBy != 0 { // a probe would end the keeping of its downlink
		return
	}
	if b.now >= p.confirmAt {
		p.confirmAt = b.now.Add(confirmAfter)
		b.signal(p, p.node, b.activation(p))
		b.expect(p, signalPatience)
		b.wake(p, p.probeAt)
	}
	b.wake(p, p.confirmAt)
}
