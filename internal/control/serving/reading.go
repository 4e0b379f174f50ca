package serving

import (
	"cmp"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// Readings saves a batch of one replica's readings. The replica repeats it until it sees it applied.
// Every figure in it is merged by maximum, so it does no harm to apply it twice.
type Readings struct {
	Boot     uint64 // the replica's incarnation
	Number   uint64
	Readings []session.Reading
}

// Code implements wire.Coder.
func (m *Readings) Code(c *wire.Codec) {
	wire.Int(c, &m.Boot)
	wire.Int(c, &m.Number)
	wire.List(c, &m.Readings, (*session.Reading).Code)
}

func countsKey(home session.ShardID) stream.Key { return stream.Key{Peer: home, Lane: stream.Counts} }

// CountsFull reports whether counts for a home are to stay out of the log for now.
func (s *State) CountsFull(home session.ShardID) bool {
	return s.streams.Kept(countsKey(home)) >= MaxOutbox
}

func (s *State) saveReadings(c *Readings, unixMs int64) {
	for _, r := range fetched(s, c.Readings, (*session.Reading).Session) {
		s.saveReading(r, s.DateFor(s.HomeOf(r.ID), unixMs))
	}
}

// saveReading passes a reading on whether or not the session is still held here.
// The date is by its home's clock. Its counts are dated by its draft if it has one, since that was nearer to when the first of those bytes were carried.
func (s *State) saveReading(r *session.Reading, unixMs int64) {
	unixMs = cmp.Or(s.drafts.moveTo(r), unixMs)
	e, home := s.sessions.Get(r.ID), s.HomeOf(r.ID)
	own := peer.Counts{Ref: r.Ref, IMSI: r.IMSI, Warrant: r.Warrant, Spent: r.Spent}
	if e != nil {
		if e.raiseSpent(r.Spent) {
			s.edge.Hold(e.Held)
		}
		own.Spent = e.Spent
	}
	for _, n := range r.Counts {
		switch {
		case s.homeOfCount(r, n) == home:
			own.Counts = append(own.Counts, n)
		case n.Kind == session.Receipt:
			s.PassOnReceipt(n, unixMs+s.skews.aheadMs[s.HomeOf(n.Session)]-s.skews.aheadMs[home])
		}
	}
	if len(own.Counts) == 0 && r.Spent.Bytes > 0 {
		s.passOn(home, &own, unixMs)
	}
	for part := range slices.Chunk(own.Counts, peer.MaxCounts) {
		own.Counts = part
		s.passOn(home, &own, unixMs)
	}
}

// reportSpend precedes a report after which the home may begin another session, or forget an earlier owner.
// The spend may have come with the phone, from a core that is cut off, and the counts stream may be far behind.
func (s *State) reportSpend(e *entry) {
	if !s.old && e.Spent.Bytes > 0 {
		s.report(e, &peer.Counts{Ref: e.Ref(), IMSI: e.IMSI, Warrant: e.Warrant, Spent: e.Spent}, stream.Options{})
	}
}

// PassOnReceipt sends a receipt to its sender's home, which needs no warrant for it.
func (s *State) PassOnReceipt(n session.Count, unixMs int64) {
	s.passOn(s.HomeOf(n.Session), &peer.Counts{Counts: []session.Count{n}}, unixMs)
}

func (s *State) passOn(home session.ShardID, counts *peer.Counts, unixMs int64) {
	var entry wire.Coder = counts
	if s.AtLevel(level.V4) {
		entry = &peer.DatedCounts{Counts: *counts, UnixMs: unixMs}
	}
	s.scratch = peer.CountEntries.Append(s.scratch[:0], entry)
	s.streams.To(countsKey(home)).Append(s.scratch, stream.Options{})
}

// raiseSpent reports whether a spend was news. One under a credit version that
// the home has not issued would hide all true spending, so only the present one counts.
func (e *entry) raiseSpent(spent session.Spend) bool {
	raised := e.Spent.Max(spent)
	news := e.Profile.Prepaid && spent.CreditVersion == e.Profile.CreditVersion && raised != e.Spent
	if news {
		e.change().Spent = raised
	}
	return news
}
