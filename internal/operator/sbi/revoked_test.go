package sbi

import (
	"encoding/hex"
	"net/http"
	"strings"
	"testing"

	"baton/internal/protocol/admin"
)

func TestASIMThatIsRevokedAfterItsChallengeGetsNoKey(t *testing.T) {
	for how, request := range map[string]func(admin.Subscriber) admin.Request[[]admin.Result]{
		"barred": func(s admin.Subscriber) admin.Request[[]admin.Result] {
			return admin.ChangeSubscribers{Changes: []admin.Change{{IMSI: s.IMSI, Action: admin.Bar}}}
		},
		"deleted": func(s admin.Subscriber) admin.Request[[]admin.Result] {
			return admin.ChangeSubscribers{Changes: []admin.Change{{IMSI: s.IMSI, Action: admin.Delete}}}
		},
		"replaced": func(s admin.Subscriber) admin.Request[[]admin.Result] {
			return admin.PutSubscribers{Subscribers: []admin.Subscriber{s}}
		},
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			home, imsi := startHome(t)
			a := amfOf(t, New(home, [32]byte(fromHex(exampleKey)), isPartner))
			id, data := a.start(exampleSUPI, nil)
			if _, err := admin.Do(t.Context(), home, home.Topology().GroundShards[0], request(admin.Subscriber{IMSI: imsi, K: [16]byte{1}, Terms: admin.ReplaceKeys})); err != nil {
				t.Fatal(err)
			}
			result, err := a.confirm(id, new(hex.EncodeToString(answerChallenge(t, data["rand"], data["autn"]).resStar)))
			if err != nil || result.AuthResult != "AUTHENTICATION_FAILURE" || result.Supi+result.Kseaf != "" {
				t.Errorf("the confirmation gave %+v, %v", result, err)
			}
		})
	}
}

func TestAChallengeOutlastsASilentHomeAndAnEmptyConfirmation(t *testing.T) {
	server, homes := newServer(t)
	a := amfOf(t, server)
	id, data := a.start(exampleSUPI, nil)
	path := ausfRoot + "/" + id + confirmation
	if w := send(server, http.MethodPut, path, "{}"); w.Code != http.StatusBadRequest {
		t.Errorf("an empty confirmation got %d %s", w.Code, w.Body)
	}
	setDown := func(down bool) {
		homes.mu.Lock()
		defer homes.mu.Unlock()
		if homes.down = 0; down {
			homes.down = 2
		}
	}
	setDown(true)
	w := send(server, http.MethodPut, path, `{"resStar": "`+hex.EncodeToString(answerChallenge(t, data["rand"], data["autn"]).resStar)+`"}`)
	if w.Code != http.StatusServiceUnavailable || strings.Contains(w.Body.String(), "kseaf") {
		t.Errorf("with its home silent, it got %d %s", w.Code, w.Body)
	}
	setDown(false)
	a.finish(id, data)
}
