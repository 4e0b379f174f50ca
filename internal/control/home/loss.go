package home

import (
	"math"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/usage/billing"
)

// A home that accepts a loss no longer knows which numbers the lost entries gave out. Gateways, phones, SIMs and billing
// still have them. So before anything else it skips all that it can have used since the last entry that it has.

// foundingSerials is the range of a new home's first serial. It takes two years to go round, and leaves most serials above it.
const foundingSerials = 1 << 38

// SkipAhead is among a leader's first commands, if its shard has accepted more losses than the log has made good.
type SkipAhead struct{ Losses uint64 }

// Code implements wire.Coder.
func (m *SkipAhead) Code(c *wire.Codec) { wire.Int(c, &m.Losses) }

// Losses returns how many accepted losses the log has made good.
func (s *State) Losses() uint64 { return s.losses }

// Logged notes the time of an entry that has been applied.
func (s *State) Logged(unixMs int64) {
	if s.old {
		return
	}
	if s.loggedUnixMs == 0 && (s.Authentication.serial == 0 || s.losses > 0) {
		s.Authentication.setSerial(max(s.Authentication.serial, s.Authentication.foundingSerial(unixMs)))
	}
	s.loggedUnixMs = unixMs
}

// foundingSerial skips the sessions that a home can have begun since its federation's file was made. One whose data
// has been deleted may be founded again with that file, and a gateway node may still have counts of the last one's sessions.
func (au *authentication) foundingSerial(unixMs int64) uint64 {
	if au.founding.Generation == 0 { // the file does not say when
		return 0
	}
	return uint64(max(unixMs-au.founding.Made().UnixMilli(), 0)) * admin.SessionsPerSecond / 1000 % foundingSerials
}

// SkipAhead applies the command.
func (s *State) SkipAhead(m *SkipAhead, ledger *billing.Ledger, unixMs int64) {
	if m.Losses <= s.losses {
		return
	}
	s.losses = m.Losses
	lostMs := min(max(unixMs-s.loggedUnixMs, 0), admin.LongestLoss.Milliseconds()) + admin.LossSlack.Milliseconds()
	seconds := uint64(lostMs / 1000)
	s.Authentication.setSerial(s.Authentication.serial + seconds*admin.SessionsPerSecond)
	for row := range Row(s.subscribers.rows) {
		sub := s.subscribers.at(row)
		sub.sqn = raised(sub.sqn, seconds*admin.SQNsPerSecond, aka.MaxSQN)
		sub.epoch = raised(sub.epoch, session.Epoch(seconds*admin.EpochsPerSecond), math.MaxUint32)
		sub.version = raised(sub.version, session.Version(seconds*admin.VersionsPerSecond), math.MaxUint32)
	}
	s.Consumers.skip(ledger, seconds*admin.RecordsPerSecond)
	if s.AtLevel(level.V5) {
		s.mailboxes.AcceptLoss()
	}
}

// SkipSessions is among a leader's first commands. A home that starts on old copies of its disks cannot tell that from having been
// switched off, and gateways may still have counts under the session ids that it has lost. Those would be billed to the next
// subscriber to get each id. So every term skips the ids that can have been used since the last entry, and at least a second's.
type SkipSessions struct{}

// Code implements wire.Coder.
func (*SkipSessions) Code(*wire.Codec) {}

// SkipSessions applies the command.
func (au *authentication) SkipSessions(unixMs int64) {
	if au.loggedUnixMs == 0 { // this is its first entry: see foundingSerial
		return
	}
	unloggedMs := min(max(unixMs-au.loggedUnixMs, time.Second.Milliseconds()), admin.LongestLoss.Milliseconds())
	au.serial += uint64(unloggedMs) * admin.SessionsPerSecond / 1000
}

// raised adds a margin, but leaves a number at least half of the room that it had.
func raised[N ~uint32 | ~uint64](n, margin, most N) N { return n + min(margin, (most-min(n, most))/2) }
