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
	if number, known := s.desk.planNumbers[name]; known {
		return number
	}
	return -1
}

// numberPlans indexes the plans of a new State, or of a snapshot.
func (s *State) numberPlans() {
	s.desk.planNumbers = make(map[string]int, len(s.plans))
	for number, p := range s.plans {
		s.desk.planNumbers[p.Name] = number
	}
}

// Plans returns a copy of the plans.
func (s *State) Plans() []admin.Plan { return slices.Clone(s.plans) }

// DefinePlan creates or changes a plan, and feeds it to the other homes. It does so even
// if nothing changes here, which mends homes that an earlier release has left different.
func (s *State) DefinePlan(r *admin.DefinePlan) (*admin.PlanDefined, error) {
	if s.self != s.layout.Keeper {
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
	if err := s.PutPlan(p); err != nil {
		return nil, err
	}
	s.desk.planRevision++
	entry := &peer.Plan{Name: p.Name, Service: p.Service, Revision: s.desk.planRevision}
	for _, other := range s.founding.Homes[1:] {
		s.feed(other, entry, true)
	}
	return &admin.PlanDefined{Plan: p, Revision: entry.Revision}, nil
}

// FedPlan takes what the first home shard has set. That shard alone counts the plans, so none is refused here.
func (s *State) FedPlan(from session.ShardID, e *peer.Plan) {
	if from == s.layout.Keeper {
		s.storePlan(admin.Plan{Name: e.Name, Service: e.Service})
		s.desk.planRevision = e.Revision
	}
}

// PutPlan creates or changes a plan at this shard alone.
func (s *State) PutPlan(p admin.Plan) error {
	if s.planNamed(p.Name) < 0 && len(s.plans) >= maxPlans {
		return admin.Refusal{Reason: "a home holds at most 4,096 plans"}
	}
	s.storePlan(p)
	return nil
}

func (s *State) storePlan(p admin.Plan) {
	switch i := s.planNamed(p.Name); {
	case i < 0:
		s.desk.planNumbers[p.Name] = len(s.plans)
		s.plans = append(s.plans, p)
	case s.plans[i] != p:
		s.plans[i] = p
		s.subscribers.planChanged(i)
		s.feedPlan(i)
	}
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
	for i := range s.plans {
		coded = wire.Append(coded[:0], &s.plans[i])
		digest += crc32.ChecksumIEEE(coded)
	}
	return digest
}
