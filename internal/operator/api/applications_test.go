package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/control/home"
	"baton/internal/history/event"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/stream"
	"baton/internal/texts/text"
)

func (f *fixture) putShop(number string) *httptest.ResponseRecorder {
	return f.do(access.Admin, http.MethodPut, "/v1/applications/shop", fmt.Sprintf(`{"numbers":[%q]}`, number))
}

func (f *fixture) sendFrom(number string) *httptest.ResponseRecorder {
	return f.do(access.Admin, http.MethodPost, "/v1/applications/shop/texts", fmt.Sprintf(`{"texts":[{"from":%q,"to":"1","text":"hello"}]}`, number))
}

func (f *fixture) editTokens(t *testing.T, change func(*access.Tokens) error) {
	must(t, access.EditTokens(f.cfg.Dir, change))
	must(t, f.server.guard.tokens.reload())
}

func (f *fixture) grantShop(t *testing.T) {
	f.editTokens(t, func(tokens *access.Tokens) (err error) {
		f.tokens[access.Texts], err = tokens.Add("shop/till", access.Texts)
		return err
	})
}

func (f *fixture) revokeShop(t *testing.T) {
	f.editTokens(t, func(tokens *access.Tokens) error { return tokens.Revoke("shop/till") })
}

const shopInbox = "/v1/applications/shop/inbox"

func newShop(t *testing.T) *fixture {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.putShop("7000"), http.StatusNoContent, "")
	f.grantShop(t)
	return f
}

func (f *fixture) textShop(texts int) *httptest.ResponseRecorder {
	return f.do(access.Admin, http.MethodPost, "/v1/applications/shop/texts", `{"texts":[`+strings.Repeat(`,{"to":"7000","text":"code"}`, texts)[1:]+`]}`)
}

// Bug 973.
func TestATokenThatIsRevokedWhileItWaitsIsGivenNoText(t *testing.T) {
	f := newShop(t)
	f.setBefore(func(context.Context, session.ShardID, any) error {
		f.setBefore(nil)
		f.revokeShop(t)
		expect(t, f.textShop(1), http.StatusOK, "ids")
		return nil
	})
	expect(t, f.do(access.Texts, http.MethodGet, shopInbox+"?wait_seconds=20", ""), http.StatusUnauthorized, "revoked")
}

// Bug 979.
func TestOneRequestTakesAnyNumberOfLetters(t *testing.T) {
	f, last := newShop(t), "0"
	for range 5 {
		expect(t, f.textShop(1000), http.StatusOK, "ids")
		var page model.Inbox
		must(t, json.Unmarshal(f.do(access.Texts, http.MethodGet, shopInbox+"?limit=1000&after="+last, "").Body.Bytes(), &page))
		last = page.Letters[999].Number
	}
	expect(t, f.do(access.Texts, http.MethodPut, shopInbox+"/taken", `{"through":"`+last+`"}`), http.StatusNoContent, "")
	expect(t, f.do(access.Texts, http.MethodGet, shopInbox, ""), http.StatusOK, `"waiting":0`)
}

// Bug 1122. Only the home knows whether the request was saved before the subscriber had the number.
func TestTheHomeDecidesARepeatFromASubscribersNumber(t *testing.T) {
	f, refusal := newFixture(t, "ground-1.0.0"), ""
	expect(t, f.putShop("44*"), http.StatusNoContent, "")
	expect(t, f.putAll(sim(1, "ground-3", "4455")), http.StatusOK, "created")
	f.setBefore(func(_ context.Context, _ session.ShardID, request any) error {
		if texts, sends := request.(admin.SendTexts); sends {
			refusal = texts.Refusal
		}
		return nil
	})
	r := httptest.NewRequest(http.MethodPost, "/v1/applications/shop/texts", strings.NewReader(`{"texts":[{"from":"4455","to":"1","text":"paid"}]}`))
	r.Header = http.Header{"Authorization": {"Bearer " + f.tokens[access.Admin]}, model.RepeatHeader: {"key"}}
	f.server.ServeHTTP(httptest.NewRecorder(), r)
	if !strings.Contains(refusal, "a subscriber has 4455") {
		t.Errorf("the home is to refuse a new request with %q", refusal)
	}
}

