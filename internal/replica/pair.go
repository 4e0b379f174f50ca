package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"baton/internal/base/mono"
)

// When one of three replicas has been voted out, the other two are a pair. Each is
// *bound*: it neither follows the third, nor votes for it, nor counts it. It tells its
// partner so in a *pledge*, which the partner holds for PairLease. A binding begins with
// the entry that names the pair, is never broken and taken up again, and outlasts every
// pledge. So while a replica holds a pledge, its partner has promised nothing behind its
// back, and nothing commits without it. It can therefore forward alone, and vouch for a
// partner that restarts. The partner's new life is then bound like the old.
//
// A pledge is shorter by the time for which its giver's log has stood still. So a pair that saves nothing stops
// forwarding as it would if one of the two had died.
//
// A binding has to end by itself, or a replica whose partner died could never go on with
// a third that returns. Every quorum is two of the three either way, which is all that Raft needs.
const (
	// bindingTerm is PairLease as the giver of a pledge must count it, with clocks 3% apart.
	bindingTerm = PairLease + PairLease/30
	// pairingLimit is how long a new binding waits for its first pledge.
	pairingLimit = 2 * time.Second
	// probeFor is how long a follower calls the third before it pledges. If only the leader
	// has lost the third, the follower must stay free to elect another leader with it.
	probeFor = 500 * time.Millisecond
)

// pair is this replica's side of its latest pair.
type pair struct {
	entry       Position // the one that named the voters
	voters      Voters
	partner     int
	incarnation uint32    // the partner's
	boundUntil  mono.Time // zero once the binding has ended
	heldUntil   mono.Time // the end of the partner's pledge
	askAt       mono.Time
	pledgeFrom  mono.Time // it gives no pledge before this
	inherited   bool      // from this replica's previous life, so entry is committed
	leaving     bool      // this replica asks to be released
	waived      bool      // it has released its partner, and takes no more pledges
	doubt       doubt
}

func (p *pair) bound() bool { return p.boundUntil != 0 }

func (p *pair) leave(now mono.Time) {
	if !p.leaving {
		p.leaving, p.askAt = true, now
	}
}

// bind begins a binding. An earlier one can only be with the same partner, which has then ended its own.
func (r *Replica) bind(now mono.Time, entry Position, voters Voters) {
	r.pair = pair{
		entry: entry, voters: voters, partner: (^(voters &^ (1 << r.cfg.Index))).missing(),
		boundUntil: now.Add(pairingLimit), doubt: doubt{upTo: r.log.last().Index},
	}
	r.pair.incarnation = r.state.Incarnations[r.pair.partner]
	r.setStanding(voters.missing(), pb.ConfChangeAddLearnerNode)
}

// inherit binds a suspect whose partner holds a pledge of its previous life.
func (r *Replica) inherit(now mono.Time, entry Position, partner int) {
	if entry != r.pair.entry {
		r.logged = 1<<r.cfg.Index | 1<<partner
		r.bind(now, entry, r.logged)
		r.pair.inherited, r.pair.boundUntil = true, now.Add(bindingTerm)
	}
}

func (r *Replica) unbind(now mono.Time) {
	p := &r.pair
	if p.heldUntil != 0 {
		r.cfg.Log.Info("all three replicas vote again", "released", now < p.boundUntil)
	}
	p.boundUntil, p.heldUntil = 0, 0
	// The partner may have given itself a forwarding lease just now.
	r.peers[p.partner].follower.permits = []permit{{0, now.Add(ForwardLease + driftMargin)}}
	r.setStanding(p.voters.missing(), pb.ConfChangeAddNode)
}

// shuns reports whether a binding forbids a Raft message from that replica. Raft itself discounts a learner's replies.
func (r *Replica) shuns(from int, m *pb.Message) bool {
	return !r.voters().Has(from) && !raft.IsResponseMsg(m.GetType())
}

// pledgeOf returns the entry under which this replica holds a pledge of another, or zero.
func (r *Replica) pledgeOf(now mono.Time, index int) Position {
	if index != r.pair.partner || now >= r.pair.heldUntil || r.outlivesPartner(index) {
		return Position{}
	}
	return r.pair.entry
}

// runPair ends a binding that has run out, renews the partner's pledge, and forwards on the strength of it.
func (r *Replica) runPair(now mono.Time) (next mono.Time) {
	p := &r.pair
	if p.bound() && now >= p.boundUntil {
		r.unbind(now)
	}
	switch {
	case !p.bound():
		return mono.Never
	case r.recovery != nil, !p.inherited && r.commit < p.entry.Index:
		return p.boundUntil // the partner may lack the entry yet, and would refuse for good
	case now < p.askAt:
		return min(p.askAt, p.boundUntil)
	}
	p.askAt = now.Add(heartbeat)
	request := &pledge{p.entry, pledgeAsk, r.stamp(now)}
	if !r.hasQuorum(now) { // a working leader takes the third back by itself
		r.send(p.voters.missing(), false, request, 0) // only a third that can vote replies
	}
	if p.leaving {
		request.step = pledgeLeave
	}
	r.send(p.partner, false, request, 0)
	if now < p.heldUntil {
		r.commitOrphans(now)
		until := now.Add(min(ForwardLease, PairLease-r.standstill(now)))
		r.lease.offer(permit{max(r.commit, min(p.doubt.upTo, r.log.last().Index)), until})
	}
	return min(p.askAt, p.boundUntil)
}

func (r *Replica) receivePledge(now mono.Time, from int, m *pledge) {
	if r.outlivesPartner(from) {
		return
	}
	p := &r.pair
	current := p.bound() && m.entry == p.entry
	partner := current && from == p.partner
	if partner && m.step == pledgeLeave {
		p.waived, p.heldUntil = true, 0
		p.leave(now)
	}
	pledging := partner && !p.waived
	switch m.step {
	case pledgeAsk, pledgeLeave:
		switch {
		case pledging && now < p.pledgeFrom:
		case pledging:
			p.boundUntil = now.Add(bindingTerm)
			r.send(from, false, &pledge{m.entry, pledgeGive, m.asked - min(m.asked-1, stamp(r.standstill(now)))}, 0)
		case partner, r.recovery == nil: // any other suspect may have yet to inherit
			r.send(from, false, &pledge{m.entry, pledgeRelease, m.asked}, 0)
		}
	case pledgeGive:
		if pledging && now >= p.pledgeFrom && m.asked <= r.stamp(now) {
			if p.heldUntil == 0 {
				r.cfg.Log.Warn("a silent replica has been voted out", "replica", p.voters.missing())
			}
			p.boundUntil, p.heldUntil = now.Add(bindingTerm), max(p.heldUntil, r.timeOf(m.asked).Add(PairLease))
		}
	case pledgeRelease:
		if partner {
			r.unbind(now)
		} else if current {
			p.leave(now)
		}
	}
}
