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

// plans is the catalogue of plans. The first home shard defines them, and feeds them to the others.
//
// Invariants: a plan keeps its number for as long as it exists, and plan 0, the default, always does.
type plans struct {
	*env
	feeds *feeds

	list     []admin.Plan // by number
	revision uint64
	// A snapshot has neither of these indexes.
	numbers map[string]int // by name
	free    []int          // the numbers of the deleted plans, in order
	// changed follows each change of a plan that has a number already.
	changed func(plan int, was admin.Plan)
	// monthOf returns the month that a plan has last begun.
	monthOf func(plan int) session.Month
}

// named returns a plan's number, or -1.
func (ps *plans) named(name string) int {
	if number, known := ps.numbers[name]; known && !ps.list[number].Tariff.Deleted {
		return number
	}
	return -1
}

// toJoin is planNamed for a subscriber, which may be nil. A closed plan takes none but its own.
func (ps *plans) toJoin(name string, sub *subscriber) int {
	plan := ps.named(name)
	if plan >= 0 && ps.list[plan].Tariff.ClosedAt != 0 && (sub == nil || int(sub.plan) != plan) {
		return -1
	}
	return plan
}

// index indexes the plans of a new State, or of a snapshot.
func (ps *plans) index() {
	ps.numbers = make(map[string]int, len(ps.list))
	for number, p := range ps.list {
		ps.numbers[p.Name] = number
		if p.Tariff.Deleted {
			ps.free = append(ps.free, number)
		}
	}
}

// List returns a copy of the plans.
func (ps *plans) List() []admin.Plan {
	return slices.DeleteFunc(slices.Clone(ps.list), func(p admin.Plan) bool { return p.Tariff.Deleted })
}

