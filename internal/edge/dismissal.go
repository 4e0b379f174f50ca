package edge

import (
	"slices"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/edge/n2"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// A UE that is to be told of a bar may answer its page under another edge. A fetch takes four crossings or more, each behind the
// handovers that wait at either end. So that edge also shows the answer to the one that had it paged, ahead of all else.
//
//	holder                          asker
//	        -- pageNote -------->   pages it, and takes its answer first
//	        <- dismissalAsk -----
//	        -- dismissalNote --->   has it register afresh, which its home refuses

// dismissalAsk asks whether the sender of a first message is to be dismissed.
type dismissalAsk struct{ fetchNote }

// dismissalNote says that it is. Any edge could say so, so from level 7 it has the refusal under the UE's own key, and the UE judges that.
// Otherwise there is no answer, and the fetch decides.
type dismissalNote struct{ fetchNote }

// askOfDismissal asks about the strangers that claim a name.
func (e *Edge) askOfDismissal(holder session.NodeID, name n2.TMSI) {
	for _, f := range e.fetches[name] {
		e.proxy.SayAtOnce(e.now, holder, notes.Append(nil, &dismissalAsk{fetchNote{conn: f.conn.AMF, name: name, pdu: f.message.NAS}}))
	}
}

func (e *Edge) dismissalAsked(asker session.NodeID, note *dismissalAsk) {
	named := e.withName(note.name)
	i := slices.IndexFunc(named, func(u *ue) bool { return e.deregistrar.isToBeDismissed(u) && !u.isGivenUp() && u.opensWith(note.pdu) })
	if i < 0 {
		return
	}
	u, answer := named[i], &dismissalNote{fetchNote{conn: note.conn, name: note.name}}
	if u.ending == nil {
		e.leaveToAsker(u)
	}
	if e.topology.AtLevel(level.V7) {
		answer.pdu = e.sealedRefusal(u, note.pdu)
	}
	e.proxy.SayAtOnce(e.now, asker, notes.Append(nil, answer))
}

// sealedRefusal returns the answer to a first message that has a UE register afresh, or nil if none can be sealed.
// The asker may not pass it on, so its count is one that has been skipped.
func (e *Edge) sealedRefusal(u *ue, first []byte) []byte {
	if !u.maySeal() || u.security.skipped >= maxSkipped {
		return nil
	}
	var refusal nas.Message
	switch cause := mmCause(ie.Cause5GMM_UEIdCannotBeDerivedByTheNw); new(u.security).openFirst(first).(type) {
	case *nas.SvcReq:
		refusal = &nas.SvcRej{Cause5GMM: cause}
	case *nas.RegReq:
		refusal = &nas.RegRej{Cause5GMM: cause}
	default:
		return nil
	}
	u.security.skipped++
	return e.sealed(u, refusal)
}

func (e *Edge) dismissStranger(note *dismissalNote) {
	switch c := e.connection(note.conn); {
	case c == nil || c.fetch == nil || c.fetch.name != note.name || c.fetch.rescue.isUnderWay(e.now):
	case !e.topology.AtLevel(level.V7):
		e.notFetched(c.fetch)
	case isProtected(note.pdu) && len(note.pdu) <= maxFirstMessage && !c.fetch.dismissed:
		c.fetch.dismissed = true
		e.transport(c, note.pdu)
	}
}

// pageFor pages a UE of another edge's.
func (e *Edge) pageFor(holder session.NodeID, note *pageNote) {
	e.pageEverywhere(note, nil)
	if !note.ending {
		return
	}
	for _, name := range (&context{tmsi: note.name, formerTMSI: note.formerName}).names() {
		e.askOfDismissal(holder, name)
		e.openings.seek(name, holder)
	}
}
