package sbi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"baton/internal/base/mono"
)

func send(s *Server, method, path, body string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(method, path, strings.NewReader(body))
	r.Header.Set("Content-Type", "application/json")
	w := httptest.NewRecorder()
	s.ServeHTTP(w, r)
	return w
}

func startBody(identity string) string {
	return fmt.Sprintf(`{"supiOrSuci":%q,"servingNetworkName":%q}`, identity, visited)
}

func resyncBody(auts string) string {
	return fmt.Sprintf(`{"supiOrSuci":%q,"servingNetworkName":%q,"resynchronizationInfo":{"rand":"%032d","auts":%q}}`, exampleSUPI, visited, 0, auts)
}

func TestRefusalsNameTheirCause(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*homes)
		path    string
		body    string
		status  int
		cause   string
	}{
		"not JSON":           {body: "{", status: 400, cause: "INVALID_MSG_FORMAT"},
		"too large":          {body: strings.Repeat(" ", maxBodyBytes+1), status: 413},
		"no identity":        {body: startBody(""), status: 400, cause: "MANDATORY_IE_MISSING"},
		"bare IMSI":          {body: startBody(exampleIMSI), status: 400, cause: "MANDATORY_IE_INCORRECT"},
		"bad network":        {body: `{"supiOrSuci":"imsi-274012001002086","servingNetworkName":"5G:mnc93.mcc208.3gppnetwork.org"}`, status: 400, cause: "MANDATORY_IE_INCORRECT"},
		"short AUTS":         {body: resyncBody("00"), status: 400, cause: "MANDATORY_IE_INCORRECT"},
		"false AUTS":         {body: resyncBody(strings.Repeat("0", 28)), status: 403, cause: "AUTHENTICATION_REJECTED"},
		"damaged SUCI":       {body: startBody(strings.Replace(exampleSUCI(0), "cb02", "cb03", 1)), status: 403, cause: "INVALID_SCHEME_OUTPUT"},
		"another scheme":     {body: startBody("suci-0-274-012-0-c-2-" + exampleOutput), status: 501, cause: "UNSUPPORTED_PROTECTION_SCHEME"},
		"unknown subscriber": {body: startBody("imsi-274012000000001"), status: 404, cause: "USER_NOT_FOUND"},
		"barred":             {prepare: func(h *homes) { h.barred = true }, body: startBody(exampleSUPI), status: 403, cause: "AUTHENTICATION_REJECTED"},
		"home down":          {prepare: func(h *homes) { h.down = 2 }, body: startBody(exampleSUPI), status: 503},
		"no AUSF named":      {path: udmRoot + "/" + exampleSUPI + "/security-information/generate-auth-data", body: startBody(""), status: 400, cause: "MANDATORY_IE_MISSING"},
		"empty event":        {path: udmRoot + "/" + exampleSUPI + "/auth-events", body: "{}", status: 400, cause: "MANDATORY_IE_MISSING"},
		"EAP":                {path: ausfRoot + "/x/eap-session", body: "{}", status: 404, cause: "RESOURCE_URI_STRUCTURE_NOT_FOUND"},
	} {
		t.Run(name, func(t *testing.T) {
			s, h := newServer(t)
			if c.prepare != nil {
				c.prepare(h)
			}
			if c.path == "" {
				c.path = ausfRoot
			}
			w := send(s, http.MethodPost, c.path, c.body)
			var p problem
			err := json.Unmarshal(w.Body.Bytes(), &p)
			if err != nil || w.Code != c.status || p.Status != c.status || p.Cause != c.cause || w.Header().Get("Content-Type") != "application/problem+json" {
				t.Errorf("got %d %s, want %d %s", w.Code, w.Body, c.status, c.cause)
			}
			if h.sqn != 0 {
				t.Error("the refused request used up an SQN")
			}
		})
	}
}

