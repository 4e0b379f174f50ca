package home

import (
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A closed shard has no sessions, and nothing but Load writes its subscribers. So a load needs none of
// provisioning's checks, and one that is repeated after a kill finds only what the same backup has put there.

var errRestored = admin.Refusal{Reason: "it has been restored already, and is in use"}

// Closed reports whether the shard waits for the end of a restore.
func (s *State) Closed() bool { return s.desk.closed }

// Load applies a part of a backup.
func (s *State) Load(r *admin.Load) (*admin.Results, error) {
	if !s.desk.closed {
		return nil, errRestored
	}
	s.desk.loaded = true
	if s.desk.planRevision == 0 { // or else the first home is open, and has set a plan since
		for _, p := range r.Plans {
			s.storePlan(p)
		}
	}
	results := make(admin.Results, len(r.Subscribers))
	for i := range results {
		results[i].Outcome = s.load(&r.Subscribers[i])
	}
	return &results, nil
}

func (s *State) load(in *admin.Saved) admin.Outcome {
	plan := s.planNamed(in.Plan)
	switch {
	case in.IMSI.Key() == 0 && s.HasRehomed() && s.poolOf(in.FixedAddress) != nil:
		s.poolOf(in.FixedAddress).reserve(in.FixedAddress)
		return admin.Unchanged
	case in.IMSI.Key() == 0:
		return admin.Invalid
	case plan < 0 && !in.Deleted:
		return admin.NoPlan
	}
	row, known := s.subscribers.rowOf(in.IMSI)
	if !known {
		row = s.rowFor(&in.Subscriber)
	}
	sub := s.subscribers.at(row)
	sub.raise(&in.Subscriber)
	sub.barred = sub.barred || in.Barred
	s.inheritTopUps(in.IMSI, in.TopUps)
	if in.Deleted {
		return admin.Unchanged
	}
	if sub.deleted {
		s.deleted--
		sub.deleted, sub.prepaid = false, in.Prepaid
		s.subscribers.setPlan(sub, uint16(plan))
		sub.merge(&in.Subscriber)
		s.subscribers.renumbered(row, session.MSISDN{}, sub.msisdn)
		sub.version++
		s.newCredit(sub, sub.version, in.BalanceBytes)
		sub.spent, sub.earlier = in.DebtBytes, in.DebtBytes
		sub.month, sub.monthSize, sub.monthBytes = in.Allowances.Month, in.Allowances.MonthSize, in.Allowances.MonthBytes
		for _, b := range in.Allowances.Bundles {
			s.desk.bundles.add(sub.imsi, b)
		}
	}
	if in.FixedAddress == 0 {
		return admin.Created
	}
	if s.foreignBlockOf(in.FixedAddress) != nil {
		sub.fixed = in.FixedAddress
		return admin.Created
	}
	return s.fixAddress(sub, in.FixedAddress)
}

// Open ends the restore, if that has not been done.
func (s *State) Open(r *admin.Open, unixMs int64) {
	if s.desk.closed {
		s.desk.closed, s.desk.restoredUnixMs, s.serial = false, unixMs, r.Serial
	}
}

// RestoredUnixMs is when the restore ended, or zero.
func (s *State) RestoredUnixMs() int64 { return s.desk.restoredUnixMs }
