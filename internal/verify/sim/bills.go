package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// This file compares each subscriber's bill and balance with what the last receivers took.

// How much of a phone's own traffic may go wrong, each time that something happens on its own path.
const (
	unbilledPerLoss    = second   // the phone is switched off, or a majority of a shard dies
	unbilledPerGateway = 100 * ms // a gateway dies
	overspentPerDeath  = 100 * ms // any node dies
)

// books is one subscriber's bytes.
type books struct {
	up, down tally
	balances map[session.Version]*balance // by credit version
	prepaid  *balance                     // the latest
	settled  time.Duration                // since when the operator has left that one alone; never while it awaits an answer
	deaths   []time.Duration              // of nodes that carried it
	losses   int                          // of majorities that carried it
	unsaved  []period                     // in which a shard carried it with no quorum, before a node of that shard died
}

type period struct{ from, to time.Duration }

// tally is one direction.
type tally struct {
	taken, billed uint64
	// stranded is the bytes of such packets. Their sender may be billed for each once, since they have crossed N3, and need not be.
	stranded   uint64
	deliveries []delivery
}

// delivery is a packet that its last receiver took.
type delivery struct {
	packet   int // its number
	at       time.Duration
	bytes    uint64
	receiver *counter
	sender   *counter    // nil for downlink
	by       *subscriber // nil for a gateway
}

// phoneWasLost reports whether a phone at either end has been switched off since.
func (d delivery) phoneWasLost() bool {
	return d.sender != nil && d.sender.lostAt != 0 || d.by != nil && d.receiver.lostAt != 0
}

// counter is a party that counts what it takes: a phone, or one life of a gateway.
type counter struct {
	name     string
	lostAt   time.Duration // when it was switched off or died, or zero
	unbilled time.Duration // how much of its traffic may be lost with it
	lastRan  time.Duration // if it died with an edge: when that much of the edge's running time began, which leaves out stalls
	fences   map[origin]session.Epoch
}

// origin is a subscriber on one address.
type origin struct {
	sub     *subscriber
	address session.Address
}

// balance is what the operator has paid in under one credit version, what has been billed to it, and what was surely delivered under it.
type balance struct {
	paid, billed, delivered uint64
	bought                  tally                  // the packets of delivered
	toLiars                 map[*subscriber]uint64 // of delivered, what each has taken since it split
}

func newCounter(name string, unbilled time.Duration) *counter {
	return &counter{name: name, unbilled: unbilled, fences: map[origin]session.Epoch{}}
}

func (t *tally) take(d delivery) {
	t.taken += d.bytes
	t.deliveries = append(t.deliveries, d)
}

// excused is how many bytes may go unbilled. A majority's death counts only beside that of a party that also knew them.
func (t *tally) excused(b *books) (bytes uint64) {
	lost := map[*counter]bool{}
	for _, d := range t.deliveries {
		for _, c := range []*counter{d.receiver, d.sender} {
			if c != nil && c.lostAt != 0 && !lost[c] {
				lost[c] = true
				its := func(d delivery) bool { return d.receiver == c || d.sender == c }
				last := t.busiest(c.lostAt, func(d delivery) bool { return its(d) && c.lastRan != 0 && d.at >= c.lastRan })
				bytes += max(t.busiest(c.unbilled, its), last)
			}
		}
	}
	if len(lost) == 0 {
		return 0
	}
	for _, d := range t.deliveries {
		if d.phoneWasLost() && slices.ContainsFunc(b.unsaved, func(p period) bool { return p.from <= d.at && d.at <= p.to }) {
			bytes += d.bytes
		}
	}
	return bytes + uint64(b.losses)*t.busiest(unbilledPerLoss, func(delivery) bool { return true })
}

