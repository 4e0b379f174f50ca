package phone

import (
	"slices"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// maxDisplaced bounds the guards kept beyond those in use. Past it the oldest is forgotten.
const maxDisplaced = 32

// replayGuard is the counters seen from one life of one replica.
type replayGuard struct {
	stream  uint64
	records session.Window
}

// replayGuards has a guard for each stream heard in this epoch. A recording of a
// replica's earlier life, or another replica, must not make the phone forget one.
type replayGuards struct {
	inUse     [3]replayGuard // by replica; more than three share
	displaced []replayGuard
}

// of returns the window of an authentic stream, and whether the stream is new.
func (g *replayGuards) of(node session.NodeID, stream uint64) (records *session.Window, isNew bool) {
	guard := &g.inUse[node.Replica()%len(g.inUse)]
	if guard.stream == stream {
		return &guard.records, false
	}
	if i := slices.IndexFunc(g.displaced, func(d replayGuard) bool { return d.stream == stream }); i >= 0 {
		*guard, g.displaced[i] = g.displaced[i], *guard
		return &guard.records, false
	}
	if guard.stream != 0 {
		g.displaced = append(g.displaced[max(len(g.displaced)+1-maxDisplaced, 0):], *guard)
	}
	*guard = replayGuard{stream: stream}
	return &guard.records, true
}

// showLife answers a replica that has lost its replay window. That replica has
// held the phone's packets back, and dropped its requests.
func (b *Beam) showLife(p *phone, node session.NodeID, stream uint64, age time.Duration) {
	m := radio.Live{Stream: stream}
	p.recent.each(func(s *sent) {
		if m.Oldest == 0 && b.now.Sub(s.at) < age {
			m.Oldest = s.number
		}
	})
	if b.signal(p, node, &m); node != p.node {
		return
	}
	switch p.state {
	case detaching:
		b.signal(p, node, &radio.Leave{Detach: true})
	case served:
		if p.submitAt = b.now; p.asks > 0 && p.askAt != 0 {
			p.askAt = b.now
		}
		b.step(p)
	}
}
