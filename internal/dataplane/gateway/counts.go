package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/peer"
)

const (
	batchEvery = 500 * time.Millisecond
	// Repeats slow down, by up to maxDoublings.
	repeatAfter  = 600 * time.Millisecond
	maxDoublings = 2
)

// messenger is the mesh.
type messenger interface {
	Pick(now mono.Time, id session.ShardID, preferred int) session.NodeID
	Send(now mono.Time, to session.NodeID, lane mesh.Lane, msg []byte)
}

// counts takes the uplink that a gateway has delivered to the subscribers' homes.
//
// Each home gets numbered batches, one at a time, and applies each number once. A batch
// never changes once it is sent. Bytes counted meanwhile merge by account, so a home that
// is out of reach costs one entry for each of its sessions, and loses nothing.
type counts struct {
	boot      uint64
	messenger messenger
	homes     []*homeCounts // in order of first use
	byShard   map[session.ShardID]*homeCounts
}

// homeCounts is what one home shard has yet to log.
type homeCounts struct {
	shard   session.ShardID
	waiting []peer.Uplink           // oldest first
	place   map[session.Account]int // in waiting, plus batched
	batched int                     // how many entries have left waiting
	batchAt mono.Time

	number   uint64 // of the batch in flight, or else of the next
	inFlight []byte
	repeats  int
	repeatAt mono.Time
	replica  int // that last answered
}

// newCounts starts an incarnation. boot must differ from that of every other.
func newCounts(boot uint64, m messenger) *counts {
	return &counts{boot: boot, messenger: m, byShard: map[session.ShardID]*homeCounts{}}
}

// add counts bytes that were delivered under an epoch. The account's home must be a ground shard.
func (c *counts) add(a session.Account, e session.Epoch, bytes uint64) {
	if bytes == 0 {
		return
	}
	h := c.byShard[a.Session.Home()]
	if h == nil {
		h = &homeCounts{shard: a.Session.Home(), place: map[session.Account]int{}}
		c.byShard[h.shard], c.homes = h, append(c.homes, h)
	}
	place, found := h.place[a]
	if !found {
		place = h.batched + len(h.waiting)
		h.place[a] = place
		h.waiting = append(h.waiting, peer.Uplink{Serial: a.Session.Serial(), Credit: a.Credit})
	}
	u := &h.waiting[place-h.batched]
	u.Epoch, u.Bytes = max(u.Epoch, e), u.Bytes+bytes
}

// hurry has a home's next batch cut as soon as the last is logged.
func (c *counts) hurry(home session.ShardID) {
	h := c.byShard[home]
	if h != nil {
		h.batchAt = 0
	}
}

// receive takes a message from a node.
func (c *counts) receive(now mono.Time, from session.NodeID, msg []byte) {
	h := c.byShard[from.Shard()]
	switch m := peer.ReadGatewayMessage(msg).(type) {
	case *peer.Logged:
		if h != nil && h.inFlight != nil && m.Boot == c.boot && m.Number == h.number {
			h.inFlight, h.replica = nil, from.Replica()
			h.number++
		}
	case *peer.Poll:
		answer := &peer.Polled{Round: m.Round, Boot: c.boot}
		if h != nil {
			answer.End = h.end()
		}
		c.messenger.Send(now, from, mesh.Urgent, peer.GatewayMessage(answer))
	}
}

// end returns the number of batches that will have been logged when all that is counted now has been.
func (h *homeCounts) end() uint64 {
	end := h.number + uint64((len(h.waiting)+peer.MaxUplinks-1)/peer.MaxUplinks)
	if h.inFlight != nil {
		end++
	}
	return end
}

// flush sends what is due, and returns when to call it again.
func (c *counts) flush(now mono.Time) mono.Time {
	next := mono.Never
	for _, h := range c.homes {
		if h.inFlight == nil && len(h.waiting) > 0 && now >= h.batchAt {
			h.cut(now, c.boot)
		}
		if h.inFlight != nil && now >= h.repeatAt {
			c.send(now, h)
		}
		switch {
		case h.inFlight != nil:
			next = min(next, h.repeatAt)
		case len(h.waiting) > 0:
			next = min(next, h.batchAt)
		}
	}
	return next
}

// cut makes the next batch of the oldest entries.
func (h *homeCounts) cut(now mono.Time, boot uint64) {
	batch := h.waiting[:min(len(h.waiting), peer.MaxUplinks)]
	for _, u := range batch {
		delete(h.place, session.Account{Session: session.NewID(h.shard, u.Serial), Credit: u.Credit})
	}
	h.inFlight = peer.GatewayMessage(&peer.Delivered{Boot: boot, Number: h.number, Uplinks: batch})
	h.waiting, h.batched = h.waiting[len(batch):], h.batched+len(batch)
	h.repeats, h.repeatAt = 0, now
	if len(h.waiting) == 0 {
		h.batchAt = now.Add(batchEvery)
	}
}

// send tries the replicas in turn, since one that is heard may have no way to its leader.
func (c *counts) send(now mono.Time, h *homeCounts) {
	to := c.messenger.Pick(now, h.shard, h.replica+h.repeats)
	c.messenger.Send(now, to, mesh.Bulk, h.inFlight)
	h.repeatAt = now.Add(repeatAfter << min(h.repeats, maxDoublings))
	h.repeats++
}

// saved reports whether the homes have logged every byte that add was given.
func (c *counts) saved() bool {
	for _, h := range c.homes {
		if h.inFlight != nil || len(h.waiting) > 0 {
			return false
		}
	}
	return true
}
