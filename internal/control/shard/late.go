package shard

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
	"baton/internal/usage/billing"
)

// lateReport logs the counts of a phone that no core serves.
type lateReport struct {
	session session.ID
	number  uint32
	counts  []session.Count
	node    session.NodeID // that hears the phone
	radio   session.Endpoint
}

func (m *lateReport) Code(c *wire.Codec) {
	wire.Int(c, &m.session)
	wire.Int(c, &m.number)
	wire.List(c, &m.counts, (*session.Count).Code)
	wire.Int(c, &m.node)
	wire.Int(c, &m.radio)
}

// openLate returns the counts in a report and its session's key, or nil if it is not authentic.
func (s *Shard) openLate(id session.ID, open func(session.Key) ([]session.Count, bool)) (*billing.Late, []session.Count) {
	late := s.machine.home.Books.LateKey(id)
	if late == nil {
		return nil, nil
	}
	counts, authentic := open(late.Key)
	if !authentic {
		s.malformed++
		return nil, nil
	}
	return late, counts
}

// questioned answers a phone's question at its home's leader, once the count can rise no more. The phone repeats it until then.
func (s *Shard) questioned(r *peer.Relay, m *radio.Question) {
	late, counts := s.openLate(m.Session, m.Open)
	if late == nil || len(counts) != 1 || !s.lead.books.HasLastOf(s.now, s.cfg.Topology, counts[0], m.Final) {
		return
	}
	bytes := s.machine.home.Books.Heard(m.Session, counts[0])
	answer := radio.LateCounted{Session: m.Session, Number: m.Number, Tag: late.Key.CountIs(m.Number, bytes)}
	s.post.ToNode(r.Node, r.Reply(&radio.CountIs{LateCounted: answer, Bytes: bytes}))
}

// reportedLate takes a late report at its home's leader. A repeat is answered, and costs no log write.
func (s *Shard) reportedLate(r *peer.Relay, m *radio.LateReport) {
	late, counts := s.openLate(m.Session, m.Open)
	report := &lateReport{m.Session, m.Number, s.withKnownHomes(counts), r.Node, r.Radio}
	switch {
	case late == nil:
	case m.Number == late.Report, m.Number < late.Report && !s.machine.home.Books.MayLack(report.counts): // two edges may report for one session
		s.answerLate(report)
	default:
		s.lead.add(report, false)
	}
}

func (s *Shard) applyLate(m *lateReport, unixMs int64) {
	for _, receipt := range s.machine.home.Books.LateReport(m.session, m.number, m.counts) {
		serving := s.machine.serving
		serving.PassOnReceipt(receipt, serving.DateFor(serving.HomeOf(receipt.Session), unixMs))
	}
	if s.lead != nil {
		s.answerLate(m)
	}
}

func (s *Shard) answerLate(m *lateReport) {
	late := s.machine.home.Books.LateKey(m.session)
	if late != nil {
		to := peer.Relay{Node: m.node, Radio: m.radio}
		s.post.ToNode(m.node, to.Reply(&radio.LateCounted{Session: m.session, Number: m.number, Tag: late.Key.Counted(m.number)}))
	}
}
