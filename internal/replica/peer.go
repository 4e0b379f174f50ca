package replica

import (
	"time"

	"baton/internal/base/mono"
)

// peer is what a replica knows of another.
//
// Every message names the sender's life and the receiver's, and counts only if
// both are current. A new life is recognised when it echoes a nonce that was
// drawn after the previous one was recognised. Lives of one incarnation do not overlap,
// so that makes it the later one, whatever the network has delayed or repeated.
type peer struct {
	life  life // zero until one is recognised
	lives int  // how many have been
	nonce uint64
	// answered is the first round of this replica's recovery that the life has answered, or zero.
	answered uint64
	// pulsedAt is when it last took part in Raft with this replica.
	pulsedAt mono.Time

	follower      follower
	upload        upload
	nudge         uint64   // that is yet to be answered, or zero
	appendedAfter Position // what the last append follows, until it answers one

	// The memory log keeps what follows needs until needsUntil, within a limit.
	needs      uint64
	needsUntil mono.Time
}

func (p *peer) need(now mono.Time, after uint64, d time.Duration) {
	p.needs, p.needsUntil = after, now.Add(d)
}

// send sends b, or a hello if no life of the peer is known to send it to.
func (r *Replica) send(to int, bulk bool, b body, payload int) {
	if r.peers[to].life == 0 {
		r.sendHello(to, 0)
		return
	}
	r.net.Send(to, bulk, encode(envelope{r.life, r.peers[to].life, b}, payload))
}

func (r *Replica) sendHello(to int, echo uint64) {
	p := &r.peers[to]
	r.net.Send(to, false, encode(envelope{r.life, p.life, &hello{p.nonce, echo, r.cfg.Incarnation, r.state.Incarnations[to]}}, 0))
}

// greet handles a hello, and replies until each side knows the other.
func (r *Replica) greet(now mono.Time, from int, e envelope, h *hello) {
	p := &r.peers[from]
	r.learnIncarnation(now, r.cfg.Index, h.yours)
	r.learnIncarnation(now, from, h.mine)
	if h.mine < r.state.Incarnations[from] {
		r.counts.stale++
		r.sendHello(from, 0) // it stops when it reads this
		return
	}
	met := e.from != p.life && h.echo == p.nonce
	if met {
		p.life, p.nonce, p.upload = e.from, r.nonce(), upload{}
		p.lives, p.answered = p.lives+1, 0
		p.follower.restarted()
		if r.download != nil && r.download.from == from && r.download.write == 0 {
			r.download = nil
		}
	}
	if e.from != p.life || e.to != r.life {
		r.sendHello(from, h.nonce)
	}
	if !met {
		return
	}
	if r.recovery != nil {
		r.recovery.retryAt = now
		r.recovery.due = r.recovery.due || from == r.recovery.source
	} else {
		r.node.ReportUnreachable(raftID(from))
	}
}

func (r *Replica) nonce() uint64 { return r.rand.Uint64() | 1 }
