package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"baton/internal/dataplane/servingpath"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// This file compares each subscriber's bill with what the last receivers took.

const (
	// unbilledPerLoss is how much of a phone's traffic may go unbilled when a party that counts it is lost.
	unbilledPerLoss = second
	// unsavedFor is how long only a phone and its two replicas know of its downlink.
	unsavedFor = servingpath.SaveEvery + second
	// overspentPerDeath is how much may be delivered beyond a balance when a node that carries the phone dies.
	overspentPerDeath = 100 * ms
)

// books is one subscriber's bytes.
type books struct {
	up, down tally
	// radioedBytes is the downlink that cores have sent it, each packet once. The radio may have lost some.
	radioedBytes uint64
	balances     map[session.Version]*balance // by credit version
	prepaid      *balance                     // the latest
	deaths       []time.Duration              // of nodes that carried it
}

// tally is one direction.
type tally struct {
	taken, billed uint64
	deliveries    []delivery
}

// delivery is a packet that its last receiver took.
type delivery struct {
	at       time.Duration
	bytes    uint64
	counters [2]*counter // its receiver and, between phones, its sender
}

// counter is a party that counts what it takes: a phone, or one life of a gateway.
type counter struct {
	name   string
	lostAt time.Duration // when it was switched off or died, or zero
	fences map[origin]session.Epoch

	// For a phone: when the replicas that held its reports died, and when a report last may not have got through.
	deaths    []time.Duration
	unheardAt time.Duration
	// For a gateway: when each home first logged each of its batches, and whether it died amid other faults.
	logged     map[session.ShardID][]time.Duration
	amidFaults bool
}

// origin is a subscriber on one address.
type origin struct {
	sub     *subscriber
	address session.Address
}

// balance is what the operator has paid in under one credit version, and what has been billed to it.
type balance struct{ paid, billed uint64 }

func newCounter(name string) *counter {
	return &counter{name: name, logged: map[session.ShardID][]time.Duration{}, fences: map[origin]session.Epoch{}}
}

func (t *tally) take(at time.Duration, bytes int, by, sender *counter) {
	t.taken += uint64(bytes)
	t.deliveries = append(t.deliveries, delivery{at, uint64(bytes), [2]*counter{by, sender}})
}

func (t *tally) bytesWhere(match func(delivery) bool) (bytes uint64) {
	for _, d := range t.deliveries {
		if match(d) {
			bytes += d.bytes
		}
	}
	return bytes
}

// owed is all that was taken, less what only parties that have been lost knew of. No death of nodes alone excuses any.
func (t *tally) owed(home session.ShardID) uint64 {
	owed, excused := t.taken, map[*counter]bool{}
	for _, d := range t.deliveries {
		for _, c := range d.counters {
			if c != nil && c.lostAt != 0 && !excused[c] {
				excused[c] = true
				owed -= min(owed, t.lostWith(c, home))
			}
		}
	}
	return owed
}

// lostWith returns the most that can have been lost with a counter.
func (t *tally) lostWith(c *counter, home session.ShardID) uint64 {
	near := func(at time.Duration) bool { return at != 0 && (at-c.lostAt).Abs() < unsavedFor }
	deaths := slices.DeleteFunc(slices.Clone(c.deaths), func(at time.Duration) bool { return !near(at) })
	switch {
	case c.amidFaults:
		// A batch is cut once the one before it is logged, so the last that was logged has all until then.
		var savedUpTo time.Duration
		batches := c.logged[home]
		if len(batches) > 1 {
			savedUpTo = batches[len(batches)-2] - unbilledPerLoss
		}
		return t.bytesWhere(func(d delivery) bool { return d.counters[0] == c && d.at > savedUpTo })
	case near(c.unheardAt) || len(deaths) >= session.Legs:
		return t.busiest(c, unsavedFor)
	}
	return t.busiest(c, unbilledPerLoss)
}

