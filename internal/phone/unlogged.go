package phone

import (
	"time"

	"baton/internal/protocol/radio"
)

// A replica serves a phone as soon as that renounces, and logs it afterwards. If it dies in between, nobody but the phone knows of the
// move: the old core has released nothing, so the home goes on sending bars and pages there. A phone that has renounced therefore
// repeats its Activate until a replica answers from the log. spec/arrivals.pml is the model.

// confirmAfter outlasts a commit in a storm, so that most phones ask only once. With an election it is well within a bar's 5 s.
const confirmAfter = time.Second

// awaitLogging has a served phone ask again later.
func (p *phone) awaitLogging() {
	if p.confirmAt == 0 {
		p.confirmAt = p.now.Add(confirmAfter)
		p.wake(p.confirmAt)
	}
}

// noteLogging takes what a Status wants. One that wants anything else says nothing of the log.
func (p *phone) noteLogging(want radio.Want) {
	if want == radio.WantActivate {
		p.awaitLogging()
	}
	if want == radio.WantNothing {
		p.confirmAt = 0
	}
}

func (p *phone) stepLogging() {
	if p.confirmAt == 0 || p.leaveBy != 0 { // a probe would end the keeping of its downlink
		return
	}
	if p.now >= p.confirmAt {
		p.confirmAt = p.now.Add(confirmAfter)
		p.signal(p.node, p.activation())
		p.expectAnswer(signalPatience)
	}
	p.wake(p.confirmAt)
}
