package edge

import (
	"slices"

	"baton/internal/edge/n2"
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

// dismissalNote says that it is. Otherwise there is no answer, and the fetch decides.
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
	if named[i].ending == nil {
		e.leaveToAsker(named[i])
	}
	e.proxy.SayAtOnce(e.now, asker, notes.Append(nil, &dismissalNote{fetchNote{conn: note.conn, name: note.name}}))
}

func (e *Edge) dismissStranger(note *dismissalNote) {
	if c := e.connection(note.conn); c != nil && c.fetch != nil && c.fetch.name == note.name && !c.fetch.rescue.isUnderWay(e.now) {
		e.notFetched(c.fetch)
	}
}

// pageFor pages a UE of another edge's.
func (e *Edge) pageFor(holder session.NodeID, note *pageNote) {
	for _, g := range e.gnbs {
		e.pageAt(g, note)
	}
	if !note.ending {
		return
	}
	for _, name := range (&context{tmsi: note.name, formerTMSI: note.formerName}).names() {
		e.askOfDismissal(holder, name)
		e.openings.seek(name, holder)
	}
}
