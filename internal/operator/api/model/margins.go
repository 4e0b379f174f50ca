package model

import (
	"fmt"
	"math"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

// MaxGivenSQN is the highest SQN that a subscriber may be given: a challenge needs a higher one.
const MaxGivenSQN = aka.MaxSQN - 1

// MaxLostSeconds is the longest time whose margins leave half of every number's range.
const MaxLostSeconds = math.MaxUint32 / 2 / max(admin.EpochsPerSecond, admin.VersionsPerSecond)

// Margins bounds what one subscriber can have used in some time.
type Margins struct {
	SQN     uint64
	Epoch   session.Epoch
	Version session.Version
}

// MarginsFor returns the margins for that many seconds.
func MarginsFor(seconds uint64) Margins {
	seconds = min(seconds, MaxLostSeconds)
	return Margins{seconds * admin.SQNsPerSecond, session.Epoch(seconds * admin.EpochsPerSecond), session.Version(seconds * admin.VersionsPerSecond)}
}

// Lift protects a subscriber that was provisioned after the backup, and is now being provisioned again.
// The old federation counted on from the SQN that it was given, so the margin lies above that. One SQN is left to resynchronise with.
func (m Margins) Lift(s *admin.Subscriber) {
	m.SQN = min(s.SQN+m.SQN, MaxGivenSQN)
	m.Floor(s)
}

// Floor makes a subscriber's numbers no less than the margins.
func (m Margins) Floor(s *admin.Subscriber) {
	s.SQN, s.Epoch, s.Version = max(s.SQN, m.SQN), max(s.Epoch, m.Epoch), max(s.Version, m.Version)
}

// Raise adds the margins to the numbers of a subscriber from a backup. An SQN
// stops at the top of its range, where no further vector can be made.
func (m Margins) Raise(s *admin.Subscriber) error {
	if s.Epoch > math.MaxUint32-m.Epoch || s.Version > math.MaxUint32-m.Version {
		return fmt.Errorf("the epoch or profile version of %v is too high to raise", s.IMSI)
	}
	s.SQN, s.Epoch, s.Version = min(s.SQN+m.SQN, aka.MaxSQN), s.Epoch+m.Epoch, s.Version+m.Version
	return nil
}
