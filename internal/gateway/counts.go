package gateway

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
)

const (
	batchEvery = 500 * time.Millisecond
	// A batch that is not logged is repeated as often, and then ever more slowly, by up to maxDoublings.
	maxDoublings = 2
	// A batch that has waited for lateAfter says how old its counts are, so that their records are dated rightly.
	lateAfter = 3 * time.Second
)

// messenger is the mesh.
type messenger interface {
	Pick(now mono.Time, id session.ShardID, preferred int) session.NodeID
	Send(now mono.Time, to session.NodeID, lane mesh.Lane, msg []byte)
}

// counts takes a gateway's running counts to the subscribers' homes, and repeats each batch until it is logged.
// A home that is out of reach costs one entry and some steps for each of its sessions, and loses nothing.
type counts struct {
	messenger messenger
	issuers   federation.Issuers
	slate     slate
	steps     int           // of all the waiting tallies
	homes     []*homeCounts // in order of first use
	byShard   map[session.ShardID]*homeCounts
	number    uint64 // of the last batch. It begins at random, so that an answer to an earlier process matches none.

	mirrors    bool // it has a sibling
	unmirrored []*tally
	kept       []*keptMirror // its siblings' counts
}

// homeCounts is what one home shard has yet to log.
type homeCounts struct {
	shard   session.ShardID
	waiting []*tally // oldest first
	batchAt mono.Time

	inFlight *peer.Receipts
	sibling  session.NodeID // whose counts are in it, or zero for this node's
	sent     []*tally       // in it
	values   []step         // of its counts
	roseAt   mono.Time      // of its oldest tally
	number   uint64
	repeats  int
	repeatAt mono.Time
	replica  int // that last answered

	asked   uint64 // the number of its latest peer.Reckon
	askedAt mono.Time
}

func newCounts(random uint64, m messenger) *counts {
	return &counts{number: random, messenger: m, byShard: map[session.ShardID]*homeCounts{}}
}

// raise counts bytes that have been delivered.
func (c *counts) raise(now mono.Time, t *tally, bytes uint64) {
	c.keepStep(now, t)
	t.Taken += bytes
	c.add(now, t)
}

// add has a tally that has risen sent to its home, which must be a ground shard.
func (c *counts) add(now mono.Time, t *tally) {
	t.lastAt = now
	t.slot = c.slate.write(t.slot, t, t.present())
	c.unmirror(t)
	if t.waiting {
		return
	}
	h := c.homeOf(t)
	t.waiting, t.home, t.roseAt, h.waiting = true, h.shard, now, append(h.waiting, t)
}

func (c *counts) homeOf(t *tally) *homeCounts { return c.home(c.issuers.Of(t.session)) }

// forget has the counts that wait for a shard which is no home go to their issuer: a removed home's heir, or a taker that was not known yet.
// A count may be sent any number of times.
func (c *counts) forget(gone func(session.ShardID) bool) {
	for _, h := range slices.Clone(c.homes) {
		if !gone(h.shard) {
			continue
		}
		unlogged := slices.DeleteFunc(slices.Clone(h.sent), func(t *tally) bool { return t.waiting })
		for _, t := range append(unlogged, h.waiting...) {
			heir := c.homeOf(t)
			t.waiting, t.home, heir.waiting = true, heir.shard, append(heir.waiting, t)
			t.slot = c.slate.write(t.slot, t, t.present())
			c.unmirror(t)
		}
		c.endBatch(h)
		delete(c.byShard, h.shard)
	}
	c.homes = slices.DeleteFunc(c.homes, func(h *homeCounts) bool { return gone(h.shard) })
}

func (c *counts) home(shard session.ShardID) *homeCounts {
	h := c.byShard[shard]
	if h == nil {
		h = &homeCounts{shard: shard}
		c.byShard[shard], c.homes = h, append(c.homes, h)
	}
	return h
}

// hurry has each home's next batch cut as soon as the last is logged, with what it keeps for its siblings.
func (c *counts) hurry() {
	for _, r := range c.kept {
		c.handInAll(r)
	}
	for _, h := range c.homes {
		h.batchAt = 0
	}
}

// receive takes a message from a node.
func (c *counts) receive(now mono.Time, from session.NodeID, message wire.Coder) {
	switch m := message.(type) {
	case *peer.Logged:
		if h := c.byShard[from.Shard()]; h != nil && m.Number == h.number {
			c.endBatch(h)
			h.replica = from.Replica()
		}
	case *peer.Reckon:
		c.reckon(now, from, m)
	}
}

