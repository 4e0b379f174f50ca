package home

import (
	"math/bits"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// This file chooses the anchor of a new session.
//
// Phones that attach at one shard go on to move together, and their frames share datagrams only if they share an
// anchor. Every further anchor costs each of their nodes more datagrams in every turn. So a shard's phones get one
// anchor until that is near its capacity, and then the next that has room. If none has, the anchors are kept level.
// Each home shard fills its own share of an anchor, so the sums come out right with no word between homes.
//
// The leader chooses, and logs its choice. A replica only obeys, so the rule can change without changing any log.

const (
	// anchorSessions is near an anchor's capacity: with one in ten in a call, it has room for a dead node.
	anchorSessions = 60_000
	// Past that it takes no more than the mean, one part in shareMargin more, and shareSlack sessions.
	shareMargin = 20
	shareSlack  = 16
	// goldenStep is 2^64 divided by the golden ratio. Its multiples spread any run of planes evenly round the anchors.
	goldenStep = 0x9e3779b97f4a7c15
)

// Placed is an Authenticated with the anchor that the leader has chosen, in case it needs a new address.
type Placed struct {
	Authenticated
	Anchor session.ShardID
}

// Code implements wire.Coder.
func (p *Placed) Code(c *wire.Codec) {
	p.Authenticated.Code(c)
	wire.Int(c, &p.Anchor)
}

// Placed applies the command. A request that has to wait for an earlier session loses the choice.
func (mb *mobility) Placed(p *Placed, unixMs int64) {
	mb.addresses.prefer(p.Anchor)
	mb.Authenticated(&p.Authenticated, unixMs)
	mb.addresses.prefer(0)
}

// place returns the command to log for a request. It counts a choice as a session until Placed is called.
func (l *Leader) place(command wire.Coder) wire.Coder {
	a, isAttach := command.(*Authenticated)
	if !isAttach {
		return command
	}
	anchor := l.chooseAnchor(l.state.subscribers.at(a.Row), a.Shard)
	if anchor == 0 {
		return command
	}
	l.anchorClock(anchor).placing++
	return &Placed{*a, anchor}
}

// Placed notes that a choice has been applied.
func (l *Leader) Placed(p *Placed) {
	c := l.anchorClock(p.Anchor)
	c.placing = max(c.placing-1, 0) // it may be an earlier leader's
}

// chooseAnchor returns zero if every anchor that the subscriber may use is silent or full.
func (l *Leader) chooseAnchor(sub *subscriber, at session.ShardID) session.ShardID {
	s, shares := l.state, l.state.Addresses.shares
	load := func(i int) int { return shares[i].held() + l.anchorClock(shares[i].anchor).placing }
	usable := func(i int) bool {
		return s.Addresses.mayAnchorAt(sub, shares[i].anchor) && !s.Addresses.silent[shares[i].anchor] && load(i) < shares[i].size
	}
	var sum, count int
	for i := range shares {
		switch {
		case !usable(i):
		case shares[i].anchor == at: // its packets then cross no link
			return at
		default:
			sum, count = sum+load(i), count+1
		}
	}
	// All homes agree on a shard's first anchor, and a core's shards have different ones.
	first, _ := bits.Mul64(uint64(at.Core())*goldenStep, uint64(len(shares)))
	for step := range shares {
		i := (int(first) + at.Index() + step) % len(shares)
		if usable(i) && (load(i) < shares[i].sessions() || load(i) <= (sum+sum/shareMargin)/count+shareSlack) {
			return shares[i].anchor
		}
	}
	return 0
}

// sessions returns this home's part of anchorSessions, which is as its part of the anchor's addresses.
func (a *anchorShare) sessions() int { return anchorSessions * a.size / a.anchored }