func TestAnotherHomeBeingDownStopsNobody(t *testing.T) {
	s, h := newServer(t)
	h.down = 1
	for _, identity := range []string{exampleSUPI, exampleSUCI(2)} {
		if w := send(s, http.MethodPost, ausfRoot, startBody(identity)); w.Code != http.StatusCreated {
			t.Errorf("%s: %d %s", identity, w.Code, w.Body)
		}
	}
}

func TestAFullTableRefusesUntilAChallengeIsDeleted(t *testing.T) {
	s, _ := newServer(t)
	s.challenges = newChallenges(1)
	var first struct {
		Links map[string]link `json:"_links"` // the single form, as Open5GS reads it
	}
	if err := json.Unmarshal(send(s, http.MethodPost, ausfRoot, startBody(exampleSUPI)).Body.Bytes(), &first); err != nil {
		t.Fatal(err)
	}
	full := send(s, http.MethodPost, ausfRoot, startBody(exampleSUPI))
	deleted := send(s, http.MethodDelete, first.Links["5g-aka"].Href, "")
	again := send(s, http.MethodPost, ausfRoot, startBody(exampleSUPI))
	counters := map[string]uint64{}
	s.Counters(counters)
	if full.Code != 503 || deleted.Code != 204 || again.Code != 201 || counters["sbi_challenges_refused"] != 1 {
		t.Errorf("got %d, %d, %d and %v; want 503, 204, 201 and one refusal", full.Code, deleted.Code, again.Code, counters)
	}
}

func TestChallengesExpireOldestFirst(t *testing.T) {
	cs, start := newChallenges(2), mono.Time(0)
	old, _ := cs.open(start, challenge{})
	young, _ := cs.open(start.Add(time.Second), challenge{})
	now := start.Add(challengeLifetime)
	_, room := cs.open(now, challenge{})
	_, oldKept := cs.take(now, old)
	_, youngKept := cs.take(now, young)
	if !room || oldKept || !youngKept || cs.expired.Load() != 1 {
		t.Errorf("room %v, old kept %v, young kept %v, expired %d", room, oldKept, youngKept, cs.expired.Load())
	}
}

func FuzzAuthenticationInfo(f *testing.F) {
	for _, body := range []string{startBody(exampleSUPI), startBody(exampleSUCI(2)), startBody("suci-0-274-012-0-0-0-1"), resyncBody(strings.Repeat("0", 28))} {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		s, _ := newServer(t)
		if w := send(s, http.MethodPost, ausfRoot, body); w.Code == http.StatusInternalServerError || !json.Valid(w.Body.Bytes()) {
			t.Errorf("got %d %s", w.Code, w.Body)
		}
	})
}

// Bug 423.
func TestAWrongMethodOrCodingIsAnsweredWithTheRightOne(t *testing.T) {
	s, _ := newServer(t)
	if w := send(s, http.MethodGet, ausfRoot+"/x"+confirmation, ""); w.Code != http.StatusMethodNotAllowed || w.Header().Get("Allow") != "PUT, DELETE" {
		t.Errorf("a GET is answered %d, with %v", w.Code, w.Header())
	}
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, ausfRoot, strings.NewReader("\x1f\x8b"))
	r.Header = http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {"gzip"}}
	s.ServeHTTP(w, r)
	if w.Code != http.StatusUnsupportedMediaType || w.Header().Get("Accept-Encoding") != "identity" {
		t.Errorf("gzip is answered %d, with %v", w.Code, w.Header())
	}
}

// The scheme output was made with Python's cryptography, for the profile B key that follows from exampleKey.
func TestASUCIOfProfileBIsRead(t *testing.T) {
	const output = "0201740079a4e2f45df28b2371488b977d4b69847dd94a60ee68873fccdb5e2c53546a828b36eeaf732930524dce"
	s, _ := newServer(t)
	if w := send(s, http.MethodPost, ausfRoot, startBody("suci-0-274-012-0-2-2-"+output)); w.Code != http.StatusCreated {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}
