package shard

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/serving"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
	"baton/internal/texts/smsc"
	"baton/internal/texts/text"
)

// This file is a serving core's part in texts, and joins a home's smsc to the log and the network.
// A core passes a phone's part to the home from memory. It logs a phone's acknowledgement, which then rides the counts stream
// and so outlasts a cut. That goes from memory too, since a text must not expire while the log stands still.

const (
	// textsEvery is how long a command about texts waits for company.
	textsEvery = 25 * time.Millisecond

	// staleDelivery is half of what a home allows for a delivery's way.
	staleDelivery = time.Second

	// Texts leave room in the counts streams for counts.
	maxTextEntries = serving.MaxOutbox / 2
	maxTextBytes   = 512 << 20
)

// Text takes a phone's part or acknowledgement from this node's packet path.
func (s *Shard) Text(m wire.Coder) {
	switch m := m.(type) {
	case *text.Handed:
		s.submit(m)
	case *text.Acknowledgement:
		s.acknowledge(m)
	}
}

// submit keeps no copy of a part, so one that a cut-off core refuses does not go out when the cut ends.
func (s *Shard) submit(m *text.Handed) {
	switch home := s.machine.serving.HomeOf(m.Proof.ID); {
	case !s.leases.Recent(s.now, home):
		s.cfg.Edge.Tell(m.Proof.ID, &text.Saved{ID: m.Part.ID, Refusal: text.Congested, CutOff: true})
	case s.level() < level.V6:
		s.Signal(&text.Envelope{Body: m})
	default:
		m.UnixMs = s.agreedUnixMs()
		textPost{s}.ToHome(home, &text.Submission{Handed: *m})
	}
}

func (s *Shard) acknowledge(m *text.Acknowledgement) {
	if s.level() >= level.V6 && m.Partial.Number != 0 {
		s.Signal(&text.Envelope{Body: m})
	}
	switch home := m.Partial.Home; {
	case !s.cfg.Topology.IsHome(home):
	case m.Whole:
		textPost{s}.ToHome(home, &text.Confirm{Took: text.Took{Home: home, Number: m.Partial.Number}, Proof: m.Proof})
	default:
		textPost{s}.ToHome(home, &text.Progress{Partial: m.Partial, Proof: m.Proof})
	}
}

// deliverText passes a home's piece to its phone, unless its letters may have expired since it came.
func (s *Shard) deliverText(m *text.Deliver) {
	if s.waited >= staleDelivery {
		return
	}
	if m.Taken > 0 {
		s.cfg.Edge.Tell(m.Session, &text.Partial{Home: m.Piece.Home, Number: m.Piece.First, Taken: m.Taken})
	}
	s.cfg.Edge.Tell(m.Session, &m.Piece)
}

// maySayOfTexts is entitled for the body of a text.Envelope.
func (s *Shard) maySayOfTexts(from session.NodeID, body wire.Coder) bool {
	fromGround := s.cfg.Topology.Is(from.Core(), federation.Ground)
	switch body.(type) {
	case *text.Handed, *text.Stowed, *text.Acknowledgement:
		return from.Shard() == s.cfg.Self.Shard()
	case *text.Deliver, *text.Verdict:
		return fromGround
	case *text.Submission, *text.Confirm, *text.Progress:
		return s.ground
	case *text.Ask, *text.Holders:
		return s.ground && fromGround
	}
	return false
}

// takeTextAsReplica passes on what a home has for a phone, and reports whether this was such a message.
func (s *Shard) takeTextAsReplica(body wire.Coder) bool {
	switch m := body.(type) {
	case *text.Deliver:
		s.deliverText(m)
	case *text.Verdict:
		s.cfg.Edge.Tell(m.Session, &m.Saved)
	default:
		return false
	}
	return true
}

func (l *lead) takeText(from session.NodeID, body wire.Coder) {
	s, post := l.s, textPost{l.s}
	switch m := body.(type) {
	case *text.Handed:
		if s.level() < level.V6 { // or it is from a replica that lags, and its phone repeats it
			post.Propose(m)
		}
	case *text.Acknowledgement:
		post.Propose(m)
	case *text.Submission:
		l.texts.Submit(from, m)
	case *text.Confirm:
		l.texts.Confirm(from.Shard(), m)
	case *text.Progress:
		l.texts.Progress(from.Shard(), m)
	case *text.Ask:
		if s.status.Quorum { // a deposed leader would deny a new subscriber
			post.ToHome(from.Shard(), s.machine.texts.Holders(m))
		}
	case *text.Holders:
		l.texts.Answered(from.Shard(), m)
	}
}

func (s *Shard) applyText(body wire.Coder, unixMs int64) {
	switch m := body.(type) {
	case *text.Acknowledgement:
		kept := s.machine.keepText(s.machine.serving.HomeOf(m.Proof.ID), m, maxTextBytes)
		if kept && s.lead != nil {
			s.cfg.Edge.Tell(m.Proof.ID, m.Signal())
		}
	case *text.Handed:
		s.applyHanded(m, unixMs)
	case *text.Stowed:
		s.applyStowed(m, unixMs)
	default:
		s.machine.texts.Apply(body)
	}
}

// keepText puts an entry in the stream for a home, unless the counts streams hold too much already.
func (m *machine) keepText(home session.ShardID, entry wire.Coder, mostBytes int) bool {
	if m.streams.Kept(stream.Key{Peer: home, Lane: stream.Counts}) >= maxTextEntries || m.streams.Bytes(stream.Counts) >= mostBytes {
		return false
	}
	m.scratch = smsc.Enqueue(m.streams, home, &text.Envelope{Body: entry}, m.scratch)
	return true
}

func (l *lead) flushTexts() mono.Time {
	if l.texts == nil || l.congested() {
		return mono.Never
	}
	return l.texts.Flush(l.s.now, l.s.cfg.Topology)
}

var textsTag = peer.CountEntries.Append(nil, &text.Envelope{})[0]

// holdsTexts tells the urgent batches that can wait for textsEvery. At a steady rate of texts, they would keep a home writing all the time.
func holdsTexts(b *stream.Batch) bool {
	if b.Lane != stream.Counts {
		return false
	}
	for _, entry := range b.Entries() {
		if entry[0] == textsTag {
			return true
		}
	}
	return false
}

// hasten has what waits for the log written within textsEvery.
func (l *lead) hasten() {
	if len(l.entry) > 0 {
		l.dueAt = min(l.dueAt, l.loggedAt.Add(textsEvery))
	}
}

// textPost is the Shard as an smsc.Post.
type textPost struct{ *Shard }

func (p textPost) Propose(command wire.Coder) {
	p.lead.add(&text.Envelope{Body: command}, false)
	p.lead.hasten()
}

func (p textPost) ToHome(home session.ShardID, m wire.Coder) {
	p.post.ToLeader(home, &text.Envelope{Body: m})
}

func (p textPost) ToCore(node session.NodeID, m *text.Deliver) {
	p.post.put(destination{node: node, anyReplica: true, bulk: true}, &text.Envelope{Body: m, Level: p.machine.level})
}

func (p textPost) Answer(node session.NodeID, m *text.Verdict) {
	p.post.ToNode(node, &text.Envelope{Body: m})
}

func (p textPost) Page(id session.ID) { p.page(id) }
