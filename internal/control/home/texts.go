package home

import (
	"cmp"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

// This file is the State as an smsc.Home.

// Mailboxes is told what bears on a subscriber's texts.
type Mailboxes interface {
	// Reachable says that the subscriber has a new core, or is no longer barred. It changes no replicated state.
	Reachable(imsi session.IMSI)
	// Removing precedes its deletion, and Removed follows that. last is its last session, or zero.
	Removing(imsi session.IMSI, last session.ID)
	Removed(imsi session.IMSI, last session.ID)
	// Rekeyed says that its keys have been replaced.
	Rekeyed(imsi session.IMSI, last session.ID)
	// Succeeded follows the creation of a subscriber whose IMSI another has had. epoch is the highest that was issued so far.
	Succeeded(imsi session.IMSI, epoch session.Epoch)
	// AwaitsOldCores reports whether a core may still have parts that it has saved below level 6.
	AwaitsOldCores() bool
	// MayBeStranded says that a standard UE's session has ended, and that these cores may have texts from it.
	MayBeStranded(imsi session.IMSI, asked []text.Reckoning)
	// AcceptLoss says that the end of the log is gone.
	AcceptLoss()
	// Give removes the texts of a subscriber that is Settled, for another home to Take.
	Settled(imsi session.IMSI) bool
	Give(imsi session.IMSI) []byte
	Take(imsi session.IMSI, given []byte)
	// Accept is given what another home has forwarded.
	Accept(from session.ShardID, entry wire.Coder)
}

type noMailboxes struct{}

func (noMailboxes) Reachable(session.IMSI)                       {}
func (noMailboxes) Rekeyed(session.IMSI, session.ID)             {}
func (noMailboxes) Removing(session.IMSI, session.ID)            {}
func (noMailboxes) Removed(session.IMSI, session.ID)             {}
func (noMailboxes) Succeeded(session.IMSI, session.Epoch)        {}
func (noMailboxes) MayBeStranded(session.IMSI, []text.Reckoning) {}
func (noMailboxes) AwaitsOldCores() bool                         { return false }
func (noMailboxes) AcceptLoss()                                  {}
func (noMailboxes) Settled(session.IMSI) bool                    { return true }
func (noMailboxes) Give(session.IMSI) []byte                     { return nil }
func (noMailboxes) Take(session.IMSI, []byte)                    {}
func (noMailboxes) Accept(session.ShardID, wire.Coder)           {}

// SetMailboxes must precede the first log entry.
func (en *env) SetMailboxes(m Mailboxes) { en.mailboxes = m }

// Correspondent describes a subscriber that the shard holds.
func (s *State) Correspondent(imsi session.IMSI) (c text.Correspondent, held bool) {
	_, sub := s.subscribers.find(imsi)
	if sub == nil {
		return c, false
	}
	c = text.Correspondent{Number: text.Address(sub.msisdn.International().String()), Realm: s.realmOf(sub), Barred: sub.barred}
	if l := s.sessions.Get(sub.latest); l != nil && !l.terminated {
		c.Session, c.Address, c.Owner, c.Epoch = l.id, l.address, l.owner, l.epoch
		if l.secrets != nil {
			c.Relayed, c.Rescued = true, l.secrets.rescued
		}
		for i, shard := range l.formerShards {
			if core := l.recent[i].To; core != 0 {
				c.Formers[i] = core.Shard(int(shard))
			}
		}
	}
	return c, true
}

// HolderOf returns the subscriber that has a number, or zero. One that an early release let several share is nobody's.
// left says that it has been given to another home, which may not have it yet.
func (s *State) HolderOf(n session.MSISDN) (holder text.Party, left bool) {
	h := s.subscribers.byNumber.Get(n.Key())
	if h.count != 1 {
		return 0, h.count > 1 && len(s.Rehoming.giving.parcels) > 0
	}
	sub := s.subscribers.at(h.rows)
	if sub.gone {
		return 0, true
	}
	return text.Subscriber(sub.imsi), false
}

// HomeOfSender returns the home that has a party, or has given it away.
func (s *State) HomeOfSender(p text.Party, realm session.CoreID) session.ShardID {
	if p.IsApplication() {
		return s.layout.Homes[0]
	}
	holder, _ := s.layout.Directory.Homes(s.layout.Directory.SlotOf(realm, p.IMSI()))
	return holder
}

// forwardedText is an entry of some shard's stream, for a subscriber that has left.
type forwardedText struct {
	from session.ShardID
	text.Envelope
}

func (m *forwardedText) Code(c *wire.Codec) {
	wire.Int(c, &m.from)
	m.Envelope.Code(c)
}

// ForwardText sends an entry on behind its subscriber's parcel, and reports whether that has left. Either the session or the IMSI may be zero.
func (s *State) ForwardText(from session.ShardID, id session.ID, imsi session.IMSI, entry wire.Coder) bool {
	if _, sub := s.subscribers.find(imsi); sub != nil || !s.HasRehomed() {
		return false
	}
	to := cmp.Or(s.Directory.Elsewhere(id), s.Directory.MovedTo(imsi))
	if to != 0 {
		s.Feeds.send(to, &forwardedText{from, text.Envelope{Body: entry, Level: s.Level()}}, true)
	}
	return to != 0
}

// ForwardReport is ForwardText for a report. Other homes send that to a slot's giver until the round ends,
// also if the taker has created its sender, of which the giver has no row.
func (s *State) ForwardReport(report *text.Text) bool {
	imsi := report.Sender.IMSI()
	slot := s.layout.Directory.SlotOf(report.Realm, imsi)
	_, next := s.layout.Directory.Homes(slot)
	if _, sub := s.subscribers.find(imsi); sub != nil || next == 0 || next == s.self || s.Directory.HomeOf(report.Realm, imsi) == s.self {
		return false
	}
	s.Feeds.send(s.route(slot), &forwardedText{s.self, text.Envelope{Body: report, Level: s.Level()}}, true)
	return true
}

// HasSession reports whether this home has a session, or its tab.
func (s *State) HasSession(id session.ID) bool { return s.Directory.Holds(id) }

// Warrants reports whether the homes gave a shard the subscriber to serve under that epoch.
func (s *State) Warrants(p *text.Proof) bool {
	if p.Warrant != session.NewWarrant(&s.key, p.ID, p.IMSI, p.Epoch, p.Served) {
		return false
	}
	// A warrant covers only a mix of the session and the IMSI, which another pair can share.
	row, known := s.subscribers.rowOf(p.IMSI)
	return known && s.Books.mayHaveHad(row, p.ID)
}

// LastServed returns the address of a session that the home has, and its latest owner and epoch.
func (s *State) LastServed(id session.ID) (session.Address, session.ShardID, session.Epoch) {
	if l := s.sessions.Get(id); l != nil {
		latest := l.ownership()
		return l.address, latest.Shard, latest.Epoch
	}
	t := s.tabs.Peek(id)
	return t.Address, t.Ownership.Shard, t.Ownership.Epoch
}

// HoldsNumber reports whether a ballot has the claim of a number.
func (s *State) HoldsNumber(b admin.Ballot, n session.MSISDN) bool {
	return s.Ballots.holds(b, admin.ClaimedNumber(n))
}

// Level is that of the log entry which is being applied.
func (s *State) Level() level.Level { return s.level.Level() }

// IsGround reports whether the log's layout has a core on the ground.
func (en *env) IsGround(core session.CoreID) bool { return slices.Contains(en.layout.Grounds, core) }
