package smsc

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// consignmentBytes bounds one entry of a stream. A number gets that much from each home in each round trip.
const consignmentBytes = 128 << 10

// route is the texts that wait at their senders' home for one number, in order.
//
// The first sent of them are in a consignment to the home at. No other leaves until its receipt has come, so one that
// is turned away, because the number has moved, has not been overtaken.
type route struct {
	texts []text.Text
	sent  int
	at    session.ShardID
}

// dispatch puts a text behind those that wait for the same number.
func (s *State) dispatch(t *text.Text) {
	s.accepted++
	r, waiting := s.transit.Get(t.To)
	if receiver := s.holder(t.To, false); !waiting && receiver != 0 {
		s.post(receiver, t)
		return
	}
	t.Number = s.nextSerial()
	s.queue(t)
	if !waiting || r.sent == 0 {
		s.leader.seek(t.To)
	}
}

func (s *State) queue(t *text.Text) {
	r, found := s.transit.Get(t.To)
	if !found {
		r = &route{}
		s.transit.Set(t.To, r)
	}
	r.texts = append(r.texts, *t)
	s.count(t, 1)
	s.account(t.Sender).travelling++
}

// count notes that the home keeps one text more, or one less.
func (s *State) count(t *text.Text, change int) {
	s.letters += change
	s.bytes += change * weight(t.Body)
}

// holder returns the party here that has a number, or zero. byPrefix says that every home has denied that a subscriber has it.
func (s *State) holder(number text.Address, byPrefix bool) text.Party {
	if subscriber, left := s.home.HolderOf(number.MSISDN()); subscriber != 0 || left {
		return subscriber
	}
	if !byPrefix && s.isDoubted(number) {
		return 0
	}
	return s.applications.holder(number, byPrefix)
}

func (s *State) route(c *text.Route) {
	r, waiting := s.transit.Get(c.To)
	s.leader.routed(c.To)
	if !waiting || r.at != c.Instead {
		return
	}
	n := 0
	// That nobody had the number says nothing of a text that came after the question.
	for room := consignmentBytes; n < len(r.texts) && room > 0 && (c.Home != 0 && !c.ByPrefix || r.texts[n].Number <= c.Through); n++ {
		room -= weight(r.texts[n].Body)
	}
	batch := &text.Consignment{To: c.To, ByPrefix: c.ByPrefix, Texts: r.texts[:n]}
	switch {
	case c.Home == 0 || n == 0:
		for i := range batch.Texts {
			s.conclude(&batch.Texts[i], text.UnknownNumber)
		}
	case c.Home != s.self:
		r.sent, r.at = n, c.Home
		batch.Texts = slices.Clone(batch.Texts)
		shift(batch.Texts, -s.clock)
		s.send(c.Home, batch)
		return
	case !s.unload(batch, false):
		s.leader.forget(c.To)
		n = 0
	}
	s.advance(c.To, r, n)
}

// unload puts a consignment in its receiver's mailbox, or fails it for lack of room. It reports whether the receiver is here.
func (s *State) unload(c *text.Consignment, noRoom bool) bool {
	receiver := s.holder(c.To, c.ByPrefix)
	if receiver == 0 {
		return false
	}
	for i := range c.Texts {
		if noRoom {
			s.conclude(&c.Texts[i], text.Congested)
		} else {
			s.post(receiver, &c.Texts[i])
		}
	}
	return true
}

func (s *State) receipt(from session.ShardID, m *text.Receipt) {
	r, waiting := s.transit.Get(m.To)
	switch {
	case !waiting || r.at != from:
	case m.Taken:
		s.advance(m.To, r, r.sent)
	default:
		s.leader.forget(m.To)
		s.advance(m.To, r, 0)
	}
}

// advance drops a route's first n texts, and has the others sent.
func (s *State) advance(to text.Address, r *route, n int) {
	for i := range n {
		s.leaveTransit(&r.texts[i])
	}
	clear(r.texts[:n])
	*r = route{texts: r.texts[n:]}
	if len(r.texts) == 0 {
		s.transit.Delete(to)
		return
	}
	s.leader.seek(to)
}

func (s *State) leaveTransit(t *text.Text) {
	s.count(t, -1)
	a := s.account(t.Sender)
	a.travelling--
	s.tidy(t.Sender, a)
}

// expireTransit leaves a consignment alone, since its home may have delivered it.
func (s *State) expireTransit(to text.Address) {
	r, waiting := s.transit.Get(to)
	if !waiting {
		return
	}
	var expired []text.Text
	place := 0
	r.texts, expired = extract(r.texts, r.sent+expiryLooks, func(t *text.Text) bool {
		place++
		return place > r.sent && s.hasExpired(t)
	})
	for i := range expired {
		s.conclude(&expired[i], text.Expired)
		s.leaveTransit(&expired[i])
	}
	if len(r.texts) == 0 {
		s.transit.Delete(to)
	}
}
