package edge

import (
	"time"

	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/model/session"
)

// A session also ends when its subscriber registers afresh, and the home does not say that this is why. That UE has dropped its old
// 5G-TMSI, and would be paged under it for an hour. So an edge first asks whether any edge has a later registration of the subscriber.

// successorWait is how long the first page waits for the answer.
const successorWait = 200 * time.Millisecond

// successorNote asks that of another edge, which sends it back if it has one.
type successorNote struct {
	imsi    session.IMSI
	session session.ID // that has ended
	name    n2.TMSI    // of that session's UE
	found   bool
}

func (n *successorNote) Code(c *wire.Codec) {
	c.Fixed(n.imsi[:])
	wire.Int(c, &n.session)
	wire.Int(c, &n.name)
	c.Bool(&n.found)
}

// noteSubscriber follows a SIM's proof in a registration. A successor of this process does not know of it.
func (e *Edge) noteSubscriber(u *ue, imsi session.IMSI) {
	if u.registration == nil || u.registration.standIns > 0 {
		return
	}
	u.imsi, e.bySubscriber[imsi] = imsi, u
}

func (e *Edge) forgetSubscriber(u *ue) {
	if e.bySubscriber[u.imsi] == u {
		delete(e.bySubscriber, u.imsi)
	}
}

// A home's sessions have rising IDs, and two homes' say nothing of their order. A UE that is still registering has none.
func (n *successorNote) isMetAt(e *Edge) bool {
	u := e.bySubscriber[n.imsi]
	return u != nil && u.ending == nil && (u.sessionID == 0 || u.sessionID.Home() == n.session.Home() && u.sessionID > n.session)
}

// lookForSuccessor follows the start of a UE's deregistration.
func (e *Edge) lookForSuccessor(u *ue, imsi session.IMSI) {
	note := &successorNote{imsi: imsi, session: u.sessionID, name: u.tmsi}
	e.atMeeting(func() {
		if e.findLane(note.isMetAt) != nil {
			e.supersede(note)
			return
		}
		for _, edge := range e.otherEdges() {
			e.proxy.Say(e.now, edge, notes.Append(nil, note))
		}
	})
}

func (e *Edge) successorNoted(from session.NodeID, note *successorNote) {
	if note.found {
		e.supersede(note)
		return
	}
	e.atMeeting(func() {
		if note.found = e.findLane(note.isMetAt) != nil; note.found {
			e.proxy.Say(e.now, from, notes.Append(nil, note))
		}
	})
}

// supersede pages a name no more. A UE that is connected under it is still told, since it may have a copy of the SIM.
func (e *Edge) supersede(note *successorNote) {
	e.endSearch(note.name)
	for _, u := range e.withName(note.name) {
		if u.ending == nil || u.sessionID != note.session {
			continue
		}
		u.ending.superseded = true
		e.touch(u)
		if u.conn == nil {
			e.forget(u)
		}
		return
	}
}
