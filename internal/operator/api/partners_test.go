package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// withRoamer returns a federation with a partner, a subscriber of that partner's as it is enrolled, and its default home.
func withRoamer(t *testing.T) (*fixture, admin.Subscriber, session.CoreID) {
	f := newFixture(t, "ground-1.0.0")
	f.topology.Partners = []federation.Partner{{Name: "acme", MCC: "999", MNC: "70", Plan: "visitors"}}
	for _, state := range f.states {
		for _, name := range []string{"visitors", "slow"} {
			must(t, state.Plans.Put(admin.Plan{Name: name}))
		}
	}
	imsi, err := session.ParseIMSI("999700000000001")
	must(t, err)
	return f, admin.Subscriber{IMSI: imsi, K: [16]byte{1}, Plan: "visitors", Terms: admin.ReplaceKeys}, f.topology.DefaultHome(imsi)
}

// Bug 867.
func TestARoamerKeepsThePlanThatItWasGiven(t *testing.T) {
	f, roamer, _ := withRoamer(t)
	path, enrol := "/v1/subscribers/"+roamer.IMSI.String(), NewRoamers(f.homes).Enrol
	must(t, enrol(t.Context(), roamer))
	expect(t, f.do(access.Admin, http.MethodGet, path, ""), http.StatusOK, `"plan":"visitors"`)
	expect(t, f.do(access.Admin, http.MethodPut, path+"/plan", `{"plan":"slow"}`), http.StatusOK, "")
	must(t, enrol(t.Context(), roamer))
	expect(t, f.do(access.Admin, http.MethodGet, path, ""), http.StatusOK, `"plan":"slow"`)
}

// Bug 912.
func TestANewRoamerNeedsOnlyItsOwnHome(t *testing.T) {
	f, roamer, own := withRoamer(t)
	silence := func(ownHome bool) {
		f.setBefore(func(_ context.Context, shard session.ShardID, _ any) error {
			if (shard.Core() == own) == ownHome {
				return admin.ErrUnavailable
			}
			return nil
		})
	}
	roamers := NewRoamers(f.homes)
	roamers.takeCensus(t.Context())
	silence(true)
	if err := roamers.Enrol(t.Context(), roamer); !errors.Is(err, admin.ErrUnavailable) || f.copies() != 0 {
		t.Errorf("with its home silent, it has %d copies: %v", f.copies(), err)
	}
	silence(false)
	if err := roamers.Enrol(t.Context(), roamer); err != nil || f.copies() != 1 {
		t.Errorf("with the others silent, it has %d copies: %v", f.copies(), err)
	}
}

func TestARoamerLivesAtOneHome(t *testing.T) {
	f, roamer, own := withRoamer(t)
	other := own%3 + 1
	body := fmt.Sprintf(`{"k":%q,"opc":%[1]q,"home":%q}`, testKey, f.topology.Core(other).Name)
	expect(t, f.do(access.Admin, http.MethodPut, "/v1/subscribers/"+roamer.IMSI.String(), body), http.StatusConflict, "another home")

	f.states[f.topology.HomeShard(other, roamer.IMSI)].Provisioning.Put(&roamer) // as an earlier release allowed
	if err := NewRoamers(f.homes).Enrol(t.Context(), roamer); err != nil || f.copies() != 1 {
		t.Errorf("it has %d copies: %v", f.copies(), err)
	}
}

// Bug 984.
func TestAnAgreementsPlanCannotBeDeleted(t *testing.T) {
	f, _, _ := withRoamer(t)
	f.topology.Partners[0].AUSF = "https://ausf.acme.example"
	expect(t, f.do(access.Admin, http.MethodDelete, "/v1/plans/visitors", ""), http.StatusConflict, "the agreement with acme")
}

// Bug 1240.
func TestAPartnerFindsNoOtherNetworksSubscriberByItsNumber(t *testing.T) {
	f, _, _ := withRoamer(t)
	must(t, access.EditTokens(f.cfg.Dir, func(tokens *access.Tokens) error { return tokens.Bind("test-partner", []string{"999-70"}) }))
	must(t, f.server.guard.audit.close())
	var err error
	f.server, err = newServer(f.cfg)
	must(t, err)
	body := fmt.Sprintf(`{"k":%q,"opc":%[1]q,"msisdn":"99970123456"}`, testKey)
	expect(t, f.do(access.Admin, http.MethodPut, "/v1/subscribers/"+testIMSI, body), http.StatusOK, "")
	for _, path := range []string{"/v1/subscribers?prefix=99970123456", "/v1/subscribers?prefix=99970123456&whole=true"} {
		expect(t, f.do(access.Reader, http.MethodGet, path, ""), http.StatusOK, testIMSI)
		expect(t, f.do(access.Partner, http.MethodGet, path, ""), http.StatusOK, `"subscribers":[]`)
	}
}

// Bugs 912 and 1224.
func TestARoamerAtAnotherHomeIsNotDoubledWhileThatIsSilent(t *testing.T) {
	for _, census := range []string{"before the agreement", "before the silence", "in the silence"} {
		f, roamer, own := withRoamer(t)
		other, roamers := own%3+1, NewRoamers(f.homes)
		f.states[f.topology.HomeShard(other, roamer.IMSI)].Provisioning.Put(&roamer) // as a restore can
		switch census {
		case "before the agreement":
			f.topology.Partners[0].MNC = "71"
			roamers.takeCensus(t.Context())
			f.topology.Partners[0].MNC = "70"
		case "before the silence":
			roamers.takeCensus(t.Context())
		}
		f.setBefore(func(_ context.Context, shard session.ShardID, _ any) error {
			if shard.Core() == other {
				return admin.ErrUnavailable
			}
			return nil
		})
		if census == "in the silence" {
			roamers.takeCensus(t.Context())
		}
		if err := roamers.Enrol(t.Context(), roamer); !errors.Is(err, admin.ErrUnavailable) || f.copies() != 1 {
			t.Errorf("with a census %s, it has %d copies: %v", census, f.copies(), err)
		}
	}
}

// Bug 1224. Other nodes may have the agreement, and a census that such a stray would slip behind.
func TestANodeThatLacksAnAgreementMakesNoStray(t *testing.T) {
	f, roamer, own := withRoamer(t)
	other := own%3 + 1
	f.topology.Partners = nil
	body := fmt.Sprintf(`{"k":%q,"opc":%[1]q,"home":%q}`, testKey, f.topology.Core(other).Name)
	expect(t, f.do(access.Admin, http.MethodPut, "/v1/subscribers/"+roamer.IMSI.String(), body), http.StatusUnprocessableEntity, "not of this network")
	results, err := f.server.put(t.Context(), model.Subscribers{{Subscriber: roamer, Home: other}}) // the row was checked just before the agreement ended
	if must(t, err); results[0].Outcome != admin.OtherHome || f.copies() != 0 {
		t.Errorf("it has %d copies: %+v", f.copies(), results)
	}
}
