package home

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// This file is the State as an smsc.Home.

// Mailboxes is told what bears on a subscriber's texts.
type Mailboxes interface {
	// Reachable says that the subscriber has a new core, or is no longer barred. It changes no replicated state.
	Reachable(imsi session.IMSI)
	// Removed follows its deletion.
	Removed(imsi session.IMSI)
	// Give removes the texts of a subscriber that is Settled, for another home to Take.
	Settled(imsi session.IMSI) bool
	Give(imsi session.IMSI) []byte
	Take(imsi session.IMSI, given []byte)
}

type noMailboxes struct{}

func (noMailboxes) Reachable(session.IMSI)    {}
func (noMailboxes) Removed(session.IMSI)      {}
func (noMailboxes) Settled(session.IMSI) bool { return true }
func (noMailboxes) Give(session.IMSI) []byte  { return nil }
func (noMailboxes) Take(session.IMSI, []byte) {}

// SetMailboxes must precede the first log entry.
func (s *State) SetMailboxes(m Mailboxes) { s.mailboxes = m }

// Correspondent describes a subscriber that the shard holds.
func (s *State) Correspondent(imsi session.IMSI) (c text.Correspondent, held bool) {
	_, sub := s.find(imsi)
	if sub == nil {
		return c, false
	}
	c = text.Correspondent{Number: text.Address(sub.msisdn.International().String()), Barred: sub.barred}
	if l := s.sessions.Get(sub.latest); l != nil && !l.doomed {
		c.Session, c.Address, c.Owner = l.id, l.address, l.owner
	}
	return c, true
}

// HolderOf returns the subscriber that has a number. One that an early release let several share is nobody's.
func (s *State) HolderOf(n session.MSISDN) (imsi session.IMSI, held bool) {
	h := s.subscribers.byNumber.Get(n.Key())
	if h.count != 1 {
		return imsi, false
	}
	return s.subscribers.at(h.rows).imsi, true
}

// UnsureOfNumbers reports whether a number that the shard lacks may yet turn out to be its subscriber's, or has gone to a home that was asked too early.
func (s *State) UnsureOfNumbers() bool {
	return s.desk.closed || s.layout.Open && len(s.layout.Takers) > 0
}

// Warrants reports whether the homes gave a shard the subscriber to serve under that epoch.
func (s *State) Warrants(p *text.Proof) bool {
	if p.Warrant != session.NewWarrant(&s.key, p.ID, p.IMSI, p.Epoch, p.Served) {
		return false
	}
	// A warrant covers only a mix of the session and the IMSI, which another pair can share.
	row, known := s.subscribers.rowOf(p.IMSI)
	return s.MovedTo(p.IMSI) != 0 || known && s.mayHaveHad(row, p.ID)
}

// SealerOf returns the subscriber and the report key of a session, while that is the subscriber's last.
func (s *State) SealerOf(id session.ID) (imsi session.IMSI, key session.Key, known bool) {
	late, l := s.LateKey(id), s.sessions.Get(id)
	var sub *subscriber
	switch {
	case late == nil || l != nil && l.doomed:
		return imsi, key, false
	case l != nil:
		sub = s.subscribers.at(l.row)
	default:
		sub = s.subscribers.at(Row(s.books.tabs.Peek(id).Row))
	}
	return sub.imsi, late.Key, sub.latest == id
}

// IsGround reports whether the log's layout has a core on the ground.
func (s *State) IsGround(core session.CoreID) bool { return slices.Contains(s.layout.Grounds, core) }
