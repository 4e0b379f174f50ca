package home

import (
	"math/bits"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// This file chooses the anchor of a new session.
//
// Phones that attach at one shard go on to move together, and their frames share datagrams only if they share an
// anchor. But a plane may have many times the calls of another, and an address cannot be moved when that shows.
// So a plane's shard deals its sessions to a few anchors, and an anchor that has more than its share is passed over.
// Each home shard levels its own sessions, so the sums are level with no word between homes.
// None of that begins until there are more sessions than one anchor carries with ease.
//
// The leader chooses, and logs its choice. A replica only obeys, so the rule can change without changing any log.

const (
	// mostAnchors is how many anchors one shard deals its sessions to: this many, or half of all if that is fewer.
	mostAnchors = 4
	// An anchor's share is the mean, one part in shareMargin more, and shareSlack sessions.
	shareMargin = 20
	shareSlack  = 16
	// One anchor carries lightLoad sessions with ease, even if all are in calls. Each home has an equal part of that.
	lightLoad = 2048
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

// Placed applies the command. A claim that has to wait for an earlier session loses the choice.
func (s *State) Placed(p *Placed, unixMs int64) {
	s.chosenAnchor = p.Anchor
	s.Authenticated(&p.Authenticated, unixMs)
	s.chosenAnchor = 0
}

// place returns the command to log for a claim. It counts a choice as a session until Placed is called.
func (l *Leader) place(command wire.Coder) wire.Coder {
	a, isAttach := command.(*Authenticated)
	if !isAttach {
		return command
	}
	anchor := l.chooseAnchor(l.state.subscribers.at(a.Row), a.Shard, a.ID)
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
func (l *Leader) chooseAnchor(sub *subscriber, at session.ShardID, id session.ID) session.ShardID {
	s, anchors := l.state, l.state.grounds.GroundShards
	load := func(i int) int { return int(s.pools[i].held) + l.anchorClock(anchors[i]).placing }
	usable := func(i int) bool {
		return sub.mayAnchorAt(anchors[i]) && !s.silent[anchors[i]] && load(i) < int(s.pools[i].Size)
	}
	var sum, count int
	for i, anchor := range anchors {
		switch {
		case !usable(i):
		case anchor == at: // its packets then cross no link
			return anchor
		default:
			sum, count = sum+load(i), count+1
		}
	}
	if i := firstAnchor(at, 0, len(anchors)); usable(i) && sum < lightLoad/len(anchors) {
		return anchors[i]
	}
	first := firstAnchor(at, id, len(anchors))
	for step := range anchors {
		i := (first + step) % len(anchors)
		if usable(i) && load(i) <= (sum+sum/shareMargin)/count+shareSlack {
			return anchors[i]
		}
	}
	return 0
}

// firstAnchor returns the index of the anchor that a session gets unless that one has too many. All homes agree on a shard's anchors.
func firstAnchor(at session.ShardID, id session.ID, anchors int) int {
	width := uint64(min(mostAnchors, (anchors+1)/2))
	start, _ := bits.Mul64(uint64(at.Core())*goldenStep, uint64(anchors))
	within, _ := bits.Mul64(uint64(id)*goldenStep, width)
	return int((start + uint64(at.Index())*width + within) % uint64(anchors))
}