// busiest returns the most bytes that a counter counted within a span.
func (t *tally) busiest(c *counter, span time.Duration) (most uint64) {
	counted := slices.DeleteFunc(slices.Clone(t.deliveries), func(d delivery) bool { return !slices.Contains(d.counters[:], c) })
	var bytes uint64
	first := 0
	for _, d := range counted {
		for ; counted[first].at < d.at-span; first++ {
			bytes -= counted[first].bytes
		}
		bytes += d.bytes
		most = max(most, bytes)
	}
	return most
}

// noteChange follows the operator's payments.
func (b *books) noteChange(ch admin.Change, r admin.Result) {
	switch {
	case r.Outcome != admin.Updated:
	case ch.Action == admin.SetBalance:
		b.prepaid = b.balance(r.Version)
		b.prepaid.paid = ch.Bytes
	case ch.Action == admin.TopUp:
		b.prepaid.paid += ch.Bytes
	}
}

func (b *books) balance(credit session.Version) *balance {
	if b.balances[credit] == nil {
		b.balances[credit] = &balance{}
	}
	return b.balances[credit]
}

// checkBytes judges a metered record. No fault excuses a bill for what was never delivered, unless the radio lost it.
func (w *world) checkBytes(s *subscriber, u *session.Usage) {
	s.up.billed += u.UplinkBytes
	s.down.billed += u.DownlinkBytes
	if s.up.billed > s.up.taken || s.down.billed > s.radioedBytes {
		w.fail("usage_exactly_once", "%v is billed %d up and %d down; %d were taken up, and %d sent down", u.IMSI, s.up.billed, s.down.billed, s.up.taken, s.radioedBytes)
	}
	s.balance(u.CreditVersion).billed += u.UplinkBytes + u.DownlinkBytes
}

// unbilled says whose bill lacks bytes that it owes.
func (w *world) unbilled() string {
	for _, s := range w.subscribers {
		if s.up.billed < s.up.owed(s.home) || s.down.billed < s.down.owed(s.home) {
			return fmt.Sprintf("%v is billed %d up and %d down; %d and %d were taken, and it owes at least %d and %d",
				s.sim.IMSI, s.up.billed, s.down.billed, s.up.taken, s.down.taken, s.up.owed(s.home), s.down.owed(s.home))
		}
	}
	return ""
}

// checkBalances demands that no balance has bought more than was paid in.
func (w *world) checkBalances(s *subscriber) {
	excused := func(d delivery) bool {
		return slices.ContainsFunc(s.deaths, func(at time.Duration) bool { return d.at <= at && d.at > at-overspentPerDeath })
	}
	allowed := s.up.bytesWhere(excused) + s.down.bytesWhere(excused)
	for _, p := range s.profiles {
		if !p.Prepaid { // it has become postpaid, and its bytes are still billed under that credit version
			delete(s.balances, p.CreditVersion)
		}
	}
	for _, version := range slices.Sorted(maps.Keys(s.balances)) {
		b := s.balances[version]
		if b.billed > b.paid+allowed {
			w.fail("revocation", "%v has used %d bytes of balance %d, which was %d; deaths allow %d more", s.sim.IMSI, b.billed, version, b.paid, allowed)
		}
	}
}

// noteDeath tells the books of each subscriber that a node may have been carrying.
func (w *world) noteDeath(n *node) {
	shard := n.id.Shard()
	for _, s := range w.subscribers {
		if s.handset.stamp.Node.Shard() == shard {
			s.deaths = append(s.deaths, w.now)
		}
	}
	for _, h := range w.handsets {
		sentAt, sent := h.sentAt[shard]
		if sent && w.now-sentAt < unsavedFor {
			for range max(session.Legs+1-w.topology.Replicas(shard), 1) { // the only replica counts as both
				h.counter.deaths = append(h.counter.deaths, w.now)
			}
		}
	}
}

// noteLogged follows a home's acknowledgements to a gateway.
func (g *gatewayNode) noteLogged(home session.ShardID, msg []byte) {
	m, ok := peer.ReadGatewayMessage(msg).(*peer.Logged)
	if ok && g.gateway != nil && int(m.Number) == len(g.counter.logged[home]) {
		g.counter.logged[home] = append(g.counter.logged[home], g.w.now)
	}
}
