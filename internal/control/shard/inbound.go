package shard

import (
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
	"baton/internal/texts/text"
)

// This file applies what other shards' streams bring: feeds, reports, counts and usage records.

// inbound logs a batch of another shard's stream.
type inbound struct {
	from  session.ShardID
	batch stream.Batch
}

func (m *inbound) Code(c *wire.Codec) {
	wire.Int(c, &m.from)
	m.batch.Code(c)
}

// trim logs that the receiver of a stream has everything before a position.
type trim struct {
	key    stream.Key
	before stream.Position
}

func (m *trim) Code(c *wire.Codec) {
	m.key.Code(c)
	wire.Int(c, &m.before)
}

func (s *Shard) accept(in *inbound, index uint64, unixMs int64) {
	m, key := s.machine, stream.Key{Peer: in.from, Lane: in.batch.Lane}
	inbox := m.streams.From(key)
	switch key.Lane {
	case stream.Feed:
		acceptSome(inbox, &in.batch, s.ahead.entries[:], m.decoder(key.Lane, index), func(entries []wire.Coder) {
			s.feed(in.from, entries, index)
			s.offerSpares(entries)
		})
		s.leases.Fed(in.from)
	case stream.Report:
		acceptSome(inbox, &in.batch, s.ahead.entries[:], m.decoder(key.Lane, index), func(reports []wire.Coder) { m.report(in.from, reports, unixMs) })
	case stream.Counts:
		acceptSome(inbox, &in.batch, s.ahead.entries[:], m.decoder(key.Lane, index), func(entries []wire.Coder) { s.count(in.from, entries, unixMs) })
	case stream.Usage:
		if !m.ledger.Full() {
			acceptSome(inbox, &in.batch, s.ahead.bills[:], decodeBill, func(bills []peer.Bill) { m.bill(in.from, bills) })
		}
	}
	if s.lead != nil {
		s.lead.accepted(key, inbox.Next < in.batch.End())
	}
}

// lanes says what the streams hold, but for the usage stream.
var lanes = map[stream.Lane]struct {
	what    string
	entries *wire.Union
}{
	stream.Feed:   {"feed entry", peer.FeedEntries},
	stream.Report: {"report", peer.Reports},
	stream.Counts: {"count", peer.CountEntries},
}

// decoder decodes the entries of a logged batch, and halts the replica at one that it cannot read.
func (m *machine) decoder(lane stream.Lane, index uint64) func([]byte) wire.Coder {
	holds := lanes[lane]
	return func(entry []byte) wire.Coder {
		decoded := holds.entries.Decode(entry)
		if decoded == nil {
			m.halt(index, unknown(holds.what, entry))
		}
		return decoded
	}
}

// checkReadable returns the level that a batch's entries need, or says which of them would halt a replica.
func checkReadable(b *stream.Batch) (needed level.Level, err error) {
	holds, listed := lanes[b.Lane]
	if !listed {
		return 0, nil
	}
	for _, entry := range b.Entries() {
		decoded := holds.entries.Decode(entry)
		if decoded == nil {
			return 0, unknown(holds.what, entry)
		}
		needed = max(needed, levelOf(holds.entries, decoded))
		if fragment, ok := decoded.(*peer.FormattedFragment); ok { // or the taker's snapshots would lack the newer fields of what it adopts
			needed = max(needed, level.Level(fragment.Format))
		}
	}
	return needed, nil
}

// feed applies entries of a home's feed. Until subscribers change homes, a home may speak only of the sessions that it has issued.
func (s *Shard) feed(from session.ShardID, entries []wire.Coder, index uint64) {
	m := s.machine
	m.serving.Prefetch(entries)
	m.anchor.Prefetch(entries)
	for _, entry := range entries {
		if e, ok := entry.(peer.FeedEntry); ok && (e.Session().Home() == from || m.serving.HasRehomed()) {
			m.serving.Feed(from, e, index)
			m.anchor.Feed(e)
		} else if fragment, ok := entry.(*peer.Fragment); ok && m.home != nil {
			s.feedFragment(from, &peer.FormattedFragment{Fragment: *fragment, Format: uint8(level.V4)})
		} else if fragment, ok := entry.(*peer.FormattedFragment); ok && m.home != nil {
			s.feedFragment(from, fragment)
		} else if request, ok := entry.(*peer.Reckon); ok {
			m.serving.FeedReckon(from, request)
		} else if barrier, ok := entry.(*peer.Barrier); ok {
			m.serving.FeedBarrier(from, barrier)
		} else if plan, ok := entry.(*peer.Plan); ok && m.home != nil {
			m.home.Plans.Fed(from, plan)
		} else if plan, ok := entry.(*peer.TariffPlan); ok && m.home != nil {
			m.home.Plans.FedWithTariff(from, plan)
		}
	}
}

func (s *Shard) feedFragment(from session.ShardID, f *peer.FormattedFragment) {
	m := s.machine
	m.home.Provisioning.SetOperations(m.answers.count())
	m.home.Rehoming.FedFragment(from, f, s.bookkeeper())
}

func (m *machine) report(from session.ShardID, reports []wire.Coder, unixMs int64) {
	m.home.PrefetchReports(reports)
	for _, report := range reports {
		m.home.Rehoming.Report(from, report, unixMs)
	}
}

func (s *Shard) count(from session.ShardID, entries []wire.Coder, unixMs int64) {
	m := s.machine
	m.home.Books.PrefetchCounts(entries)
	for _, entry := range entries {
		switch e := entry.(type) {
		case *peer.Counts:
			m.home.Books.Counts(from, e)
		case *peer.DatedCounts:
			m.home.Books.DatedCounts(from, e)
		case *text.Envelope:
			m.texts.Accept(from, e.Body)
		case *peer.EmergencyUse:
			if e.Kind == session.UsageEmergency { // no other record may pass a full ledger
				m.bill(from, []peer.Bill{e.Bill})
			}
		case *peer.Witnessed:
			s.takeWitnessed(e, unixMs)
		case *peer.BarrierReached:
			m.home.Barriers.Reached(from, e)
		case *peer.Reckoned:
			m.home.Feeds.Reckoned(from, e)
		}
	}
}

func (m *machine) bill(from session.ShardID, bills []peer.Bill) {
	m.home.PrefetchBills(bills, m.ledger.Prefetch)
	for i := range bills {
		switch warranted, repeat := m.home.Books.Bill(from, &bills[i]); {
		case !warranted:
			m.unwarranted++
		case repeat:
			m.repeated++
		}
	}
}