// endBatch forgets a home's batch, and takes its counts off the slate.
func (c *counts) endBatch(h *homeCounts) {
	for _, value := range h.values {
		c.slate.erase(value.slot)
	}
	h.inFlight, h.sent, h.values = nil, nil, nil
}

// reckon answers a home that has logged all that was counted when it first asked, here or in a sibling's mirror. The home repeats its request until then.
func (c *counts) reckon(now mono.Time, from session.NodeID, m *peer.Reckon) {
	h := c.home(from.Shard())
	if h.asked != m.Number {
		h.asked, h.askedAt = m.Number, now
	}
	if min(h.unloggedSince(), c.keptSince(h.shard)) > h.askedAt {
		c.messenger.Send(now, from, mesh.Bulk, peer.GatewayMessage(&peer.Reckoned{Number: m.Number}))
	}
}

// flush sends what is due, and returns when to call it again.
func (c *counts) flush(now mono.Time, latest frame.Incarnation) mono.Time {
	next := mono.Never
	for _, h := range c.homes {
		if h.inFlight == nil && len(h.waiting) > 0 && now >= h.batchAt {
			c.number++
			c.cut(now, h, &peer.Receipts{Number: c.number, Latest: latest})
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

// cut fills a batch with the oldest entries, which are all one node's.
func (c *counts) cut(now mono.Time, h *homeCounts, batch *peer.Receipts) {
	tallies, first := 0, h.waiting[0]
	if h.sibling = 0; first.foreign {
		h.sibling = first.By.Gateway()
	}
	for _, t := range h.waiting {
		if len(batch.Uplinks)+len(t.pastSteps()) >= peer.MaxUplinks || t.By.Gateway() != first.By.Gateway() {
			break
		}
		for _, s := range t.pastSteps() {
			h.enter(batch, t, s)
		}
		present := t.present()
		if t.unwritten == 0 {
			present.slot, t.slot = t.slot, 0
		} else {
			present.slot = c.slate.write(0, t, present)
		}
		h.enter(batch, t, present)
		c.steps -= len(t.pastSteps())
		t.waiting, t.steps = false, nil
		tallies++
	}
	h.sent, h.waiting, h.roseAt = h.waiting[:tallies], h.waiting[tallies:], h.waiting[0].roseAt
	h.inFlight, h.number, h.repeats, h.repeatAt = batch, batch.Number, 0, now
	if len(h.waiting) == 0 {
		h.waiting, h.batchAt = nil, now.Add(batchEvery)
	}
}

// enter adds one value of a tally to a batch.
func (h *homeCounts) enter(batch *peer.Receipts, t *tally, s step) {
	batch.Uplinks = append(batch.Uplinks, t.uplink(h.shard, batch.Latest, s))
	h.values = append(h.values, s)
}

// send tries the replicas in turn, since one that is heard may have no way to its leader.
func (c *counts) send(now mono.Time, h *homeCounts) {
	to := c.messenger.Pick(now, h.shard, h.replica+h.repeats)
	var batch wire.Coder = h.inFlight
	switch {
	case h.sibling != 0:
		batch = &peer.SiblingReceipts{LateReceipts: *h.withAges(now), Of: h.sibling}
	case now.Sub(h.roseAt) >= lateAfter:
		batch = h.withAges(now)
	}
	c.messenger.Send(now, to, mesh.Bulk, peer.GatewayMessage(batch))
	h.repeatAt = now.Add(batchEvery << min(h.repeats, maxDoublings))
	h.repeats++
}

func (h *homeCounts) withAges(now mono.Time) *peer.LateReceipts {
	late := &peer.LateReceipts{Receipts: *h.inFlight, AgesS: make([]uint32, len(h.values))}
	for i, value := range h.values {
		late.AgesS[i] = uint32(now.Sub(value.at) / time.Second)
	}
	return late
}

// unloggedSince returns when the oldest rise came that a home has yet to log, or mono.Never.
func (c *counts) unloggedSince() mono.Time {
	since := mono.Never
	for _, h := range c.homes {
		since = min(since, h.unloggedSince())
	}
	return since
}

func (h *homeCounts) unloggedSince() mono.Time {
	since := mono.Never
	if h.inFlight != nil {
		since = h.roseAt
	}
	if len(h.waiting) > 0 {
		since = min(since, h.waiting[0].roseAt)
	}
	return since
}

// saved reports whether the homes have logged every tally that add was given.
func (c *counts) saved() bool { return c.unloggedSince() == mono.Never }
