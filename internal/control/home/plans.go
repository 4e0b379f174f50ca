package home

import (
	"hash/crc32"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

const maxPlans = 4096

// planNamed returns a plan's number, or -1.
func (s *State) planNamed(name string) int {
	if number, known := s.desk.planNumbers[name]; known && !s.plans[number].Tariff.Deleted {
		return number
	}
	return -1
}

// planToJoin is planNamed for a subscriber, which may be nil. A closed plan takes none but its own.
func (s *State) planToJoin(name string, sub *subscriber) int {
	plan := s.planNamed(name)
	if plan >= 0 && s.plans[plan].Tariff.ClosedAt != 0 && (sub == nil || int(sub.plan) != plan) {
		return -1
	}
	return plan
}

// numberPlans indexes the plans of a new State, or of a snapshot.
func (s *State) numberPlans() {
	s.desk.planNumbers = make(map[string]int, len(s.plans))
	for number, p := range s.plans {
		s.desk.planNumbers[p.Name] = number
		if p.Tariff.Deleted {
			s.desk.freePlans = append(s.desk.freePlans, number)
		}
	}
}

// Plans returns a copy of the plans.
func (s *State) Plans() []admin.Plan {
	return slices.DeleteFunc(slices.Clone(s.plans), func(p admin.Plan) bool { return p.Tariff.Deleted })
}

// DefinePlan creates or changes a plan, and feeds it to the other homes. It does so even
// if nothing changes here, which mends homes that an earlier release has left different.
func (s *State) DefinePlan(r *admin.DefinePlan) (*admin.PlanDefined, error) {
	if s.self != s.layout.Homes[0] {
		return nil, admin.Refusal{Reason: "only the first home shard sets plans"}
	}
	p, was := r.Plan, session.Service{Voice: true, Data: true}
	if i := s.planNamed(p.Name); i >= 0 {
		was = s.plans[i].Service
	}
	if r.KeepVoice {
		p.Service.Voice = was.Voice
	}
	if r.KeepData {
		p.Service.Data = was.Data
	}
	if r.KeepRate {
		p.Service.RateBitsPerS = was.RateBitsPerS
	}
	if r.KeepUnanswered {
		p.Service.UnansweredBytes = was.UnansweredBytes
	}
	setIf(^r.Sets&admin.SetsFreeDestinations, &p.Service.FreeDestinations, was.FreeDestinations)
	setIf(^r.Sets&admin.SetsListedVoice, &p.Service.ListedVoice, was.ListedVoice)
	setIf(^r.Sets&admin.SetsVoiceRate, &p.Service.VoiceKbitPerS, was.VoiceKbitPerS)
	if !p.Service.Voice {
		p.Service.VoiceKbitPerS = 0
	}
	tariff, err := s.definedTariff(r)
	if err != nil {
		return nil, err
	}
	p.Tariff = tariff
	if err := s.PutPlan(p); err != nil {
		return nil, err
	}
	s.desk.planRevision++
	for _, other := range s.layout.Homes[1:] {
		s.feedDefinition(other, &p)
	}
	return &admin.PlanDefined{Plan: p, Revision: s.desk.planRevision}, nil
}

func (s *State) feedDefinition(home session.ShardID, p *admin.Plan) {
	plain := peer.Plan{Name: p.Name, Service: p.Service, Revision: s.desk.planRevision}
	var entry wire.Coder = &plain
	if p.Tariff != (session.Tariff{}) {
		entry = &peer.TariffPlan{Plan: plain, Tariff: p.Tariff}
	}
	s.feed(home, entry, true)
}

// briefNewHomes has the keeper feed every plan to the homes that the last version of the layout lacked.
func (s *State) briefNewHomes(known []session.ShardID) {
	for _, home := range s.layout.Homes {
		if s.self != s.layout.Homes[0] || slices.Contains(known, home) {
			continue
		}
		for _, p := range s.Plans() {
			s.feedDefinition(home, &p)
		}
	}
}

// definedTariff returns the Tariff that a definition leaves a plan with.
func (s *State) definedTariff(r *admin.DefinePlan) (t session.Tariff, err error) {
	plan, given := s.planNamed(r.Plan.Name), &r.Plan.Tariff
	if plan >= 0 {
		t = s.plans[plan].Tariff
	}
	switch {
	case r.Sets != 0 && !s.AtLevel(level.V4):
		return t, admin.Refusal{Reason: "it has yet to reach level 4"}
	case r.Sets&^admin.SetsAll != 0 && plan < 0:
		return t, admin.ErrNoPlan
	case r.Sets&admin.Closes != 0 && plan == 0:
		return t, admin.Refusal{Reason: "the default plan cannot be deleted"}
	case r.Sets&(admin.Closes|admin.Deletes) != 0 && s.layout.Pending():
		return t, admin.Refusal{Reason: "subscribers are changing homes, so one may be missed on this plan; let `baton apply` finish first"}
	case r.Sets&admin.Closes != 0:
		t.ClosedAt = s.desk.planRevision + 1
		return t, nil
	case r.Sets&admin.Deletes != 0 && (t.ClosedAt == 0 || t.ClosedAt != given.ClosedAt):
		return t, admin.Refusal{Reason: "the plan has been changed meanwhile"}
	case r.Sets&admin.Deletes != 0:
		return session.Tariff{Deleted: true}, nil
	}
	t.ClosedAt = 0
	setIf(r.Sets&admin.SetsAllowance, &t.AllowanceBytes, given.AllowanceBytes)
	setIf(r.Sets&admin.SetsDay, &t.RenewsOn, given.RenewsOn)
	setIf(r.Sets&admin.SetsZone, &t.Zone, given.Zone)
	setIf(r.Sets&admin.SetsSlowed, &t.SlowedBitsPerS, given.SlowedBitsPerS)
	setIf(r.Sets&admin.SetsSlowsPrepaid, &t.SlowsPrepaid, given.SlowsPrepaid)
	setIf(r.Sets&admin.SetsNotifyAt, &t.NotifyAt, given.NotifyAt)
	setIf(r.Sets&admin.SetsNotifyBelow, &t.NotifyBelowBytes, given.NotifyBelowBytes)
	return t, nil
}

func setIf[T any](part admin.TariffParts, field *T, value T) {
	if part != 0 {
		*field = value
	}
}

// FedPlan takes what the first home shard has set. That shard alone counts the plans, so none is refused here.
func (s *State) FedPlan(from session.ShardID, e *peer.Plan) {
	s.FedTariffPlan(from, &peer.TariffPlan{Plan: *e})
}

// FedTariffPlan is FedPlan for a plan that has a Tariff.
func (s *State) FedTariffPlan(from session.ShardID, e *peer.TariffPlan) {
	if from == s.layout.Homes[0] {
		s.storePlan(admin.Plan{Name: e.Name, Service: e.Service, Tariff: e.Tariff})
		s.desk.planRevision = e.Revision
	}
}

// PutPlan creates or changes a plan at this shard alone.
func (s *State) PutPlan(p admin.Plan) error {
	if s.planNamed(p.Name) < 0 && len(s.plans)-len(s.desk.freePlans) >= maxPlans {
		return admin.Refusal{Reason: "a home holds at most 4,096 plans"}
	}
	s.storePlan(p)
	return nil
}

func (s *State) storePlan(p admin.Plan) {
	i, known := s.desk.planNumbers[p.Name]
	if free := s.desk.freePlans; !known && len(free) > 0 {
		i, known = free[0], true
		delete(s.desk.planNumbers, s.plans[i].Name)
		s.desk.planNumbers[p.Name] = i
	}
	switch {
	case !known:
		s.desk.planNumbers[p.Name] = len(s.plans)
		s.plans = append(s.plans, p)
	case s.plans[i] != p:
		s.replacePlan(i, p)
	}
}

func (s *State) replacePlan(i int, p admin.Plan) {
	was := s.plans[i]
	s.plans[i] = p
	place, free := slices.BinarySearch(s.desk.freePlans, i)
	if free && !p.Tariff.Deleted {
		s.desk.freePlans = slices.Delete(s.desk.freePlans, place, place+1)
	} else if !free && p.Tariff.Deleted {
		s.desk.freePlans = slices.Insert(s.desk.freePlans, place, i)
	}
	if was.Tariff.AllowanceBytes != 0 && p.Tariff.AllowanceBytes == 0 {
		s.desk.renewals.set(i, nil)
	}
	s.subscribers.planChanged(i)
	s.feedPlan(i)
}

// feedPlan has every session on a plan fed its new profile.
func (s *State) feedPlan(plan int) {
	if s.AtLevel(level.V4) {
		s.desk.refresh.planChanged(plan)
		return
	}
	for row := range Row(s.subscribers.rows) {
		if sub := s.subscribers.at(row); int(sub.plan) == plan {
			s.feedProfile(sub)
		}
	}
}

// planDigest does not depend on the order in which the plans were made.
func (s *State) planDigest() (digest uint32) {
	var coded []byte
	for _, p := range s.Plans() {
		coded = wire.Append(coded[:0], &p)
		digest += crc32.ChecksumIEEE(coded)
	}
	return digest
}