// busiest returns the most bytes of some deliveries that fall within one span.
func (t *tally) busiest(span time.Duration, match func(delivery) bool) (most uint64) {
	counted := slices.DeleteFunc(slices.Clone(t.deliveries), func(d delivery) bool { return !match(d) })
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
func (b *books) noteChange(now time.Duration, ch admin.Change, r admin.Result) {
	if setsBalance(ch) {
		b.settled = now
	}
	switch {
	case r.Outcome != admin.Updated:
	case ch.Action == admin.SetBalance:
		b.prepaid = b.balance(r.Version)
		b.prepaid.paid = ch.Bytes
	case ch.Action == admin.TopUp:
		b.prepaid.paid += ch.Bytes
	}
}

func setsBalance(ch admin.Change) bool {
	return ch.Action == admin.SetBalance || ch.Action == admin.SetPostpaid || ch.Action == admin.Delete
}

func (b *books) balance(credit session.Version) *balance {
	if b.balances[credit] == nil {
		b.balances[credit] = &balance{toLiars: map[*subscriber]uint64{}}
	}
	return b.balances[credit]
}

// noteTaken books a packet to its sender and its receiver, either of which may be the far end.
func (w *world) noteTaken(p *packet, by *subscriber, c *counter) {
	d := delivery{packet: p.number, at: w.now, bytes: uint64(p.bytes), receiver: c, by: by}
	if by != nil {
		by.down.take(d)
		if c == by.handset.counter {
			by.spend(by.handset.stamp.Version, p, by)
		}
	}
	if s := p.from; s != nil {
		if d.sender = p.sender; by != nil { // the receipt takes the receiver's way
			s.carriedBy[by.handset.stamp.Node.Shard()] = true
		}
		if p.stranded {
			w.countedTwice(p)
			p.stranded = false
			s.up.stranded -= d.bytes
		}
		s.up.take(d)
		s.spend(p.version, p, by)
	}
}

// spend books a packet to the balance that its phone knew, unless a newer one may have been in force on its way.
func (s *subscriber) spend(known session.Version, p *packet, by *subscriber) {
	if b := s.balances[s.profiles[known].CreditVersion]; b != nil && b == s.prepaid && s.settled < p.sentAt {
		b.bought.take(delivery{packet: p.number, at: s.handset.w.now, bytes: uint64(p.bytes)})
		if b.delivered += uint64(p.bytes); by != nil && by.lies {
			b.toLiars[by] += uint64(p.bytes)
		}
	}
}

// checkBytes judges a metered record. Nothing excuses a bill for what was not delivered.
func (w *world) checkBytes(s *subscriber, u *session.Usage) {
	s.up.billed += u.UplinkBytes
	s.down.billed += u.DownlinkBytes
	if s.up.billed > s.up.taken+s.up.stranded || s.down.billed > s.down.taken {
		w.fail("usage_exactly_once", "%v is overbilled: %d up and %d down, where %d and %d were taken", u.IMSI, s.up.billed, s.down.billed, s.up.taken, s.down.taken)
	}
	s.balance(u.CreditVersion).billed += u.UplinkBytes + u.DownlinkBytes
}

// owed returns the least that a subscriber must be billed. A liar can deny what it took, but not what it sent.
func (s *subscriber) owed() (up, down uint64) {
	up, down = s.up.taken, s.down.taken
	if s.lies {
		down = 0
	}
	w := s.handset.w
	return up - min(up, s.up.excused(&s.books)+w.unproven(&s.up)), down - min(down, s.down.excused(&s.books)+w.unproven(&s.down))
}

// denied returns how much of what a balance bought was taken by a phone that had split, and is missing from that phone's own
// count. Nobody can tell those packets from ones that its radio lost, whose credit must go back to their sender. That is bug 218.
func (b *balance) denied() (bytes uint64) {
	for liar, taken := range b.toLiars {
		bytes += min(taken, liar.down.taken-liar.down.billed)
	}
	return bytes
}

// takenByLiars returns how much of what a balance bought was taken by a phone that had split. One half can call that lost, and the other give the home a receipt for it.
func (b *balance) takenByLiars() (bytes uint64) {
	for _, taken := range b.toLiars {
		bytes += taken
	}
	return bytes
}

// unbilled says whose bill lacks bytes that it owes.
func (w *world) unbilled() string {
	for _, s := range w.subscribers {
		if up, down := s.owed(); s.up.billed < up || s.down.billed < down {
			return fmt.Sprintf("%v is underbilled: %d up and %d down, where %d and %d were taken, and it owes at least %d and %d",
				s.sim.IMSI, s.up.billed, s.down.billed, s.up.taken, s.down.taken, up, down)
		}
	}
	return ""
}

// checkBalances demands that no honest phone's balance has bought more than was paid in, billed or not.
func (w *world) checkBalances(s *subscriber) {
	if s.lies {
		return
	}
	var allowed uint64
	for _, at := range s.deaths {
		for _, t := range []*tally{&s.up, &s.down} {
			allowed += t.busiest(overspentPerDeath, func(d delivery) bool { return (d.at - at).Abs() < second })
		}
	}
	for _, p := range s.profiles {
		if !p.Prepaid { // it has become postpaid, and its bytes are still billed under that credit version
			delete(s.balances, p.CreditVersion)
		}
	}
	for _, version := range slices.Sorted(maps.Keys(s.balances)) {
		b := *s.balances[version]
		b.delivered -= min(b.delivered, w.unproven(&b.bought)) // their credit may have come back
		overspent := &Violation{"revocation", w.now, fmt.Sprintf("%v has overspent balance %d, which was %d: %d bytes are billed and %d delivered; deaths allow %d more",
			s.sim.IMSI, version, b.paid, b.billed, b.delivered, allowed)}
		switch {
		case b.billed > b.paid+allowed+b.takenByLiars() || b.delivered > b.paid+allowed+b.denied():
			panic(overspent)
		case b.billed > b.paid+allowed:
			w.byLiar = overspent
		case b.delivered > b.paid+allowed:
			w.mark("bug 218: a liar has its sender overspend")
		}
	}
}

// noteDeath tells the books of each subscriber that a node may have been carrying. The node is still up.
func (w *world) noteDeath(n *node) {
	shard, up, unsaved := n.id.Shard(), 0, n.unsaved()
	for _, sibling := range w.nodesOfShard(shard) {
		if sibling.life != nil {
			up++
		}
	}
	for _, s := range w.subscribers {
		if slices.ContainsFunc(w.handsets, func(h *handset) bool { return h.sub == s && h.carriedBy(shard) }) {
			s.deaths = append(s.deaths, w.now)
		}
		if !s.carriedBy[shard] {
			continue
		}
		if s.unsaved = append(s.unsaved, unsaved...); up == w.topology.Replicas(shard)/2+1 {
			s.losses++
		}
	}
}

// commits follows a shard's log. One that carries traffic commits every second, so a longer pause shows that it had no quorum.
type commits struct {
	index uint64
	at    time.Duration
	// pauses are the latest that have ended, each less its first second. Between them the shard never had a quorum for long enough to save its readings.
	pauses []period
}

func (c *commits) note(now time.Duration, applied uint64) {
	if applied <= c.index {
		return
	}
	if now > c.at+unbilledPerLoss {
		c.pauses = c.unsaved(now)
	}
	c.index, c.at = applied, now
}

// unsaved returns the pauses that no whole second of quorum has followed, with the present one if there is any.
func (c *commits) unsaved(now time.Duration) (pauses []period) {
	paused, quorumUntil := now > c.at+unbilledPerLoss, now
	if paused {
		quorumUntil = c.at
	}
	if len(c.pauses) > 0 && quorumUntil < c.pauses[len(c.pauses)-1].to+unbilledPerLoss {
		pauses = slices.Clone(c.pauses)
	}
	if paused {
		pauses = append(pauses, period{c.at + unbilledPerLoss, now})
	}
	return pauses
}

// unsaved returns when a node may have forwarded, with no quorum, traffic that its shard has not logged since.
func (n *node) unsaved() (periods []period) {
	const forwardsAlone, forwardsInAPair = 3 * second, 23 * second
	const lateCommit = 200 * ms // a pause that short may be no loss of quorum
	c, most := n.commits(), forwardsAlone
	if len(n.status().VotedOut) > 0 {
		most = forwardsInAPair
	}
	for _, p := range slices.Backward(c.unsaved(n.w.now)) { // the limit is on their sum
		if p.to-p.from >= lateCommit { // the quorum may have gone just after the last commit, whose readings were already old
			p.from -= unbilledPerLoss
		}
		span := min(p.to-p.from, most)
		if span > 0 {
			periods = append(periods, period{p.from, p.from + span})
		}
		most -= span
	}
	return periods
}

func (n *node) commits() *commits { return &n.w.nodeByID[n.id.Shard().Node(0)].shardCommits }

// carriedBy reports whether a shard is the phone's core, or was when the phone was switched off a moment ago.
func (h *handset) carriedBy(shard session.ShardID) bool {
	return h.stamp.Node.Shard() == shard && (h.counter.lostAt == 0 || h.w.now-h.counter.lostAt < unbilledPerLoss)
}

// noteGatewayDeath does the same for the subscribers whose packets a gateway has taken.
func (w *world) noteGatewayDeath(c *counter) {
	c.lostAt = w.now
	for _, s := range w.subscribers {
		if slices.ContainsFunc(s.up.deliveries, func(d delivery) bool { return d.receiver == c }) {
			s.deaths = append(s.deaths, w.now)
		}
	}
}
