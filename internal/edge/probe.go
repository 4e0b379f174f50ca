package edge

import (
	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/edge/proxy"
)

// After a cancel a source holds downlink until it knows that its UE has not reached the target. That target may be dead, and the UE
// may only be listening. So the source probes the UE, with a message that it must answer (TS 24.501 5.4.4.3).
//
// The target may be using the same NAS key by then. It therefore leaves out a few counts, which are the probes'. spec/probes.pml is the model.

const (
	// maxProbes is how many counts that is. A probe or its answer may be lost, or come to a successor too early to prove anything.
	maxProbes = 3
	// maxSkipped keeps the counts that have been left out in a row well under 256, since a message has only the low octet of its own.
	// Past it each target sends a command, until the UE answers one.
	maxSkipped = 128
)

// nameCommand gives a UE its newest 5G-GUTI, which it may have already, and asks for an answer.
func (e *Edge) nameCommand(u *ue) nas.Message {
	return &nas.CfgUpdateCmd{CfgUpdateInd: &ie.CfgUpdateInd{ACK: true}, GUTI5G: e.network.guti(u.tmsi)}
}

// needsProbe reports whether a UE may be either on its connection or at the target of a handover that has ended, and may be asked.
// Its gNB may have asked for the next already, which a dead target keeps waiting for seconds.
func (u *ue) needsProbe() bool {
	commanded := u.departure != nil && u.departure.commanded
	return u.lentTo != 0 && u.conn != nil && !commanded && !u.shared && u.security.probes < maxProbes
}

// probe asks such a UE at doubling intervals. The first lets a target that lives answer, and makes the UE's answer late enough to count.
func (e *Edge) probe(u *ue) {
	if !u.needsProbe() || u.probing.runs() {
		return
	}
	e.promptly(&u.probing, proxy.UplinkProves<<u.security.probes, func() {
		if u.needsProbe() {
			u.security.probes++
			e.say(u, e.nameCommand(u))
			e.probe(u)
		}
	})
}

// leaveProbeCounts follows a UE's arrival from another edge, before anything is sealed.
func (e *Edge) leaveProbeCounts(u *ue) {
	s := &u.security
	s.downlink, s.skipped = s.downlink+maxProbes, s.skipped+maxProbes
	if s.skipped >= maxSkipped {
		e.say(u, e.nameCommand(u))
	}
}
