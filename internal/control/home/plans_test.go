package home

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func TestTwoDesksEachKeepTheirFieldOfAPlan(t *testing.T) {
	f := newFixture(t)
	_, err := f.DefinePlan(&admin.DefinePlan{Plan: admin.Plan{Name: "p"}, KeepData: true, KeepRate: true})
	f.require(err == nil, "no voice: %v", err)
	got, err := f.DefinePlan(&admin.DefinePlan{Plan: admin.Plan{Name: "p", Service: session.Service{Voice: true, RateBitsPerS: 9}}, KeepVoice: true, KeepData: true})
	f.require(err == nil && got.Plan.Service == session.Service{Data: true, RateBitsPerS: 9}, "a rate: %+v, %v", got, err)
}
