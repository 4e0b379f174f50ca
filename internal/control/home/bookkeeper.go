package home

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/control/billing"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

const (
	// countsSavedAfter is how long a byte may take to reach a log or a gateway's batch:
	// a second in the phone, ten in the replica, and a margin.
	countsSavedAfter = 12 * time.Second
	pollEvery        = time.Second
	// giveUpAfter is how long, beyond its lease, a silent core can hold up write-offs.
	giveUpAfter = 10 * time.Minute
	// maxWriteOffs keeps a round within a log entry.
	maxWriteOffs = 16384
)

// Bookkeeper is what a home shard's leader keeps for one term, to pace the ledger's records and to write off lost spend.
//
// A write-off is safe only when every count of that spend has arrived, and no timer can tell that: a gateway or a plane
// may be cut off with counts in hand. So it notes each spend that is in doubt, and waits until its counts must have
// been saved somewhere. Then a round asks every gateway and serving shard how much it has for this home.
// Once all of that has been applied, whatever the noted spend exceeds the bill by was lost.
type Bookkeeper struct {
	state  *State
	post   peer.Post
	beatAt mono.Time

	upgrading bool // it has proposed an Upgrade

	doubts  map[Row]doubt
	round   uint64
	polled  []RowSpend // empty between rounds
	pollAt  mono.Time
	sources map[session.NodeID]*countSource // a gateway node, or the first replica of a shard
}

// doubt is a phone's spend, and when this leader first knew of it.
type doubt struct {
	spend session.Spend
	since mono.Time
}

// countSource is where a gateway or a serving shard stands in the round.
type countSource struct {
	answer       *peer.Polled
	awaitedSince mono.Time // zero unless it has been polled and has not caught up since
}

// NewBookkeeper begins a term. firstRound must differ from term to term.
func NewBookkeeper(s *State, post peer.Post, firstRound uint64) *Bookkeeper {
	return &Bookkeeper{state: s, post: post, round: firstRound, doubts: map[Row]doubt{}, sources: map[session.NodeID]*countSource{}}
}

// Tick runs the timers.
func (b *Bookkeeper) Tick(now mono.Time, t *federation.Topology) {
	if !b.state.books.upgraded && !b.upgrading {
		b.upgrading = true
		b.post.Propose(&Upgrade{}, true)
	}
	if now >= b.beatAt && b.state.needsBeat() {
		b.beatAt = now.Add(billing.BeatEvery)
		b.post.Propose(&Beat{}, false)
	}
	if now < b.pollAt {
		return
	}
	b.pollAt = now.Add(pollEvery)
	b.noteDoubts(now)
	if !b.polling() {
		b.beginRound(now)
	}
	if b.poll(now, t) && b.polling() {
		b.post.Propose(&WriteOff{Spends: b.polled}, false)
		b.polled = nil
	}
}

func (b *Bookkeeper) polling() bool { return len(b.polled) > 0 }

// noteDoubts starts the clock of each new spend, and takes the subscribers that are no longer in doubt off the list.
func (b *Bookkeeper) noteDoubts(now mono.Time) {
	s := b.state
	s.books.doubted = slices.DeleteFunc(s.books.doubted, func(row Row) bool {
		sub := s.subscribers.at(row)
		spend := session.Spend{CreditVersion: sub.creditVersion, Bytes: sub.admitted}
		sub.doubted = sub.inDoubt()
		switch {
		case !sub.doubted:
			delete(b.doubts, row)
		case b.doubts[row].spend != spend:
			b.doubts[row] = doubt{spend, now}
		}
		return !sub.doubted
	})
}

// beginRound takes the spends whose counts must have been saved by now, if there are any.
// No poll reaches a phone, so the receipts that other phones may still hold are waited for by the clock.
func (b *Bookkeeper) beginRound(now mono.Time) {
	for _, row := range b.state.books.doubted {
		sub, d := b.state.subscribers.at(row), b.doubts[row]
		if now.Sub(d.since) < giveUpAfter {
			d.spend.Bytes -= min(d.spend.Bytes, b.state.books.tabs.Get(sub.latest).Unreceipted())
		}
		if now.Sub(d.since) >= countsSavedAfter && sub.excess(d.spend.Bytes) > 0 && len(b.polled) < maxWriteOffs {
			b.polled = append(b.polled, RowSpend{row, d.spend})
		}
	}
	if b.polling() {
		b.round++
	}
}

// poll asks the sources that have not caught up, and reports whether all have, or have been given up.
// Between rounds it goes on asking those that are awaited, so that one which has returned is waited for again.
func (b *Bookkeeper) poll(now mono.Time, t *federation.Topology) (allIn bool) {
	if !b.polling() && len(b.sources) == 0 {
		return false
	}
	allIn = true
	for _, node := range t.Nodes() {
		gateway := t.Is(node.Core(), federation.Gateway)
		if !gateway && node.Replica() != 0 {
			continue
		}
		source := b.sources[node]
		if source == nil && b.polling() {
			source = &countSource{}
			b.sources[node] = source
		}
		switch {
		case source == nil:
		case !b.caughtUp(node, gateway, source.answer) && (b.polling() || source.awaitedSince != 0):
			b.ask(now, node, gateway)
			allIn = allIn && now.Sub(source.awaitedSince) > b.state.longestLease+giveUpAfter
		case b.polling():
			source.awaitedSince = 0
		default:
			delete(b.sources, node)
		}
	}
	return allIn
}

func (b *Bookkeeper) ask(now mono.Time, node session.NodeID, gateway bool) {
	source := b.sources[node]
	if source.awaitedSince == 0 {
		source.awaitedSince = now
	}
	if gateway {
		b.post.ToNode(node, &peer.Poll{Round: b.round})
	} else {
		b.post.ToLeader(node.Shard(), &peer.Poll{Round: b.round})
	}
}

func (b *Bookkeeper) caughtUp(node session.NodeID, gateway bool, answer *peer.Polled) bool {
	switch {
	case answer == nil || answer.Round != b.round:
		return false
	case gateway:
		return b.state.Batches(node, answer.Boot) >= answer.End
	}
	return uint64(b.state.streams.Next(stream.Key{Peer: node.Shard(), Lane: stream.Counts})) >= answer.End
}

// Polled takes an answer. The first of a round stands, or a busy source would never be caught up with.
// A gateway that has restarted will never send what it spoke of before, so its new answer replaces that.
func (b *Bookkeeper) Polled(t *federation.Topology, from session.NodeID, m *peer.Polled) {
	if !t.Is(from.Core(), federation.Gateway) {
		from = from.Shard().Node(0)
	}
	source := b.sources[from]
	if source != nil && m.Round == b.round && (source.answer == nil || source.answer.Round != m.Round || source.answer.Boot != m.Boot) {
		source.answer = m
	}
}
