package shard

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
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

// reportedLate takes a late report at its home's leader. A repeat is answered, and costs no log write.
func (s *Shard) reportedLate(r *peer.Relay, m *radio.LateReport) {
	late := s.machine.home.LateKey(m.Session)
	if late == nil {
		return
	}
	counts, authentic := m.Open(late.Key)
	report := &lateReport{m.Session, m.Number, s.withKnownHomes(counts), r.Node, r.Radio}
	switch {
	case !authentic:
		s.malformed++
	case m.Number <= late.Report:
		s.answerLate(report)
	default:
		s.lead.add(report, false)
	}
}

func (s *Shard) applyLate(m *lateReport) {
	for _, receipt := range s.machine.home.LateReport(m.session, m.number, m.counts) {
		s.machine.serving.PassOnReceipt(receipt)
	}
	if s.lead != nil {
		s.answerLate(m)
	}
}

func (s *Shard) answerLate(m *lateReport) {
	late := s.machine.home.LateKey(m.session)
	if late != nil {
		to := peer.Relay{Node: m.node, Radio: m.radio}
		s.post.ToNode(m.node, to.Reply(&radio.LateCounted{Session: m.session, Number: late.Report, Tag: late.Key.Counted(late.Report)}))
	}
}
