package proxy

import "baton/internal/model/session"

// A source has a UE back only by its target's rejection, and a restart of the source loses that. So the source's next process
// cancels again, and the target repeats itself. It may not reject a move that it has merely forgotten: it may have committed that.

// maxRejections is a footprint's worth. The source of an older one has to rescue its UE.
const maxRejections = 1 << 15

// rejections is the moves that this edge has lately rejected, each under its source's name, in two generations.
type rejections struct {
	recent, earlier map[attempt]bool
}

// sendRejection tells a source that this edge has not committed a move, and never will.
func (p *Proxy) sendRejection(source session.NodeID, m *rejected) {
	r := &p.rejections
	if r.recent == nil || len(r.recent) == maxRejections {
		r.recent, r.earlier = map[attempt]bool{}, r.recent
	}
	r.recent[attempt{source, m.move}] = true
	p.send(source, m)
}

// repeatRejection answers a cancel, if the move has been rejected.
func (p *Proxy) repeatRejection(source session.NodeID, m move) {
	if this := (attempt{source, m}); p.rejections.recent[this] || p.rejections.earlier[this] {
		p.send(source, &rejected{told: told{move: m}})
	}
}
