package serving

import (
	"baton/internal/base/flaw"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// Ask requests a grant to a target, after aborting any to another.
type Ask struct {
	session.Ref
	Target session.ShardID
	Urgent bool
}

// Release is the commit of a handover.
type Release struct {
	session.Ref
	Next    session.Epoch
	Ready   session.Version // the target's profile
	Carrier uint8
	ViaHome bool // the baseline: keep the ticket, and let the home wake the target
}

// ReportRelease tells the home of a release that the target has not confirmed.
type ReportRelease struct{ session.Ref }

// RepeatRelease tells it again.
type RepeatRelease struct{ session.Ref }

// Activate logs that a replica was shown the ticket, or has heard the phone somewhere new.
type Activate struct {
	session.Ref
	Ticket session.Ticket
	Radio  session.Endpoint
	Spent  session.Spend
}

// Surrender releases a session to nobody.
type Surrender struct {
	session.Ref
	Detach bool
	Spent  session.Spend // as the phone left it. Its last reading is saved only afterwards.
}

// OpenSurrender is the Surrender of a prepaid phone that has left uplink open. The home must hold that credit before it hears of the end:
// the last reading comes later, and the subscriber's next session may begin at once.
type OpenSurrender struct {
	Surrender
	Open session.OpenUplink
}

// Apply carries out a command that was logged at index. Each checks the state
// afresh, so of a release, an abort and a surrender only the first takes effect.
func (s *State) Apply(command wire.Coder, index uint64, unixMs int64) {
	// What lets the home move a session on waits until no replica can be serving it.
	final := stream.Options{Urgent: true, Barrier: index}
	switch c := command.(type) {
	case *Ask:
		s.ask(c)
	case *Release:
		if s.release(c) && c.ViaHome {
			s.Apply(&ReportRelease{c.Ref}, index, unixMs)
		}
	case *ReportRelease:
		if e := s.in(Released, c.Ref); e != nil && !e.Reported {
			e.change().Reported = true
			s.edge.Hold(e.Held)
			s.report(e, &peer.Released{Ref: e.grantRef()}, final)
		}
	case *RepeatRelease:
		if e := s.in(Released, c.Ref); e != nil && e.Reported {
			if s.old {
				final.Barrier = 0
			}
			s.report(e, &peer.Released{Ref: e.grantRef()}, final) // it must not overtake the first
		}
	case *Activate:
		s.confirm(c)
	case *Renounced:
		s.renounced(c)
	case *AskBack:
		if e := s.in(Serving, c.Ref); e != nil {
			s.report(e, &peer.AskBack{Ref: c.Ref}, stream.Options{Urgent: true})
		}
	case *peer.Relocated:
		if e := s.in(Serving, c.Ref); e != nil && e.Cell != c.Cell {
			e.change().Cell = c.Cell
			s.edge.Hold(e.Held)
			s.report(e, c, stream.Options{})
		}
	case *GiveBack:
		if e := s.sessions.Get(c.ID); e != nil {
			s.report(e, &peer.Unwanted{Ref: c.Ref}, stream.Options{})
		}
	case *OpenSurrender:
		if e := s.in(Serving, c.Ref); e != nil {
			s.report(e, &peer.Counts{Ref: c.Ref, IMSI: e.IMSI, Warrant: e.Warrant, Counts: c.Open[:]}, stream.Options{})
		}
		s.Apply(&c.Surrender, index, unixMs)
	case *Surrender:
		if e := s.in(Serving, c.Ref); e != nil {
			e.raiseSpent(c.Spent)
			h := e.change()
			h.Phase, h.Grant, h.NextTicket = Surrendered, session.Grant{}, session.Ticket{}
			s.edge.Hold(e.Held)
			s.reportSpend(e)
			s.report(e, &peer.Surrender{Ref: c.Ref, Detach: c.Detach}, final)
		}
	case *SetSkew:
		s.skews.set(c)
	case *Submit:
		s.submit(c, unixMs)
	case *Witness:
		s.witness(c)
	case *Drafts:
		s.keepDrafts(c, unixMs)
	case *Reckon:
		s.reckon(c)
	case *Chore:
		s.chore()
	case *AgeDrafts:
		s.ageDrafts()
	case *Readings:
		s.saveReadings(c, unixMs)
	case *AddBytes:
		s.addBytes(c, unixMs)
	case *ActivateAdding:
		s.activateAdding(c)
	}
}

func (e *entry) grantRef() session.Ref { return session.Ref{ID: e.ID, Epoch: e.Grant.Epoch} }

func (s *State) ask(c *Ask) {
	e := s.in(Serving, c.Ref)
	if e == nil || e.asked || e.Grant.Target == c.Target {
		return
	}
	if e.Grant.Epoch != 0 {
		s.report(e, &peer.Abort{Ref: e.grantRef()}, stream.Options{})
		h := e.change()
		h.Grant, h.NextTicket = session.Grant{}, session.Ticket{}
	}
	e.asked = true
	s.report(e, &peer.Ask{Ref: c.Ref, Target: c.Target, Urgent: c.Urgent}, stream.Options{Urgent: c.Urgent})
}

func (s *State) release(c *Release) bool {
	e := s.in(Serving, c.Ref)
	if e == nil || e.Grant.Epoch != c.Next || c.Next == 0 || e.Profile.Version > c.Ready && !flaw.On(flaw.ProfileFeed) {
		return false
	}
	h := e.change()
	h.Phase, h.Carrier = Released, c.Carrier
	s.tally.releases++
	if c.ViaHome {
		h.NextTicket = session.Ticket{}
	}
	s.edge.Hold(e.Held)
	return true
}

func (s *State) confirm(c *Activate) {
	if s.activate(c) {
		confirmation := c.confirmation()
		s.report(s.find(c.Ref), &confirmation, stream.Options{})
	}
}

func (m *Activate) confirmation() peer.Confirm {
	return peer.Confirm{Ref: m.Ref, Ticket: m.Ticket, Radio: m.Radio}
}

// activate reports whether it has woken a grant.
func (s *State) activate(c *Activate) bool {
	e := s.find(c.Ref)
	if e == nil || e.Phase > Serving {
		return false
	}
	wakes := e.Phase == Staged
	if wakes && !session.Same(c.Ticket.Digest(), e.Digest) {
		return false
	}
	h := e.change()
	if wakes {
		h.Phase, h.Ticket = Serving, c.Ticket
		s.tally.activations++
	}
	h.Radio, h.Spent = c.Radio, e.Spent.Max(c.Spent)
	s.edge.Hold(e.Held)
	return wakes
}

// Code implements wire.Coder.
func (m *Ask) Code(c *wire.Codec) {
	m.Ref.Code(c)
	wire.Int(c, &m.Target)
	c.Bool(&m.Urgent)
}

// Code implements wire.Coder.
func (m *Release) Code(c *wire.Codec) {
	m.Ref.Code(c)
	wire.Int(c, &m.Next)
	wire.Int(c, &m.Ready)
	wire.Int(c, &m.Carrier)
	c.Bool(&m.ViaHome)
}

// Code implements wire.Coder.
func (m *Activate) Code(c *wire.Codec) {
	m.Ref.Code(c)
	c.Fixed(m.Ticket[:])
	wire.Int(c, &m.Radio)
	m.Spent.Code(c)
}

// Code implements wire.Coder.
func (m *Surrender) Code(c *wire.Codec) {
	m.Ref.Code(c)
	c.Bool(&m.Detach)
	if c.Since(3) {
		m.Spent.Code(c)
	}
}

// Code implements wire.Coder.
func (m *OpenSurrender) Code(c *wire.Codec) {
	m.Surrender.Code(c)
	for i := range m.Open {
		m.Open[i].Code(c)
	}
}
