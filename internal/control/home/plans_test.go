package home

import (
	"testing"

	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

func TestTwoDesksEachKeepTheirFieldOfAPlan(t *testing.T) {
	f := newFixture(t)
	_, err := f.Plans.Define(&admin.DefinePlan{Plan: admin.Plan{Name: "p"}, KeepData: true, KeepRate: true})
	f.require(err == nil, "no voice: %v", err)
	got, err := f.Plans.Define(&admin.DefinePlan{Plan: admin.Plan{Name: "p", Service: session.Service{Voice: true, RateBitsPerS: 9}}, KeepVoice: true, KeepData: true})
	f.require(err == nil && got.Plan.Service == session.Service{Data: true, RateBitsPerS: 9}, "a rate: %+v, %v", got, err)
}

func (f *fixture) setRate(plan string, rate uint64) {
	err := f.Plans.Put(admin.Plan{Name: plan, Service: session.Service{Data: true, RateBitsPerS: rate}})
	f.require(err == nil, "%v", err)
}

func TestChangesOfAPlanInARowShareOneUpdate(t *testing.T) {
	f := newFixture(t)
	f.staged()
	before := f.sub().version
	for rate := range uint64(6) {
		f.setRate(admin.DefaultPlan, rate+1)
	}
	for f.HasChores(&Chore{}) {
		f.Chore(&Chore{})
	}
	for _, core := range []session.ShardID{source, target} {
		updates := fed[*peer.Update](f, core)
		f.require(len(updates) == 1, "%v is fed %d updates", core, len(updates))
		f.require(updates[0].Profile.Version == before+6 && updates[0].Profile.Service.RateBitsPerS == 6, "%v is fed %+v", core, updates[0].Profile)
	}
}

func TestAPlanThatChangesBehindTheWalkIsFedInTheNextLap(t *testing.T) {
	defer func(rows int) { quota.Rows = rows }(quota.Rows)
	quota.Rows = 1
	f := newFixture(t)
	f.attach(source)
	for _, rate := range []uint64{1, 2} {
		f.setRate(admin.DefaultPlan, rate)
		f.Chore(&Chore{}) // which passes the subscriber, and stops
	}
	for f.HasChores(&Chore{}) {
		f.Chore(&Chore{})
	}
	updates := fed[*peer.Update](f, source)
	f.require(len(updates) == 2 && updates[1].Profile.Service.RateBitsPerS == 2, "it is fed %+v", updates)
}

func TestOnlyTheChangesOfItsOwnPlanRaiseASubscribersVersion(t *testing.T) {
	f := newFixture(t)
	for rate := range uint64(3) {
		f.setRate("other", rate)
		f.setRate(admin.DefaultPlan, rate+1)
	}
	f.require(f.sub().version == 4, "after three changes it has version %d", f.sub().version)
	moved := f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.SetPlan, Plan: "other"}, 0)
	f.setRate(admin.DefaultPlan, 9)
	f.require(moved.Version == 5 && f.sub().version == 5, "on another plan it has versions %d and %d", moved.Version, f.sub().version)
	created := f.Provisioning.Put(&admin.Subscriber{IMSI: session.IMSI([]byte("001010000000002"))})
	f.require(created.Version == 1 && f.subscribers.at(1).version == 1, "a new subscriber has version %d", f.subscribers.at(1).version)
}

func TestAFullFeedHoldsUpNoOtherCoresUpdates(t *testing.T) {
	f := newFixture(t)
	f.staged()
	slow := &Chore{Full: []session.ShardID{source}, Waits: true}
	for _, rate := range []uint64{1, 2} {
		f.setRate(admin.DefaultPlan, rate)
		for f.HasChores(slow) {
			f.Chore(slow)
		}
	}
	f.require(len(fed[*peer.Update](f, source)) == 0 && len(fed[*peer.Update](f, target)) == 2, "the wrong cores are fed")

	stored := wire.Writer(nil)
	f.profiles.refresh.code(&stored)
	read := wire.Reader(stored.Buffer())
	f.profiles.refresh = refresh{}
	f.profiles.refresh.code(&read)
	for f.HasChores(&Chore{}) {
		f.Chore(&Chore{})
	}
	updates := fed[*peer.Update](f, source)
	f.require(len(updates) == 1 && updates[0].Profile.Service.RateBitsPerS == 2, "once it has room it is fed %+v", updates)
}