// Define creates or changes a plan, and feeds it to the other homes. It does so even
// if nothing changes here, which mends homes that an earlier release has left different.
func (ps *plans) Define(r *admin.DefinePlan) (*admin.PlanDefined, error) {
	if ps.self != ps.layout.Homes[0] {
		return nil, admin.Refusal{Reason: "only the first home shard sets plans"}
	}
	p, was := r.Plan, session.Service{Voice: true, Data: true}
	if i := ps.named(p.Name); i >= 0 {
		was = ps.list[i].Service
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
	tariff, err := ps.definedTariff(r)
	if err != nil {
		return nil, err
	}
	p.Tariff = tariff
	if err := ps.Put(p); err != nil {
		return nil, err
	}
	ps.revision++
	for _, other := range ps.layout.Homes[1:] {
		ps.feedDefinition(other, &p)
	}
	return &admin.PlanDefined{Plan: p, Revision: ps.revision}, nil
}

func (ps *plans) feedDefinition(home session.ShardID, p *admin.Plan) {
	plain := peer.Plan{Name: p.Name, Service: p.Service, Revision: ps.revision}
	var entry wire.Coder = &plain
	if p.Tariff != (session.Tariff{}) {
		entry = &peer.TariffPlan{Plan: plain, Tariff: p.Tariff}
	}
	ps.feeds.feed(home, entry, true)
}

// definedTariff returns the Tariff that a definition leaves a plan with.
func (ps *plans) definedTariff(r *admin.DefinePlan) (t session.Tariff, err error) {
	plan, given := ps.named(r.Plan.Name), &r.Plan.Tariff
	if plan >= 0 {
		t = ps.list[plan].Tariff
	}
	switch {
	case r.Sets != 0 && !ps.AtLevel(level.V4):
		return t, admin.Refusal{Reason: "it has yet to reach level 4"}
	case r.Sets&^admin.SetsAll != 0 && plan < 0:
		return t, admin.ErrNoPlan
	case r.Sets&admin.Closes != 0 && plan == 0:
		return t, admin.Refusal{Reason: "the default plan cannot be deleted"}
	case r.Sets&(admin.Closes|admin.Deletes) != 0 && ps.layout.Pending():
		return t, admin.Refusal{Reason: "subscribers are changing homes, so one may be missed on this plan; let `baton apply` finish first"}
	case r.Sets&admin.Closes != 0:
		t.ClosedAt = ps.revision + 1
		return t, nil
	case r.Sets&admin.Deletes != 0 && (t.ClosedAt == 0 || t.ClosedAt != given.ClosedAt):
		return t, admin.Refusal{Reason: "the plan has been changed meanwhile"}
	case r.Sets&admin.Deletes != 0:
		return session.Tariff{Deleted: true}, nil
	}
	was := t
	t.ClosedAt = 0
	setIf(r.Sets&admin.SetsAllowance, &t.AllowanceBytes, given.AllowanceBytes)
	setIf(r.Sets&admin.SetsDay, &t.RenewsOn, given.RenewsOn)
	setIf(r.Sets&admin.SetsZone, &t.Zone, given.Zone)
	setIf(r.Sets&admin.SetsSlowed, &t.SlowedBitsPerS, given.SlowedBitsPerS)
	setIf(r.Sets&admin.SetsSlowsPrepaid, &t.SlowsPrepaid, given.SlowsPrepaid)
	setIf(r.Sets&admin.SetsNotifyAt, &t.NotifyAt, given.NotifyAt)
	setIf(r.Sets&admin.SetsNotifyBelow, &t.NotifyBelowBytes, given.NotifyBelowBytes)
	t.Promised = ps.promiseOf(plan, &was, &t)
	return t, nil
}

// promiseOf returns the Promise of a plan whose tariff is being replaced, so that a new day or zone cuts no month short.
func (ps *plans) promiseOf(plan int, was, is *session.Tariff) session.Promise {
	if was.AllowanceBytes == 0 || is.AllowanceBytes == 0 {
		return session.Promise{}
	}
	present := ps.monthOf(plan)
	given := session.Promise{Month: present, RenewsOn: was.RenewsOn, Zone: was.Zone}
	switch {
	case was.RenewsOn == is.RenewsOn && was.Zone == is.Zone:
		return was.Promised
	case was.Promised.Month != present:
		return given
	case !ps.AtLevel(level.V5):
		return was.Promised
	}
	return was.Promised.Later(given)
}

func setIf[T any](part admin.TariffParts, field *T, value T) {
	if part != 0 {
		*field = value
	}
}

// Fed takes what the first home shard has set. That shard alone counts the plans, so none is refused here.
func (ps *plans) Fed(from session.ShardID, e *peer.Plan) {
	ps.FedWithTariff(from, &peer.TariffPlan{Plan: *e})
}

// FedWithTariff is FedPlan for a plan that has a Tariff.
func (ps *plans) FedWithTariff(from session.ShardID, e *peer.TariffPlan) {
	if from == ps.layout.Homes[0] {
		ps.store(admin.Plan{Name: e.Name, Service: e.Service, Tariff: e.Tariff})
		ps.revision = e.Revision
	}
}

// Put creates or changes a plan at this shard alone.
func (ps *plans) Put(p admin.Plan) error {
	if ps.named(p.Name) < 0 && len(ps.list)-len(ps.free) >= maxPlans {
		return admin.Refusal{Reason: "a home holds at most 4,096 plans"}
	}
	ps.store(p)
	return nil
}

func (ps *plans) store(p admin.Plan) {
	i, known := ps.numbers[p.Name]
	if free := ps.free; !known && len(free) > 0 {
		i, known = free[0], true
		delete(ps.numbers, ps.list[i].Name)
		ps.numbers[p.Name] = i
	}
	switch {
	case !known:
		ps.numbers[p.Name] = len(ps.list)
		ps.list = append(ps.list, p)
	case ps.list[i] != p:
		ps.replace(i, p)
	}
}

func (ps *plans) replace(i int, p admin.Plan) {
	was := ps.list[i]
	ps.list[i] = p
	place, free := slices.BinarySearch(ps.free, i)
	if free && !p.Tariff.Deleted {
		ps.free = slices.Delete(ps.free, place, place+1)
	} else if !free && p.Tariff.Deleted {
		ps.free = slices.Insert(ps.free, place, i)
	}
	ps.changed(i, was)
}

// digest does not depend on the order in which the plans were made.
func (ps *plans) digest() (digest uint32) {
	var coded []byte
	for _, p := range ps.List() {
		coded = wire.Append(coded[:0], &p)
		digest += crc32.ChecksumIEEE(coded)
	}
	return digest
}
