package edge

import (
	"math/bits"
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// An idle UE may be under another edge than the one that has its context: while two satellites cover it, or because it has
// travelled. So an edge pages through others too, and one that hears a stranger asks the others for its context, as a new
// AMF asks the old (TS 23.502 4.2.2.2.2). It shows the stranger's message, and only an edge that can verify that lets go:
// see inquiry.go. It asks the name's keepers first, which say who has the UE, and all edges only if that leads nowhere.

// fetch is a connection's first message, kept while the other edges are asked who sent it.
type fetch struct {
	conn        *connection
	message     *n2.InitialUEMessage
	name        n2.TMSI
	rounds      int
	silent      []session.NodeID // the edges that have not answered in this round
	wide        bool             // all edges have been asked
	leads       []lead
	namedAt     []session.NodeID // the edges that have a UE under its name
	deniedBy    []session.NodeID // those that have said that they do not have it, since it was doubted
	orphaned    bool             // some copy's holder has lost it, so that copy is wanted
	forsaken    bool             // no edge that answers has it
	doubted     bool             // all have been asked again after trustedRounds
	coming      bool             // one has said that it has the UE
	holder      session.NodeID   // the last that has, since all were asked. Only it is asked again.
	claimed     bool             // in any round
	deniedIn    int              // the round in which all had said that they do not, if none has claimed it since; or zero
	slow        bool             // one that the mesh reaches has left a round unanswered
	rescue      *rescue          // once none has, and a copy here has verified it
	refused     []proxy.Copy     // the home has said that these are old, or not its own
	dismissed   bool             // it has been passed a refusal
	challengers []challenger
	refusals    int            // of challenges, as far as they could be read
	challenger  session.NodeID // the last of those edges
	relayed     [16]byte       // the RAND of that challenge
	challenges  int            // how many it has been put, by any edge
	answer      []byte         // the last message that has been passed on to that edge
}

const (
	// All edges are asked again after fetchWait, since the UE may have been on its way to a third. That goes on for
	// fetchRounds if some edge has it, which outlasts moveWait and ends within the UE's own 15 s. It goes on for
	// silentRounds if some edge does not answer, since a question is lost when that restarts.
	fetchWait    = time.Second
	fetchRounds  = 12
	silentRounds = 3
	// An edge that has been missed for less than stallTakes may only be starved, and only an emergency caller gives up its session for that.
	stallTakes = 6 * time.Second
	// keepersWait is how long the first few edges have to name the one that has the UE.
	keepersWait = 250 * time.Millisecond
	// maxFetches bounds the strangers that wait. The connection of any further one is released, and it tries again.
	maxFetches = 8192
)

func (e *Edge) otherEdges() []session.NodeID {
	return slices.DeleteFunc(slices.Clone(e.topology.Edges()), func(n session.NodeID) bool { return n == e.self })
}

func (e *Edge) startFetch(c *connection, m *n2.InitialUEMessage, name n2.TMSI) {
	if e.fetching == maxFetches {
		e.release(c, n2.NASUnspecified)
		return
	}
	e.counters[Fetches]++
	e.dropPassedCopies(name)
	e.addFetch(&fetch{conn: c, message: m, name: name})
	e.guessAlias(name, m.NAS)
	if u := e.sender(name, m.NAS); u != nil && u.departure != nil && !u.departure.idle {
		e.neverArrived(u) // so that its target gives it back
	}
	e.askFirst(c.fetch)
}

// askFirst asks only the edges that are likely to know, unless those are all.
func (e *Edge) askFirst(f *fetch) {
	if f.silent = e.likelyToKnow(f); len(f.silent) == 0 || len(f.silent) == len(e.topology.Edges())-1 {
		e.askAround(f)
		return
	}
	e.question(f, f.silent...)
	e.after(&f.conn.timer, keepersWait, func() {
		if !f.coming && !slices.ContainsFunc(f.leads, func(l lead) bool { return l.holder != e.self }) && len(e.dormantsFor(f.name, f.message.NAS)) == 0 {
			e.askAround(f)
			return
		}
		f.rounds++
		e.after(&f.conn.timer, fetchWait-keepersWait, func() { e.endRound(f) })
	})
}

func (e *Edge) addFetch(f *fetch) {
	e.fetching++
	f.conn.fetch = f
	e.fetches[f.name] = append(e.fetches[f.name], f)
}

func (e *Edge) askAround(f *fetch) {
	f.holder, f.wide = 0, true
	e.ask(f, e.otherEdges())
}

func (e *Edge) ask(f *fetch, edges []session.NodeID) {
	e.beginRound(f)
	f.silent, f.coming = edges, false
	e.question(f, edges...)
	e.concludeFetch(f)
}

func (e *Edge) question(f *fetch, edges ...session.NodeID) {
	question := notes.Append(nil, &fetchNote{conn: f.conn.AMF, round: f.rounds, name: f.name, pdu: f.message.NAS, orphaned: f.orphaned})
	for _, edge := range edges {
		e.proxy.Say(e.now, edge, question)
	}
}

// isLost reports whether an edge has left a fetch unanswered, and is out of reach.
func (e *Edge) isLost(f *fetch, edge session.NodeID) bool {
	return slices.Contains(f.silent, edge) && !e.proxy.Mesh().Reachable(edge)
}

// mayBeStalled is asked of an edge that has left a round unanswered.
func (e *Edge) mayBeStalled(edge session.NodeID) bool {
	if e.proxy.Mesh().Confirmations(edge).Heard >= e.missedAt[edge] {
		e.missedAt[edge] = e.now
	}
	return e.now.Sub(e.missedAt[edge]) < stallTakes && !e.topology.Revoked(edge)
}

func (e *Edge) beginRound(f *fetch) {
	f.rounds++
	e.after(&f.conn.timer, fetchWait, func() { e.endRound(f) })
}

// askAgain spares the edges what it can, since a fetch that takes long is often one of thousands. An edge that
// is behind has yet to read the last question, and is asked only at doubling intervals, in case it has lost that.
func (e *Edge) askAgain(f *fetch, someBehind bool) {
	switch {
	case f.rounds >= trustedRounds && !f.doubted && (f.coming || !f.wide): // one edge may have kept it from asking the others
		f.doubted = true
		e.askAround(f)
	case f.coming && !f.overrules():
		e.ask(f, []session.NodeID{f.holder})
	case f.orphaned && f.rescue == nil:
		e.askForCopies(f)
	case !f.wide && f.rescue != nil:
		e.ask(f, f.silent)
	case someBehind && bits.OnesCount(uint(f.rounds+1)) > 1:
		e.beginRound(f)
	case someBehind && f.holder != 0:
		e.ask(f, f.silent)
	default:
		e.askAround(f)
	}
}

func (e *Edge) endRound(f *fetch) {
	if f.rescue.isUnderWay(e.now) {
		e.askToDecipher(f)
		e.after(&f.conn.timer, fetchWait, func() { e.endRound(f) })
		return
	}
	failed := f.rescue != nil && f.rescue.vector != nil
	// An edge that is only behind may well have the UE. If that were rescued, its edge would go on to deliver its backlog under the old epoch.
	behind := slices.DeleteFunc(slices.Clone(f.silent), func(edge session.NodeID) bool { return !e.proxy.Mesh().Reachable(edge) })
	heldBehind := slices.ContainsFunc(e.dormantNames[f.name], func(d *dormant) bool { return slices.Contains(behind, d.Holder) })
	f.slow = f.slow || len(behind) > 0
	// An edge that is itself cut off learns nothing from the others' silence, and could give the UE no new session.
	f.orphaned = e.isOrphaned(f)
	awaited := f.coming || heldBehind
	lives := failed || (!awaited || f.overrules()) && e.startRescue(f) || awaited || f.orphaned && !f.forsaken || f.claimed || f.slow || !e.proxy.CanRegister(e.now) ||
		slices.ContainsFunc(f.silent, e.mayBeStalled) && !asksForEmergency(unverified(f.message.NAS))
	switch {
	case !failed && (f.rounds < silentRounds || lives && f.rounds < fetchRounds):
		e.askAgain(f, len(behind) > 0)
	case lives:
		e.release(f.conn, n2.NASUnspecified) // it is not told to give its session up
	default:
		e.giveUp(f)
	}
}

// heard takes a note from another edge that is not part of a handover.
func (e *Edge) heard(from session.NodeID, note wire.Coder) {
	switch note := note.(type) {
	case *fetchNote:
		e.answerQuestion(from, note)
	case *keptNote:
		e.copiesNamed(note)
	case *challengeNote:
		if c := e.connection(note.conn); c != nil && c.fetch != nil && !c.fetch.rescue.isUnderWay(e.now) {
			e.relayChallenge(from, c.fetch, note)
		}
	case *answerNote:
		e.inquiryAnswered(from, note)
	case *holderNote:
		if c := e.connection(note.conn); c != nil && c.fetch != nil && !c.fetch.rescue.isUnderWay(e.now) {
			e.fetchAnswered(c.fetch, from, note)
		}
	case *successorNote:
		e.successorNoted(from, note)
	case *pageNote:
		e.pageFor(from, note)
	case *dismissalAsk:
		e.dismissalAsked(from, note)
	case *dismissalNote:
		e.dismissStranger(note)
	}
}

// sender returns the UE whose context verifies a connection's first message, or nil. The message's count is left for whichever edge acts on it.
func (e *Edge) sender(name n2.TMSI, pdu []byte) *ue {
	for _, u := range e.knownAs(name) {
		if u.ending == nil && u.opensWith(pdu) {
			return u
		}
	}
	return nil
}

// answerQuestion says whether this edge has a stranger, or else answers once for each edge from which it has a copy that may be of it.
func (e *Edge) answerQuestion(asker session.NodeID, note *fetchNote) {
	answer := &holderNote{conn: note.conn, round: note.round, holds: e.fetchAsked(asker, note)}
	answer.named = e.topology.AtLevel(level.V7) && len(e.knownAs(note.name)) > 0
	var holders []session.NodeID
	if !answer.holds {
		holders = e.copyAsked(asker, note)
	}
	if len(holders) == 0 {
		holders = []session.NodeID{0}
	}
	for _, answer.copyOf = range holders {
		e.proxy.Say(e.now, asker, notes.Append(nil, answer))
	}
}

// fetchAsked takes another edge's question, and reports whether the UE may be on its way there.
func (e *Edge) fetchAsked(asker session.NodeID, note *fetchNote) bool {
	e.searchAnswered(note.name)
	e.guessAlias(note.name, note.pdu)
	u := e.sender(note.name, note.pdu)
	switch {
	case u == nil:
		return false
	case e.isShutOut(u) && !u.isGivenUp(): // the asker has it register afresh, which tells it of its bar
		e.leaveToAsker(u)
		return false
	case e.isExpectedAt(u, asker) || u.unauthenticated(): // that has no SIM to answer a challenge
		e.surrender(u, asker, note)
		return true
	}
	return e.inquire(u, asker, note)
}

// tellAskers follows a UE's leaving, so that no edge which it is under waits a round for it.
func (e *Edge) tellAskers(u *ue) {
	for _, q := range u.inquiries {
		e.proxy.Say(e.now, q.asker, notes.Append(nil, &holderNote{conn: q.conn, left: true}))
	}
}

// leaveToAsker lets the edge that a barred UE is under refuse it. No UE confirms a refusal, so its session, and with that its address, lasts until implicit deregistration.
func (e *Edge) leaveToAsker(u *ue) {
	e.abandonDeparture(u)
	if u.conn != nil {
		e.release(u.conn, n2.CoreDetectedMobility)
	}
	e.unplanMove(u)
	e.searchFor(&u.context)
}

// surrender moves a UE to the edge under which it has spoken, on a connection of that edge's.
func (e *Edge) surrender(u *ue, to session.NodeID, asked *fetchNote) {
	conn := asked.conn
	if d := u.departure; u.isMovingIdle() {
		// An edge that asks long after it was offered the UE may have restarted since, and lost the offer.
		// One that only repeats its question has not. To start again for each repeat would never end while either edge is behind.
		lost := d.to == to && d.askedBy != conn && e.now.Sub(d.began) > fetchWait/2 && !e.proxy.Persists(u.phone)
		if !lost && (d.to == to || d.commanded) {
			return
		}
	}
	e.abandonDeparture(u)
	if u.conn != nil {
		e.release(u.conn, n2.CoreDetectedMobility)
	} else {
		e.idle(u)
	}
	e.adoptName(u, asked.name)
	e.moveIdle(u, to)
	u.departure.askedBy = conn
}

func (e *Edge) fetchAnswered(f *fetch, from session.NodeID, note *holderNote) {
	if note.left {
		if f.coming && f.holder == from && f.rounds < trustedRounds {
			e.askAround(f)
		}
		return
	}
	if !note.holds && f.deniedIn != 0 && note.round <= f.deniedIn { // a second denial must answer a question that followed the first
		return
	}
	f.silent = slices.DeleteFunc(f.silent, func(n session.NodeID) bool { return n == from })
	if note.holds {
		f.coming, f.claimed, f.holder, f.deniedIn = true, true, from, 0
	}
	if note.named && !slices.Contains(f.namedAt, from) {
		f.namedAt = append(f.namedAt, from)
	}
	if f.doubted && !note.holds && e.topology.AtLevel(level.V7) && !slices.Contains(f.deniedBy, from) {
		f.deniedBy = append(f.deniedBy, from)
	}
	e.noteLead(f, lead{from, note.copyOf})
	e.concludeFetch(f)
}

// concludeFetch acts as soon as every other edge has denied having the UE. They must do so twice, since two edges
// that it is moving between may both have answered while the other had it.
func (e *Edge) concludeFetch(f *fetch) {
	switch {
	case len(f.silent) > 0 || f.coming:
	case f.forsaken && f.holder == 0:
		if f.rescue == nil && !e.startRescue(f) && !e.isOrphaned(f) {
			e.notFetched(f)
		}
	case f.holder != 0 || !f.wide || f.orphaned:
		f.orphaned, f.forsaken = false, false
		e.askAround(f)
	case e.startRescue(f):
	case f.deniedIn != 0:
		e.giveUp(f)
	default:
		f.deniedIn = f.rounds
		e.askAround(f)
	}
}

// fetched takes up the messages that may be from a UE that has just come, has been given back, or has been served by its core.
func (e *Edge) fetched(u *ue) {
	for _, f := range slices.Concat(e.fetches[u.tmsi], e.fetches[u.formerTMSI]) {
		if f.conn.fetch == f {
			e.takeUp(f)
		}
	}
}

func (e *Edge) takeUp(f *fetch) {
	if f.rescue != nil && f.rescue.ue != nil {
		e.changeKey(f)
		return
	}
	u, first := e.recognise(f.name, f.message.NAS)
	if u != nil {
		e.endFetch(f.conn)
		e.returned(u, f.conn, f.message.Cell, first)
		// The holder has acted on the answer, and could not take its count, which follows the first message's. That one gives the gNB's key.
		u.security.open(f.answer)
		return
	}
	if u = e.sender(f.name, f.message.NAS); u != nil && u.lentTo == 0 && f.rescue == nil { // it needs only a new key
		f.coming, f.refused = false, nil // the home has refused only an earlier copy
		e.startRescue(f)
	}
}

func (e *Edge) notFetched(f *fetch) {
	e.endFetch(f.conn)
	e.stranger(f.conn, f.message)
}

func (e *Edge) endFetch(c *connection) {
	f := c.fetch
	if f == nil {
		return
	}
	c.fetch = nil
	e.touchConn(c)
	e.fetching--
	e.stop(&c.timer)
	remove(e.fetches, f.name, f)
}
