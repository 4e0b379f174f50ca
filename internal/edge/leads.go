package edge

import (
	"slices"

	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// Which copy a stranger is rescued from, and when. A sealed copy is known only by its name, and any edge may have made it up, or may
// say that it has the UE. So each copy is tried in turn at the home, and no edge's word holds a rescue up for long.

const (
	// For trustedRounds an edge that has claimed the UE, or that has sent a copy and is behind, is waited for.
	trustedRounds = 4
	// maxLeads is how many holders one keeper may name for a stranger, and how many of one sender's copies are tried.
	maxLeads = 4
)

// lead is a keeper's word that it has a copy of a stranger, and from which edge.
type lead struct{ keeper, holder session.NodeID }

// dropPassedCopies precedes a fetch. Nobody renews or withdraws a copy that a keeper has passed, so it serves only the fetches that asked for it.
func (e *Edge) dropPassedCopies(name n2.TMSI) {
	for _, d := range e.dormantNames[name] {
		if d.PassedBy != 0 && len(e.fetches[name]) == 0 {
			e.proxy.DropCopy(d.Copy)
		}
	}
}

// noteLead follows that word, and asks the edge that it names. A holder of zero takes back all that the keeper has named.
func (e *Edge) noteLead(f *fetch, l lead) {
	byKeeper := func(other lead) bool { return other.keeper == l.keeper }
	switch {
	case l.holder == 0:
		f.leads = slices.DeleteFunc(f.leads, byKeeper)
		f.orphaned = f.orphaned && e.isOrphaned(f)
	case slices.Contains(f.leads, l) || count(f.leads, byKeeper) == maxLeads:
	default:
		asked := f.namesHolder(l.holder)
		f.leads = append(f.leads, l)
		if !asked && l.holder != e.self && !f.wide && !f.coming && !slices.Contains(f.silent, l.holder) {
			f.silent = append(f.silent, l.holder)
			e.question(f, l.holder)
		}
	}
}

func count[T any](all []T, is func(T) bool) (n int) {
	for _, one := range all {
		if is(one) {
			n++
		}
	}
	return n
}

func (f *fetch) namesHolder(edge session.NodeID) bool {
	return slices.ContainsFunc(f.leads, func(l lead) bool { return l.holder == edge })
}

// hasLost reports whether a copy's holder can no longer give the UE up: it is out of reach, or has forgotten it.
func (e *Edge) hasLost(f *fetch, holder session.NodeID) bool {
	switch {
	case e.isLost(f, holder):
		return true
	case holder == e.self:
		return (f.forsaken || f.doubted && e.topology.AtLevel(level.V7)) && len(e.knownAs(f.name)) == 0
	}
	return (f.forsaken || slices.Contains(f.deniedBy, holder)) && !slices.Contains(f.namedAt, holder)
}

// openLeads returns those whose copies are wanted.
func (e *Edge) openLeads(f *fetch) []lead {
	return slices.DeleteFunc(slices.Clone(f.leads), func(l lead) bool {
		tried := func(c proxy.Copy) bool {
			return c.Holder == l.holder && (c.PassedBy == l.keeper || !e.topology.AtLevel(level.V7))
		}
		return !e.hasLost(f, l.holder) || slices.ContainsFunc(f.refused, tried)
	})
}

// isOrphaned reports whether some copy of a stranger, here or at a keeper, is worth a try.
func (e *Edge) isOrphaned(f *fetch) bool {
	return len(e.openLeads(f)) > 0 || slices.ContainsFunc(e.copiesToTry(f), func(d *dormant) bool { return e.hasLost(f, d.Holder) })
}

// askForCopies asks the keepers to pass theirs on, and the holders that are out of reach again.
func (e *Edge) askForCopies(f *fetch) {
	edges := slices.DeleteFunc(slices.Clone(f.silent), func(edge session.NodeID) bool {
		return !e.isLost(f, edge) || !f.namesHolder(edge) && !slices.ContainsFunc(e.dormantNames[f.name], func(d *dormant) bool { return d.Holder == edge })
	})
	for _, l := range e.openLeads(f) {
		if !slices.Contains(edges, l.keeper) {
			edges = append(edges, l.keeper)
		}
	}
	e.ask(f, edges)
}

// giveUp follows the word of all edges that can answer that they do not have a stranger. One that has lost its memory says so too,
// so any copy from an edge that does not even know the name is tried first.
func (e *Edge) giveUp(f *fetch) {
	if !f.forsaken && e.topology.AtLevel(level.V7) {
		f.forsaken = true
		if f.orphaned = e.isOrphaned(f); f.orphaned {
			e.askForCopies(f)
			return
		}
	}
	e.notFetched(f)
}

// answeredWrongly follows a SIM's refusal of a rescue's challenge. Another edge may have made that copy fit the stranger's message,
// so the stranger is refused only if nothing else can be tried.
func (e *Edge) answeredWrongly(f *fetch) {
	e.counters[AuthenticationsFailed]++
	from := f.rescue.from
	f.rescue, f.refused = nil, append(f.refused, from)
	switch {
	case from.Holder != 0 && !f.wide:
		e.askAround(f)
	case from.Holder == 0 || !e.isOrphaned(f) && !f.claimed:
		e.notFetched(f)
	}
}

// overrules reports whether a rescue no longer waits for any edge.
func (f *fetch) overrules() bool { return f.orphaned && f.rounds > trustedRounds }

// copiesToTry returns the dormant ones that may be of a stranger, and that the home has not refused.
func (e *Edge) copiesToTry(f *fetch) []*dormant {
	return slices.DeleteFunc(e.dormantsFor(f.name, f.message.NAS), func(d *dormant) bool {
		bySender := func(c proxy.Copy) bool { return c.Sender() == d.Sender() }
		return d.staysSealed() || slices.Contains(f.refused, d.Copy) || count(f.refused, bySender) >= maxLeads
	})
}

// copyFor returns a rescue from the copy that is to be tried now, and that copy's own context. It returns nil if there is none.
// A copy that was made up may get no answer from any home, so their senders take turns.
func (e *Edge) copyFor(f *fetch) (*rescue, *context) {
	var copies []*dormant
	for _, d := range e.copiesToTry(f) {
		if (d.isDue || e.hasLost(f, d.Holder)) && !slices.ContainsFunc(copies, func(other *dormant) bool { return other.Sender() == d.Sender() }) {
			copies = append(copies, d)
		}
	}
	turns, u := len(copies), e.sender(f.name, f.message.NAS)
	if u != nil && !slices.Contains(f.refused, proxy.Copy{Session: u.sessionID}) {
		turns++
	}
	if turns == 0 {
		return nil, nil
	}
	if turn := f.rounds / trustedRounds % turns; turn < len(copies) {
		d := copies[turn]
		return &rescue{from: d.Copy, seal: d.seal, service: d.service}, &d.context
	}
	e.touch(u) // its count of challenges may rise
	return &rescue{from: proxy.Copy{Session: u.sessionID}, service: u.service}, &u.context
}
