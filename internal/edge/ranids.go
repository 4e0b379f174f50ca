package edge

import "baton/internal/edge/n2"

// A RAN UE NGAP ID means something only with the connection that has it. A gNB gives it to another as soon as it is free, and need not
// say that it has lost a connection which the edge has not yet answered. It ends whichever has the ID that a wrong pair names (TS 38.413 10.6).
//
// Invariant: of a gNB's connections, first messages that wait, and records of either that are still to be restored, in all lanes, only the
// latest to have come with an ID has it. So the edge never names a RAN ID but for that one.

type ranKey struct {
	gnb n2.GNBID
	ran n2.RANID
}

// name gives c the gNB's ID for it.
func (e *Edge) name(c *connection, id n2.RANID) {
	if c.gnb.connections[id] != c {
		e.loseRANID(c.gnb, id)
	}
	c.RAN, c.hasRANID = id, true
	c.gnb.connections[id] = c
	delete(c.gnb.unnamed, c.AMF)
	e.touchConn(c)
}

// loseRANID forgets whatever has had an ID that its gNB has reset, or is using again.
func (e *Edge) loseRANID(g *gnb, id n2.RANID) {
	if in := &e.inherited; in.remains {
		if in.lostRANIDs == nil {
			in.lostRANIDs = map[ranKey]bool{}
		}
		in.lostRANIDs[ranKey{n2.GNBID(g.ID), id}] = true
	}
	if o := g.openings[id]; o != nil {
		e.dropOpening(o)
	}
	if lost := g.connections[id]; lost != nil {
		e.closed(lost)
	}
}

// isLost reports whether a gNB has given up an ID that an earlier process knew.
func (in *inheritance) isLost(g *gnb, id n2.RANID) bool {
	return in.lostRANIDs[ranKey{n2.GNBID(g.ID), id}]
}

// gnbOn returns the gNB that has set an association up, or nil.
func (e *Edge) gnbOn(id Association) *gnb {
	if a := e.associations[id]; a != nil {
		return a.gnb
	}
	return nil
}

// claim queues a message in which a gNB gives a connection its ID, and tells each other lane that may have something under that.
func (s *Lanes) claim(to *lane, id n2.RANID, each signal) {
	for _, l := range s.lanes {
		if l != to && l.mayHaveRANID(each.from, id) {
			l.queue(signal{kind: ranIDReused, from: each.from, ran: id})
		}
	}
	to.claims++
	to.queue(each)
}

func (l *lane) mayHaveRANID(from Association, id n2.RANID) bool {
	if l.claims > 0 || l.inherited.remains {
		return true
	}
	if len(l.connections)+l.openings.waiting == 0 {
		return false
	}
	g := l.gnbOn(from)
	return g != nil && (g.connections[id] != nil || g.openings[id] != nil)
}
