package shard

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/serving"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
	"baton/internal/texts/smsc"
	"baton/internal/texts/text"
)

// This file is a serving core's part in texts, and joins a home's smsc to the log and the network.
// Texts ride the counts stream, so whatever waits for a core's usage, such as its retirement, waits for them too.

const (
	// textsEvery is how long a command about texts waits for company.
	textsEvery = 25 * time.Millisecond

	// staleDelivery is half of what a home allows for a delivery's way.
	staleDelivery = time.Second

	// A core refuses texts long before its streams would refuse counts. Parts that it cannot check have less room still.
	maxTextEntries = serving.MaxOutbox / 2
	maxTextBytes   = 512 << 20
	maxStowedBytes = 128 << 20
	// stowedPerTick allows 2,000 of those a second.
	stowedPerTick = 100
)

// Text takes a phone's part or acknowledgement from this node's packet path.
func (s *Shard) Text(m wire.Coder) {
	var home session.ShardID
	switch m := m.(type) {
	case *text.Confirm:
		home = m.Took.Home
	case *text.Progress:
		home = m.Partial.Home
	default:
		s.Signal(&text.Envelope{Body: m})
		return
	}
	if s.cfg.Topology.IsHome(home) {
		s.acknowledge(home, m)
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
	case *text.Handed, *text.Stowed:
		return from.Shard() == s.cfg.Self.Shard()
	case *text.Deliver:
		return fromGround
	case *text.Confirm, *text.Progress:
		return s.ground
	case *text.Ask, *text.Holders:
		return s.ground && fromGround
	}
	return false
}

func (l *lead) takeText(from session.NodeID, body wire.Coder) {
	s, post := l.s, textPost{l.s}
	switch m := body.(type) {
	case *text.Handed:
		post.Propose(m)
	case *text.Stowed: // a phone whose home is in reach can be served, and then be checked
		if home := s.machine.serving.HomeOf(m.Sealed.Session); s.cfg.Topology.IsHome(home) && !s.leases.Recent(s.now, home) && l.stowed < stowedPerTick {
			l.stowed++
			post.Propose(m)
		}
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
	case *text.Handed:
		home := s.machine.serving.HomeOf(m.Proof.ID)
		m.UnixMs = s.machine.serving.DateFor(home, unixMs)
		answer := &text.Saved{ID: m.Part.ID, CutOff: !s.leases.Recent(s.now, home)}
		if !s.machine.keepText(home, m, maxTextBytes) {
			answer.Refusal = text.Congested
		}
		if int(m.Carrier) == s.cfg.Self.Replica() {
			s.cfg.Edge.Tell(m.Proof.ID, answer)
		}
	case *text.Stowed:
		home := s.machine.serving.HomeOf(m.Sealed.Session)
		m.UnixMs = s.machine.serving.DateFor(home, unixMs)
		kept := s.machine.keepText(home, m, maxStowedBytes)
		if kept && int(m.Carrier) == s.cfg.Self.Replica() {
			s.cfg.Edge.Answer(m.Radio, &text.Carried{ID: m.Sealed.ID})
		}
	default:
		s.machine.texts.Apply(body)
	}
}

// keepText puts a part in the stream for a home, unless the counts streams hold too much already.
func (m *machine) keepText(home session.ShardID, part wire.Coder, mostBytes int) bool {
	if m.streams.Kept(stream.Key{Peer: home, Lane: stream.Counts}) >= maxTextEntries || m.streams.Bytes(stream.Counts) >= mostBytes {
		return false
	}
	m.scratch = smsc.Enqueue(m.streams, home, &text.Envelope{Body: part}, m.scratch)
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

func (p textPost) Page(id session.ID) { p.page(id) }