func newRestoredShop(t *testing.T, ago time.Duration) *fixture {
	f := newShop(t)
	f.topology.Restore = federation.Restore{Backup: "b", StartsClosed: true}
	first := home.New(f.topology.Homes[0], f.topology, [32]byte{}, &stream.Set{})
	first.Provisioning.Open(&admin.Open{}, time.Now().Add(-ago).UnixMilli())
	f.states[f.topology.Homes[0]] = first
	return f
}

func (f *fixture) textShopUnderKey(role access.Role) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(http.MethodPost, "/v1/applications/shop/texts", strings.NewReader(`{"texts":[{"to":"1","text":"paid"}]}`)), httptest.NewRecorder()
	r.Header = http.Header{"Authorization": {"Bearer " + f.tokens[role]}, model.RepeatHeader: {"key"}}
	f.server.ServeHTTP(w, r)
	return w
}

// Bug 1229.
func TestAKeyWithNoAgeIsNotTakenForNewJustAfterARestore(t *testing.T) {
	for ago, want := range map[time.Duration]int{time.Second: http.StatusServiceUnavailable, admin.KeyLifetime + time.Second: http.StatusOK} {
		f := newRestoredShop(t, ago)
		expect(t, f.textShopUnderKey(access.Texts), want, "")
		expect(t, f.textShop(1), http.StatusOK, "ids")
	}
}

// Bug 1473. Only the home knows whether the request was saved before the deletion.
func TestTheHomeDecidesARepeatForADeletedApplication(t *testing.T) {
	f, refusal := newShop(t), ""
	expect(t, f.do(access.Admin, http.MethodDelete, "/v1/applications/shop", ""), http.StatusNoContent, "")
	f.setBefore(func(_ context.Context, _ session.ShardID, request any) error {
		if texts, sends := request.(admin.SendTexts); sends {
			refusal = texts.Refusal
		}
		return nil
	})
	expect(t, f.textShopUnderKey(access.Admin), http.StatusNotFound, "no such application")
	if refusal == "" {
		t.Error("the home is not asked whether it has saved the request")
	}
}

// Bug 968.
func TestATextThatWasFirstSentBeforeARestoreIsNotSavedAgain(t *testing.T) {
	f := newRestoredShop(t, time.Second)
	for age, want := range map[string]int{"0": http.StatusOK, "60000": http.StatusServiceUnavailable} {
		r, w := httptest.NewRequest(http.MethodPost, "/v1/applications/shop/texts", strings.NewReader(`{"texts":[{"to":"1","text":"paid"}]}`)), httptest.NewRecorder()
		r.Header = http.Header{"Authorization": {"Bearer " + f.tokens[access.Texts]}, model.RepeatHeader: {"key"}, model.AgeHeader: {age}}
		f.server.ServeHTTP(w, r)
		expect(t, w, want, "")
	}
}

// Bug 917.
func TestAnApplicationAndASubscriberDoNotGetOneNumber(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.putAll(sim(1, "ground-2", "555")), http.StatusOK, "created")
	expect(t, f.putShop("+555"), http.StatusConflict, "a subscriber has 555")
	expect(t, f.putShop("777"), http.StatusNoContent, "")
	expect(t, f.putAll(sim(2, "ground-3", "00777")), http.StatusOK, "number_taken")
}

// Bug 917.
func TestOfAnApplicationAndASubscriberThatRaceOneGetsTheNumber(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	f.justBeforeAWrite(func() { expect(t, f.putShop("555"), http.StatusNoContent, "") })
	expect(t, f.putAll(sim(1, "ground-2", "555")), http.StatusOK, "number_taken")
	f.setBefore(func(_ context.Context, _ session.ShardID, request any) error {
		if _, writes := request.(admin.GrantApplication); writes {
			f.setBefore(nil)
			expect(t, f.putAll(sim(2, "ground-2", "777")), http.StatusOK, "created")
		}
		return nil
	})
	expect(t, f.putShop("777"), http.StatusConflict, "a subscriber has 777")
}

// Bugs 918 and 949.
func TestAPatternDoesNotCoverASubscribersNumber(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.putShop("44*"), http.StatusNoContent, "")
	expect(t, f.putAll(sim(1, "ground-3", "4455")), http.StatusOK, "created")
	expect(t, f.sendFrom("+4455"), http.StatusConflict, "a subscriber has 4455")
	expect(t, f.sendFrom("4456"), http.StatusOK, "ids")
	expect(t, f.sendFrom(""), http.StatusConflict, "only patterns")
}

