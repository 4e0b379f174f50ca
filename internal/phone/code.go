package phone

import (
	"cmp"
	"slices"
	"sync"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/dataplane/flow"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// This file codes what a relayed phone takes from one edge to the next: its session, its flows and its books.
// It leaves out all that belongs to one core or one radio. code_test.go lists those fields.

// stateCoder is the state of one encoding or decoding.
type stateCoder struct {
	flow.Coder
	codec   wire.Codec
	counts  wire.Shared[count]
	sources wire.Shared[source]
	packets bool // those that may be repeated are written too
}

var stateCoders = sync.Pool{New: func() any { return new(stateCoder) }}

// codeState returns the codec as the state has left it.
func (p *phone) codeState(codec wire.Codec, now mono.Time, packets bool) wire.Codec {
	c := stateCoders.Get().(*stateCoder)
	c.codec, c.Codec, c.Now, c.packets = codec, &c.codec, now, packets
	p.code(c)
	codec, *c = c.codec, stateCoder{}
	stateCoders.Put(c)
	return codec
}

func (p *phone) appendState(buf []byte, now mono.Time, packets bool) []byte {
	p.prefetchWhole()
	codec := p.codeState(wire.Writer(buf), now, packets)
	return codec.Buffer()
}

// readState returns a phone that is in no Beam yet.
func readState(state []byte, now mono.Time) (*phone, error) {
	p := &phone{relayed: &relayed{}, alarms: noAlarms}
	return p, p.read(state, now)
}

// readLaterState is readState for takeOver. Its phone is valid until the next.
func (e *env) readLaterState(state []byte) (*phone, error) {
	if e.later == nil {
		e.later = &phone{relayed: &relayed{}}
	}
	p := e.later
	*p, *p.relayed = phone{relayed: p.relayed}, relayed{}
	return p, p.read(state, e.now)
}

func (p *phone) read(state []byte, now mono.Time) error {
	codec := p.codeState(wire.Reader(state), now, false)
	if codec.More() || p.id == 0 || p.address == 0 || p.epoch == 0 {
		codec.Fail()
	}
	return codec.Err()
}

func (p *phone) code(c *stateCoder) {
	wire.Int(c.Codec, &p.id)
	wire.Int(c.Codec, &p.epoch)
	wire.Int(c.Codec, &p.fence)
	wire.Int(c.Codec, &p.counter)
	p.pass.Code(c.Codec)
	wire.Int(c.Codec, &p.version)
	wire.Int(c.Codec, &p.address)
	wire.Int(c.Codec, &p.cell)
	c.Bool(&p.barred)
	c.Bool(&p.noCredit)
	p.wallet.profile.Code(c.Codec)
	c.Fixed(p.root[:])
	c.Fixed(p.relayed.secret[:])
	wire.Int(c.Codec, &p.relayed.branch)
	c.Bool(&p.relayed.blind)
	wire.Int(c.Codec, &p.relayed.sharedEpoch)
	wire.Int(c.Codec, &p.gateway)
	wire.Int(c.Codec, &p.servedBy)
	wire.Int(c.Codec, &p.attempt)
	wire.Int(c.Codec, &p.wishes)
	if wire.Optional(c.Codec, &p.flows) {
		p.flows.code(c)
	}
	if wire.Optional(c.Codec, &p.texts) {
		p.texts.Code(c.Codec)
		p.texts.unlogged.code(c.Codec)
	}
	p.books.code(c)
	p.stay.code(c)
	if wire.Optional(c.Codec, &p.troubles) {
		p.troubles.queue.code(c)
		p.troubles.losses.code(c)
	}
	if f := p.flows; f != nil && (c.Reading() && c.More() || f.talk.rtp.runs && p.cfg.Topology.AtLevel(level.V7)) {
		f.talk.rtp.code(c.Codec)
	}
}

func (l *losses) code(c *stateCoder) {
	for _, t := range [...]*mono.Time{&l.up.from, &l.up.until, &l.down.from, &l.down.until} {
		c.Time(t)
	}
	wire.Int(c.Codec, &l.missing)
}

func (s *stay) code(c *stateCoder) {
	wire.Int(c.Codec, &s.epoch)
	wire.Int(c.Codec, &s.core)
	c.Time(&s.from)
	c.Time(&s.until)
}

func (q *troubleQueue) code(c *stateCoder) {
	wire.Int(c.Codec, &q.numbers)
	wire.List(c.Codec, &q.unreported, func(t *trouble, _ *wire.Codec) {
		t.Code(c.Codec)
		wire.Int(c.Codec, &t.Epoch)
		c.Time(&t.from)
	})
}

func (c *stateCoder) count(p **count) {
	c.counts.Code(c.Codec, p, func(n *count) {
		n.Code(c.Codec)
		c.Bool(&n.unsaved)
	})
}

func (c *stateCoder) someCounts(list *[]*count) {
	wire.List(c.Codec, list, func(n **count, _ *wire.Codec) {
		c.count(n)
		if *n == nil {
			c.Fail()
		}
	})
}

// codeMap codes a map in the order of its keys. An empty one is read as nil.
func codeMap[K comparable, V any](c *wire.Codec, m *map[K]V, compare func(a, b K) int, code func(*K, *V)) {
	n := c.Count(len(*m))
	if n == 0 && !c.Reading() { // sorting even no keys allocates
		return
	}
	if !c.Reading() {
		type entry struct {
			key   K
			value V
		}
		entries := make([]entry, 0, n)
		for key, value := range *m {
			entries = append(entries, entry{key, value})
		}
		slices.SortFunc(entries, func(a, b entry) int { return compare(a.key, b.key) })
		for i := range entries {
			code(&entries[i].key, &entries[i].value)
		}
		return
	}
	if n > 0 {
		*m = make(map[K]V, n)
	}
	for range n {
		var key K
		var value V
		code(&key, &value)
		(*m)[key] = value
	}
}

func (f *flows) code(c *stateCoder) {
	f.sources.code(c, &f.filter)
	f.filter.codePhones(c)
	c.count(&f.received)
	c.count(&f.sentToPhones)
	c.count(&f.takenByPhones)
	wire.Int(c.Codec, &f.countedUnder)
	c.Time(&f.voiceAt)
	c.Time(&f.voiceTakenAt)
	c.Time(&f.talk.offeredFrom)
	wire.Int(c.Codec, &f.talk.talkedOnTo)
	c.Time(&f.talk.recalledAt)
	c.Time(&f.talk.madeAt)
	wire.Int(c.Codec, &f.talk.madeBy)
	f.standing.Code(c.Codec, c.Now)
	f.uplink.Code(&c.Coder)
	f.recent.code(c)
	f.spoke.Code(c.Codec)
	if wire.Optional(c.Codec, &f.ims) {
		f.ims.code(c)
	}
	if wire.Optional(c.Codec, &f.exempt) {
		f.exempt.code(c)
	}
}

// code keeps the packets that may be repeated, oldest first.
func (r *recent) code(c *stateCoder) {
	var kept []sent
	for i := range r.ring {
		if s := &r.ring[(r.oldest+i)%len(r.ring)]; c.packets && c.Now.Sub(s.at) <= recentFor && c.Now.Sub(s.lastAt) <= overtaking {
			kept = append(kept, *s)
		}
	}
	wire.List(c.Codec, &kept, func(s *sent, _ *wire.Codec) { s.code(c) })
	if c.Reading() {
		r.ring = kept
	}
}

func (s *sent) code(c *stateCoder) {
	c.Time(&s.at)
	c.Time(&s.lastAt)
	wire.Int(c.Codec, &s.credit)
	c.SomeFlow(&s.flow)
	wire.Int(c.Codec, &s.sends)
	packed := s.packet.Bytes
	c.Bytes(&packed)
	if c.Reading() && (!s.packet.Parse(slices.Clone(packed)) || s.packet.Note()) {
		c.Fail()
	}
}

// code has a part of the filter in its middle, where the format puts that.
func (ss *sources) code(c *stateCoder, filter *strangerFilter) {
	list := func(sources *[]*source) {
		wire.List(c.Codec, sources, func(s **source, _ *wire.Codec) {
			c.sources.Code(c.Codec, s, func(s *source) { s.code(c) })
			if *s == nil {
				c.Fail()
			}
		})
	}
	list(&ss.fromGateways)
	list(&ss.fromPhones)
	ss.lives.Code(c.Codec)
	filter.codeHosts(c)
	codeMap(c.Codec, &ss.byAddress, cmp.Compare, func(address *session.Address, at *senders) {
		wire.Int(c.Codec, address)
		list(&at.flows)
		wire.Int(c.Codec, &at.forgotten)
	})
}

func (sf *strangerFilter) codeHosts(c *stateCoder) {
	sf.hosts.code(c)
	wire.Int(c.Codec, &sf.unanswered)
}

func (sf *strangerFilter) codePhones(c *stateCoder) {
	codeMap(c.Codec, (*map[session.Address]*acquaintance)(&sf.phones), cmp.Compare, func(address *session.Address, a **acquaintance) {
		wire.Int(c.Codec, address)
		if c.Reading() {
			*a = &acquaintance{}
		}
		(*a).code(c)
	})
}

func (s *source) code(c *stateCoder) {
	s.Code(&c.Coder)
	wire.Int(c.Codec, &s.address)
	c.someCounts(&s.receipts)
	wire.Int(c.Codec, &s.closed)
	c.Time(&s.begunAt)
}

func (a *acquaintance) code(c *stateCoder) {
	wire.Int(c.Codec, &a.session)
	wire.Int(c.Codec, &a.answered)
	c.Time(&a.usedAt)
	a.stranger.code(c)
}

func (s *stranger) code(c *stateCoder) {
	wire.Int(c.Codec, &s.paid)
	wire.Int(c.Codec, &s.greeted)
	c.Time(&s.shunnedAt)
}

func (h *hosts) code(c *stateCoder) {
	wire.Int(c.Codec, &h.latest)
	for _, answered := range [...]*map[flow.Sender]struct{}{&h.young, &h.aging, &h.queries.asked} {
		codeMap(c.Codec, answered, cmp.Compare, func(sender *flow.Sender, _ *struct{}) { wire.Int(c.Codec, sender) })
	}
	codeMap(c.Codec, &h.strangers, cmp.Compare, func(sender *flow.Sender, s **stranger) {
		wire.Int(c.Codec, sender)
		if c.Reading() {
			*s = &stranger{}
		}
		(*s).code(c)
	})
	codeMap(c.Codec, &h.crowded, cmp.Compare, func(address *session.Address, until *mono.Time) {
		wire.Int(c.Codec, address)
		c.Time(until)
	})
	c.Time(&h.agedAt)
	c.Time(&h.queries.since)
	c.Time((*mono.Time)(&h.greetings))
}

func (k *books) code(c *stateCoder) {
	k.wallet.code(c)
	c.Bool(&k.takesData)
	k.usage.code(c)
}

func (u *usageReporter) code(c *stateCoder) {
	wire.Int(c.Codec, &u.reports)
	c.someCounts(&u.counts)
}

func (w *wallet) code(c *stateCoder) {
	w.credit.Spent.Code(c.Codec)
	wire.Int(c.Codec, &w.open)
	wire.Int(c.Codec, &w.told)
	wire.Int(c.Codec, &w.adopted)
	wire.Int(c.Codec, &w.rated.from)
	wire.Int(c.Codec, &w.rated.last)
	wire.Int(c.Codec, &w.rated.lastBytes)
	c.Time(&w.shortAt)
	c.Time(&w.risesBy)
	c.Bool(&w.ranOut)
	c.Bool(&w.refunded)
	w.slice.code(c)
	wire.List(c.Codec, &w.flowAccounts, func(o *flowAccount, _ *wire.Codec) { o.code(c) })
	codeMap(c.Codec, &w.shelf, compareNames, func(name *session.Count, o *flowAccount) {
		name.Code(c.Codec)
		o.code(c)
	})
	c.Time(&w.closeAt)
}

func compareNames(a, b session.Count) int {
	return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.Credit, b.Credit), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Receiver, b.Receiver))
}

func (o *flowAccount) code(c *stateCoder) {
	c.SomeFlow(&o.flow)
	o.account.Code(c.Codec)
	wire.Int(c.Codec, &o.sent)
	wire.Int(c.Codec, &o.taken)
	wire.Int(c.Codec, &o.lost)
	c.count(&o.receipt)
	wire.Int(c.Codec, &o.unanswered)
	c.Bool(&o.wanted)
	wire.Int(c.Codec, &o.question)
	c.Time(&o.goneAt)
	wire.Int(c.Codec, &o.doubt)
	for _, mark := range [...]*frame.Close{&o.mark, &o.ripe} {
		mark.Code(c.Codec)
	}
	c.Time(&o.markAt)
	c.Time(&o.closedAt)
}
