package phone

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// maxDisplaced bounds the guards kept beyond those in use. Past it the oldest is forgotten.
const maxDisplaced = 32

// replayGuard is the counters seen from one incarnation of one replica.
type replayGuard struct {
	stream  uint64
	records radio.Window
	midway  bool // the edge's last process may have heard the counters that records lacks
	// unread has a bit for each counter up to lastUnread that records has only on trust: see copies.go. The lowest is that one's.
	unread     uint16
	lastUnread uint32
}

func (g *replayGuard) noteUnread(counter uint32) {
	g.unread, g.lastUnread = g.unread<<(counter-g.lastUnread)|1, counter
}

// fresh notes the counter of an authentic record, and reports whether it is the first under that.
func (g *replayGuard) fresh(counter uint32) bool {
	if g.records.Fresh(counter) {
		return true
	}
	bit := g.unread & (1 << (g.lastUnread - counter))
	g.unread &^= bit
	return bit != 0
}

// replayGuards has a guard for each stream heard in this epoch. A recording of a
// replica's earlier incarnation, or another replica, must not make the phone forget one.
type replayGuards struct {
	displaced []replayGuard
	midway    bool           // the epoch began under the edge's last process
	inUse     [3]replayGuard // by replica; more than three share
}

func (g *replayGuards) slot(node session.NodeID) *replayGuard {
	return &g.inUse[node.Replica()%len(g.inUse)]
}

// of returns the guard of an authentic stream.
func (g *replayGuards) of(node session.NodeID, stream uint64) *replayGuard {
	guard := g.slot(node)
	if guard.stream == stream {
		return guard
	}
	if i := slices.IndexFunc(g.displaced, func(d replayGuard) bool { return d.stream == stream }); i >= 0 {
		*guard, g.displaced[i] = g.displaced[i], *guard
		return guard
	}
	if guard.stream != 0 {
		g.displaced = append(g.displaced[max(len(g.displaced)+1-maxDisplaced, 0):], *guard)
	}
	*guard = replayGuard{stream: stream, midway: g.midway}
	return guard
}

// present returns the counters heard from a replica's present stream, for a report. A home holds credit for each gap that
// a report names, so the counters from before a restart are closed first.
func (g *replayGuards) present(node session.NodeID) *radio.Window {
	guard := g.slot(node)
	if guard.midway {
		guard.midway = false
		guard.records.Close()
	}
	return &guard.records
}

// showLife answers a replica that has lost its replay window, and has dropped the phone's packets and requests.
// It says so for each of them, and the phone repeats them once in a round trip.
func (p *phone) showLife(node session.NodeID, stream uint64) {
	p.signal(node, &radio.Live{Stream: stream})
	if !p.replicas.Has(node.Replica()) || !p.repeatsFor(node) {
		return
	}
	switch {
	case p.state == detaching:
		p.askToDetach()
	case p.state == moving || p.state == served && node != p.node:
		p.repeatThrough(node, 0)
	case p.state == served:
		p.repeatThrough(node, 0)
		p.usage.reportSoon(p)
		p.tellWait()
		p.records.hurry(p.now)
		if p.asks > 0 && p.askAt != 0 {
			p.askAt = p.now
		}
		p.step()
	}
}
