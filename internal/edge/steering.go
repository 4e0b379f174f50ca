package edge

import (
	"bytes"
	"cmp"
	"net/netip"
	"time"

	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/base/udp"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A UE keeps the lane in which it has registered, at every edge. So lanes of one number speak only with each other.
//
//	a 5G-TMSI, a TEID    its last three bits name the lane
//	an AMF UE NGAP ID    the serials list it
//	a session            the lanes are asked, and their answer is remembered

const (
	// leastLanes are used by any edge that has the processors, so that a small one works as a large one does.
	leastLanes = 2
	// forgetSessionsEvery bounds the sessions whose lanes are remembered.
	forgetSessionsEvery = 4 * time.Second
)

// steering is the front's state for that.
type steering struct {
	sessions  table.Table[session.ID, records.Lane]
	earlier   table.Table[session.ID, records.Lane] // those that it has last forgotten. They say which lane to ask first.
	forgetAt  mono.Time
	reader    radio.Reader
	inboxes   [records.Lanes]inbox // for the lanes' next step
	packets   int                  // in those
	forwarded bool                 // one of those is
	patience  time.Duration        // for them
}

// inbox is copies of datagrams, by the queue from which they came.
type inbox struct{ urgent, fromCore, fromGNBs batch }

func urgentOf(in *inbox) *batch   { return &in.urgent }
func ordinaryOf(in *inbox) *batch { return &in.fromCore }

// inLane gives a random name the bits of the edge's lane.
func (e *Edge) inLane(name uint32) uint32 {
	if e.number == 0 {
		return name
	}
	return name - name%records.Lanes + uint32(e.number-1)
}

// laneNamed is the inverse of inLane.
func (s *Lanes) laneNamed(name uint32) *lane { return s.lanes[name%records.Lanes] }

// router is the Lanes as a proxy.Router.
type router struct{ *Lanes }

func (s router) LaneOf(id session.ID) records.Lane {
	if id == 0 {
		return 0
	}
	if known := s.steering.sessions.Get(id); known != 0 {
		return known
	}
	first := max(s.steering.earlier.Get(id), 1) - 1
	for _, has := range [...]func(*proxy.Proxy, session.ID) bool{(*proxy.Proxy).Serves, (*proxy.Proxy).Knows} {
		for i := range records.Lane(records.Lanes) {
			if l := s.lanes[(first+i)%records.Lanes]; has(l.proxy, id) {
				s.steering.sessions.Put(id, l.number)
				return l.number
			}
		}
	}
	return 0
}

func (s router) RouteAbout(id session.ID, a proxy.Arrival) {
	for _, l := range s.lanes {
		if l.proxy.Knows(id) || l.proxy.KeepsCopy(id) {
			s.Route(l.number, a)
		}
	}
}

// expectCalls follows the restoring of calls, whose first frames would each have the front ask every lane.
func (s *Lanes) expectCalls(now mono.Time) {
	s.steering.forgetAt = now.Add(forgetSessionsEvery)
	for c := range s.front.allCallers {
		if c.sessionID != 0 {
			s.steering.sessions.Put(c.sessionID, c.lane.number)
		}
	}
}

func (s router) Route(to records.Lane, a proxy.Arrival) {
	s.lanes[to-1].arrivals = append(s.lanes[to-1].arrivals, a)
}

// ReceivePriority is a Proxy's. The lanes act in their next step.
func (s *Lanes) ReceivePriority(now mono.Time, datagrams []udp.Datagram) {
	for i, d := range datagrams {
		if !s.steer(now, d, urgentOf) {
			s.front.proxy.ReceivePriority(now, datagrams[i:i+1])
		}
	}
}

// FromCore is an Edge's. The lanes begin to act if many packets wait, so Join or Carry must follow the last of a turn.
func (s *Lanes) FromCore(now mono.Time, datagrams []udp.Datagram, patience time.Duration) {
	if now >= s.steering.forgetAt {
		s.steering.forget(now)
	}
	s.noteStall(now, datagrams)
	s.steerFromCore(now, datagrams)
	s.carryIfMany(now, patience)
}

func (s *Lanes) steerFromCore(now mono.Time, datagrams []udp.Datagram) {
	for i, d := range datagrams {
		memory.Ahead(i, len(datagrams), 2, 1, func(d, link int) { s.steering.prefetch(datagrams[d].Data, link) })
		if !s.steer(now, d, ordinaryOf) {
			s.front.proxy.Receive(now, d)
		}
	}
}

func (s *steering) forget(now mono.Time) {
	s.earlier, s.sessions, s.forgetAt = s.sessions, table.Table[session.ID, records.Lane]{}, now.Add(forgetSessionsEvery)
	s.sessions.Reserve(s.earlier.Len())
}

// prefetch fetches a datagram, and then the lanes of its records.
func (s *steering) prefetch(datagram []byte, link int) {
	if link == 0 {
		memory.PrefetchBytes(datagram)
		return
	}
	for s.reader.Reset(datagram); s.reader.Next(); {
		s.sessions.Prefetch(s.reader.Session)
	}
}

// steer gives each sealed record of the radio to its session's lane, and any other to all. It reports false for a datagram
// that the front is to take now.
func (s *Lanes) steer(now mono.Time, d udp.Datagram, queue func(*inbox) *batch) bool {
	r := &s.steering.reader
	if !r.Reset(d.Data) {
		if s.overlap.on {
			queue(&s.overlap.postponed).add(now, d)
		}
		return s.overlap.on
	}
	var begun [records.Lanes + 1]bool
	give := func(to records.Lane) {
		in := &s.overlap.postponed
		if to != 0 {
			in = &s.steering.inboxes[to-1]
			s.steering.packets++
		}
		b := queue(in)
		if !begun[to] && !b.endsLike(now, r.Head(), d.Waited) {
			b.add(now, udp.Datagram{From: d.From, Data: r.Head(), Waited: d.Waited})
		}
		begun[to] = true
		b.lengthen(r.Bytes())
	}
	for r.Next() {
		switch {
		case s.overlap.on:
			give(s.steering.sessions.Get(r.Session)) // a clear record has none
		case r.Kind != radio.KindClear:
			if to := (router{s}).LaneOf(r.Session); to != 0 {
				give(to)
			}
		default:
			for _, l := range s.lanes {
				if l.proxy.HasPhones() {
					give(l.number)
				}
			}
		}
	}
	return true
}

// endsLike reports whether the last datagram has that head and that wait, so that more records can join it.
func (b *batch) endsLike(now mono.Time, head []byte, waited time.Duration) bool {
	n := len(b.datagrams)
	return n > 0 && b.datagrams[n-1].Waited == waited-now.Sub(b.since) && bytes.HasPrefix(b.datagrams[n-1].Data, head)
}

// FromGNBs is an Edge's. The lanes act as for FromCore.
//
// What is for no tunnel is acted on ahead of their next step, since a refusal must not pass an answer to an Echo Request, nor be passed by one.
func (s *Lanes) FromGNBs(now mono.Time, datagrams []udp.Datagram, patience time.Duration) {
	s.steering.patience = patience
	if s.front.n3Waited = 0; len(datagrams) > 0 {
		s.front.n3Waited = datagrams[len(datagrams)-1].Waited
	}
	for _, d := range datagrams {
		if gtpu.IsForTunnel(d.Data) {
			teid := gtpu.TEIDOf(d.Data)
			s.steering.inboxes[teid%records.Lanes].fromGNBs.add(now, d)
			s.steering.packets++
			s.steering.forwarded = s.steering.forwarded || teid&gtpu.Forwarding != 0
			continue
		}
		if s.steering.forwarded {
			s.carry(now) // or an answer would prove the packets that came back ahead of it
		}
		if s.overlap.on {
			s.overlap.postponed.fromGNBs.add(now, d)
		} else {
			s.signalledOnN3(now, d)
		}
	}
	s.carryIfMany(now, patience)
}

func (s *Lanes) signalledOnN3(now mono.Time, d udp.Datagram) {
	m, _ := gtpu.Parse(d.Data)
	teid, refuses := m.LostTunnel()
	refuses = refuses && m.Type == gtpu.ErrorIndication && !m.Unsupported && s.front.gnbAt(d.From.Addr()) != nil
	if s.now = now; !refuses || teid>>16 == strayTEIDs && !s.front.hasDownlink(n2.Tunnel{Addr: d.From.Addr(), TEID: n2.TEID(teid)}) {
		s.front.N3(now, d.From, d.Data)
	} else {
		for _, l := range s.lanes {
			s.rouse(l).N3(now, d.From, d.Data)
		}
	}
	s.meet()
}

// Width returns how many lanes could run side by side now. It is at least one.
func (s *Lanes) Width() int { return max(min(s.inUse, s.Processors), 1) }

// signal is an input from N2, on its way to a lane.
type signal struct {
	kind    signalKind
	from    Association
	message n2.Message
	ran     n2.RANID
}

type signalKind uint8

const (
	messageCame signalKind = iota
	openingCame
	ranIDReused // for a connection of another lane
	associationEnded
)

func (l *lane) queue(each signal) { l.signals, l.dueAt = append(l.signals, each), 0 }

func (l *lane) takeSignals(now mono.Time) {
	for _, each := range l.signals {
		l.takeSignal(now, each)
	}
	clear(l.signals)
	l.signals, l.claims = l.signals[:0], 0
}

func (l *lane) takeSignal(now mono.Time, each signal) {
	switch each.kind {
	case messageCame:
		l.N2(now, each.from, each.message)
	case openingCame:
		l.QueueOpening(now, each.from, each.message.(*n2.InitialUEMessage))
	case associationEnded:
		l.AssociationDown(now, each.from)
	case ranIDReused:
		if g := l.gnbOn(each.from); g != nil {
			l.now = now
			l.loseRANID(g, each.ran)
		}
	}
}

// Associations is an Edge's.
func (s *Lanes) Associations() []Association { return s.front.Associations() }

// AssociationUp is an Edge's.
func (s *Lanes) AssociationUp(now mono.Time, a Association, peer netip.Addr, outStreams uint16) (taken bool) {
	s.all(now, func(e *Edge) { taken = e.AssociationUp(now, a, peer, outStreams) })
	return taken
}

// AssociationDown is an Edge's. The lanes act in Flush.
func (s *Lanes) AssociationDown(now mono.Time, a Association) {
	s.now = now
	s.front.AssociationDown(now, a)
	s.sharePaths()
	for _, l := range s.lanes {
		l.queue(signal{kind: associationEnded, from: a})
	}
}

// N2 is an Edge's. The lanes act in Flush.
func (s *Lanes) N2(now mono.Time, from Association, m n2.Message) {
	s.now = now
	came := signal{from: from, message: m}
	a := s.front.associations[from]
	if _, setsUp := m.(*n2.NGSetupRequest); a == nil || a.gnb == nil && !setsUp {
		s.front.N2(now, from, m)
		return
	}
	switch m := m.(type) {
	case *n2.NGSetupRequest, *n2.RANConfigurationUpdate, *n2.NGReset:
		s.front.N2(now, from, m)
		s.sharePaths()
		for _, l := range s.lanes {
			l.queue(came)
		}
	case *n2.InitialUEMessage:
		s.claim(s.laneFor(m), m.RAN, came)
	case *n2.PathSwitchRequest:
		s.laneWith(m.AMF).hurriesUntil = now.Add(handoversEndIn)
		s.claim(s.laneWith(m.AMF), m.RAN, came)
	case *n2.HandoverRequired:
		s.laneWith(m.AMF).queue(came)
	case *n2.HandoverRequestAcknowledge:
		s.claim(s.laneWith(m.AMF), m.RAN, came)
	case *n2.HandoverFailure:
		s.laneWith(m.AMF).queue(came)
	case *n2.ErrorIndication:
		s.laneWithEither(a, m.PartialIDs).queue(came)
	case interface{ Connection() n2.IDs }:
		s.laneWith(m.Connection().AMF).queue(came)
	default:
		s.front.N2(now, from, m)
	}
}

// QueueOpening is an Edge's.
func (s *Lanes) QueueOpening(now mono.Time, from Association, m *n2.InitialUEMessage) {
	s.now = now
	s.claim(s.laneFor(m), m.RAN, signal{kind: openingCame, from: from, message: m})
}

// laneWith returns the lane of a connection, or else the first, which will refuse its ID.
func (s *Lanes) laneWith(id n2.AMFID) *lane {
	return s.lanes[max(s.front.serials.laneOf(id), 1)-1]
}

func (s *Lanes) laneWithEither(a *association, ids n2.PartialIDs) *lane {
	if ids.AMF != nil {
		return s.laneWith(*ids.AMF)
	}
	for _, l := range s.lanes {
		if s.rouse(l).named(l.findGNB(n2.GNBID(a.gnb.ID)), ids) != nil {
			return l
		}
	}
	return s.lanes[0]
}

// laneFor returns the lane of a first message. A new UE gets the emptiest of as many as the edge's UEs call for.
func (s *Lanes) laneFor(m *n2.InitialUEMessage) *lane {
	name := claimedName(unverified(m.NAS))
	if m.TMSI != nil && isProtected(m.NAS) {
		name = cmp.Or(name, *m.TMSI)
	}
	if name != 0 {
		return s.laneNamed(uint32(name))
	}
	total := 0
	for _, l := range s.lanes {
		total += l.population()
	}
	emptiest := s.lanes[0]
	for _, l := range s.lanes[:min(total/s.UEsPerLane+leastLanes, s.Processors, len(s.lanes))] {
		if l.population() < emptiest.population() {
			emptiest = l
		}
	}
	return emptiest
}

// population counts a lane's UEs, with those that may be about to register.
func (l *lane) population() int {
	return len(l.residents) + l.proxy.Unrestored() + l.registrar.registering + len(l.entrance.queue) + l.openings.waiting + l.claims
}