func TestAnApplicationSendsFromItsOwnNumberWhileAnotherHomeIsDown(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.putShop("7000"), http.StatusNoContent, "")
	f.setBefore(func(_ context.Context, shard session.ShardID, _ any) error {
		if shard.Core() == 2 {
			return admin.ErrUnavailable
		}
		return nil
	})
	expect(t, f.sendFrom(""), http.StatusOK, "ids")
	expect(t, f.putShop("7000"), http.StatusNoContent, "")
	expect(t, f.putShop("7001"), http.StatusServiceUnavailable, "ground-2")
}

// Bug 919.
func TestNoApplicationIsCreatedUnderAnEarlierOnesToken(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.putShop("7000"), http.StatusNoContent, "")
	f.grantShop(t)
	expect(t, f.putShop("7001"), http.StatusNoContent, "")
	expect(t, f.do(access.Admin, http.MethodDelete, "/v1/applications/shop", ""), http.StatusNoContent, "")
	expect(t, f.putShop("7002"), http.StatusConflict, "shop/till")
	f.revokeShop(t)
	expect(t, f.putShop("7002"), http.StatusNoContent, "")
}

// Bug 919.
func TestAHistoryTellsTheHoldersOfAnIMSIApart(t *testing.T) {
	f, now := newFixture(t, "ground-1.0.0"), time.Now()
	expect(t, f.putAll(sim(1, "ground-1", "555")), http.StatusOK, "created")
	f.server.callNode = func(_ context.Context, _ session.NodeID, request any) (any, error) {
		q, page := request.(event.Query), event.Page{}
		for i, kind := range []event.Kind{event.Edited, event.Created, event.Edited, event.Created} {
			if e := (event.Event{Kind: kind, IMSI: q.IMSI, UnixMs: now.Add(-time.Duration(i+1) * time.Hour).UnixMilli()}); q.Has(e.UnixMs) {
				page.Events = append(page.Events, e)
			}
		}
		return page, nil
	}
	beforeTheLast := "&until=" + now.Add(-150*time.Minute).UTC().Format(time.RFC3339)
	for query, want := range map[string][]bool{
		"number=555": {false, false}, "number=555" + beforeTheLast: nil,
		"imsi=" + testIMSI: {false, false, true, true}, "imsi=" + testIMSI + beforeTheLast: {true, true},
	} {
		var history model.History
		answer := f.do(access.Places, http.MethodGet, "/v1/history?"+query, "")
		expect(t, answer, http.StatusOK, "")
		must(t, json.Unmarshal(answer.Body.Bytes(), &history))
		var marks []bool
		for _, e := range history.Events {
			marks = append(marks, e.EarlierHolder)
		}
		if !slices.Equal(marks, want) {
			t.Errorf("%s: the events are marked %v, and not %v", query, marks, want)
		}
	}
}

// Bugs 875 and 876.
func TestARestoreAgesATextAndNamesItToItsSendersHome(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	f.topology.Restore.RanSeconds = 600
	expect(t, f.put("ground-2"), http.StatusOK, "created")
	imsi, err := session.ParseIMSI(testIMSI)
	must(t, err)
	waiting := text.Text{Sender: text.ApplicationParty(1), Expires: time.Hour}
	page := admin.LoadTexts{Serial: 1, Kept: []admin.KeptTexts{{Owner: text.Subscriber(imsi), Stage: admin.InMailboxes, Texts: []text.Text{waiting}}}}
	body, err := json.Marshal(model.TextPage{Sealed: f.server.sealer.SealTexts(&page)})
	must(t, err)
	shares := map[session.ShardID]admin.LoadTexts{}
	f.setBefore(func(_ context.Context, shard session.ShardID, request any) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		shares[shard], _ = request.(admin.LoadTexts) // which is each home's last request
		return nil
	})
	expect(t, f.do(access.Admin, http.MethodPost, "/v1/compact/texts", string(body)), http.StatusNoContent, "")
	kept, passed := shares[f.topology.HomeShard(2, imsi)].Kept, shares[f.topology.Homes[0]].Passed
	if len(kept) != 1 || kept[0].Texts[0].Expires != 50*time.Minute || len(passed) != 1 {
		t.Errorf("the receiver's home is given %+v, and the sender's %+v", kept, passed)
	}
}
