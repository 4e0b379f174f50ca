package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/time/rate"

	"baton/internal/operator/api/access"
	"baton/internal/operator/console"
)

// Going by the guard's own table means that a new route cannot escape this test.
func TestEveryRouteHasItsRoleItsAuditLineAndItsLimits(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	var description struct{ Paths map[string]map[string]any }
	must(t, json.Unmarshal(f.do("", http.MethodGet, "/openapi.json", "").Body.Bytes(), &description))
	for path, methods := range description.Paths {
		for method := range methods {
			if _, guarded := f.server.guard.rules[strings.ToUpper(method)+" "+path]; !guarded {
				t.Errorf("%s %s has no rule", method, path)
			}
		}
	}
	var routes []string
	for pattern := range f.server.guard.rules {
		if strings.HasPrefix(pattern, "/") { // a 3GPP service
			pattern = "POST " + pattern + "v1/x"
		}
		routes = append(routes, regexp.MustCompile(`\{\w+\}`).ReplaceAllString(strings.TrimSuffix(pattern, "{$}"), "x"))
	}
	must(t, access.EditTokens(f.cfg.Dir, func(tokens *access.Tokens) (err error) {
		for name, role := range map[access.Role]access.Role{"spent": access.Admin, "x": access.Texts, "x/spent": access.Texts} {
			f.tokens[name], err = tokens.Add(string(name), role)
			must(t, err)
		}
		return nil
	}))
	must(t, f.server.guard.tokens.reload())
	for _, name := range []access.Role{"spent", "x/spent"} {
		spent, _ := f.server.guard.tokens.inForce.Load().Find(f.tokens[name])
		f.server.guard.budgets.Store(spent, &budget{rate: rate.NewLimiter(0, 0)})
	}
	if len(routes) < 30 {
		t.Fatalf("only %d routes are described", len(routes))
	}
	tooLarge := strings.Repeat(" ", maxBodyBytes+1)
	for _, route := range routes {
		method, path, _ := strings.Cut(route, " ")
		allowed, fresh, spent := []access.Role{access.Admin}, access.Admin, access.Role("spent")
		locates := path == "/v1/history" || path == "/v1/drops" || path == "/v1/emergencies" || strings.HasPrefix(path, "/v1/addresses/")
		backsUp := strings.HasSuffix(path, "/backup") || strings.HasSuffix(path, "/assignments")
		switch {
		case strings.HasPrefix(path, "/v1/applications/x/inbox"): // the fixture's token is for another application
			allowed, fresh, spent = nil, "x", "x/spent"
		case path == "/v1/node/credentials":
			allowed = append(allowed, access.Texts)
		case locates:
			allowed = append(allowed, access.Places)
		case slices.Contains([]string{"/healthz", "/readyz", "/", "/console/token"}, path), slices.Contains(console.Patterns(), route):
			allowed = append(allowed, "", access.Partner, access.Texts, access.Monitor, access.Reader, access.Billing, access.Places, access.AMF, access.LocalAMF)
		case strings.HasPrefix(path, "/n"):
			allowed = append(allowed, access.AMF, access.LocalAMF)
		case path == "/metrics", strings.HasPrefix(path, "/v1/node"): // no token lets an unsigned file in
			allowed = append(allowed, access.Monitor, access.Reader, access.Billing, access.Places)
		case strings.HasSuffix(path, "/cursor"):
			allowed = append(allowed, access.Billing)
		case method == http.MethodGet && !backsUp, path == "/console/tickets":
			allowed = append(allowed, access.Reader, access.Billing, access.Places)
		}
		for _, role := range append([]access.Role{""}, access.Roles...) {
			before := auditLines(t, f)
			code := f.do(role, method, path, "").Code
			refused := code == http.StatusUnauthorized || code == http.StatusForbidden
			if refused == slices.Contains(allowed, role) || code == http.StatusTooManyRequests {
				t.Errorf("%s as %q got %d", route, role, code)
			}
			// The authority's signature is the record of a file, a vector changes nothing but an SQN, and a ticket nothing.
			changes := method != http.MethodGet && strings.HasPrefix(path, "/v1/") && !strings.HasPrefix(path, "/v1/node/") || backsUp || locates
			if audited := auditLines(t, f) > before; audited != (role != "" && (refused || changes)) {
				t.Errorf("%s as %q got %d, and audited is %t", route, role, code, audited)
			}
		}
		if len(allowed) <= len(access.Roles) {
			expect(t, f.do(fresh, method, path, tooLarge), http.StatusRequestEntityTooLarge, "")
			expect(t, f.do(spent, method, path, ""), http.StatusTooManyRequests, "")
		}
	}
}

func TestNoTokenReplacesTheFileWithoutTheAuthoritysSignature(t *testing.T) {
	f := newFixture(t, "plane-1.0.0")
	for _, role := range []access.Role{access.Reader, access.Billing, access.Admin} {
		expect(t, f.do(role, http.MethodPut, "/v1/node/file", `{"yaml": "revision: 9", "signature": "AQ=="}`), http.StatusForbidden, "not signed")
	}
}

func TestAPlaneServesOnlyItsOwnState(t *testing.T) {
	f := newFixture(t, "plane-1.0.0")
	expect(t, f.do(access.Reader, http.MethodGet, "/v1/node", ""), http.StatusOK, `"suspect":true`)
	expect(t, f.do("", http.MethodGet, "/readyz", ""), http.StatusServiceUnavailable, "recovering")
	expect(t, f.do(access.Reader, http.MethodGet, "/metrics", ""), http.StatusOK, "api_requests")
	for _, path := range []string{"/", "/v1/status", "/v1/subscribers", "/v1/ledgers/ground-1.0/records", "/nudm-ueau/v1/x"} {
		expect(t, f.do(access.Admin, http.MethodGet, path, ""), http.StatusNotFound, "")
	}
	if f.cfg.Credentials.HomeKey != [32]byte{} || f.cfg.Credentials.BackupKey != [32]byte{} {
		t.Error("a plane holds a home's key")
	}
}

func TestARevokedTokenStopsWorking(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.do(access.Reader, http.MethodGet, "/v1/whoami", ""), http.StatusOK, `{"name":"test-reader","role":"reader"}`)
	must(t, access.EditTokens(f.cfg.Dir, func(tokens *access.Tokens) error { return tokens.Revoke("test-reader") }))
	must(t, f.server.guard.tokens.reload())
	expect(t, f.do(access.Reader, http.MethodGet, "/v1/whoami", ""), http.StatusUnauthorized, "token")

}

func TestLimitsRefuseOnlyTheTokenThatPassesThem(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.do(access.Admin, http.MethodPost, "/v1/subscribers", strings.Repeat(" ", maxBodyBytes+1)), http.StatusRequestEntityTooLarge, "smaller batches")
	served := 0
	for f.do(access.Reader, http.MethodGet, "/v1/whoami", "").Code == http.StatusOK {
		if served++; served > 100_000 {
			t.Fatal("the reader was never refused")
		}
	}
	if served < allowances[access.Reader].burst || f.server.guard.throttled.Load() != 1 {
		t.Errorf("refused after %d requests, with %d counted", served, f.server.guard.throttled.Load())
	}
	expect(t, f.put(""), http.StatusOK, "created")
}

func TestKeysAppearInNoAnswerAndNoAuditLine(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	one := "/v1/subscribers/" + testIMSI
	seen := f.put("").Body.String() + f.do(access.Admin, http.MethodGet, one, "").Body.String()
	for _, body := range []string{`{"k":"KEY"`, `{"k":"KEY","ki":"KEY"}`, `{"k":["KEY"]}`, `{"k":"KEY0","opc":"KEY"}`, `["KEY"]`, `{"msisdn":"KEY"}`, `{"home":"KEY"}`} {
		w := f.do(access.Admin, http.MethodPut, one, strings.ReplaceAll(body, "KEY", testKey))
		if seen += w.Body.String(); w.Code < http.StatusBadRequest {
			t.Errorf("%s got %d", body, w.Code)
		}
	}
	if seen += readAudit(t, f); strings.Contains(seen, testKey) {
		t.Errorf("a key is in %s", seen)
	}
}

// readAudit returns the administrators' log, and then the other roles'.
func readAudit(t *testing.T, f *fixture) (all string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(f.cfg.DataDir, "audit", "*.jsonl"))
	must(t, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		must(t, err)
		all += string(text)
	}
	return all
}

func auditLines(t *testing.T, f *fixture) int { return strings.Count(readAudit(t, f), "\n") }

func TestChangesAndRefusedAttemptsAreAudited(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	f.do(access.Admin, http.MethodPut, "/v1/subscribers/"+testIMSI, `{"k":"`+testKey+`","opc":"`+testKey+`","prepaid":true}`)
	f.do(access.Admin, http.MethodPost, "/v1/subscribers/"+testIMSI+"/top-ups", `{"bytes":7,"key":"pay-1"}`)
	f.do(access.Reader, http.MethodDelete, "/v1/subscribers/"+testIMSI, "")
	f.do(access.Reader, http.MethodGet, "/v1/subscribers/"+testIMSI, "")
	lines := strings.Split(strings.TrimSpace(readAudit(t, f)), "\n")
	wants := []string{"PUT /v1", `"created":["` + testIMSI, "top-ups", `"bytes":7,"key":"pay-1","outcome":"updated"`, `"token":"test-reader"`, `"status":403`}
	if len(lines) != len(wants) {
		t.Fatalf("the log has %q", lines)
	}
	for i, want := range wants {
		if !strings.Contains(lines[i], want) {
			t.Errorf("line %s lacks %s", lines[i], want)
		}
	}
}

func TestNoChangeIsMadeThatCannotBeAudited(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	must(t, os.WriteFile(filepath.Join(f.cfg.DataDir, "audit"), nil, 0o600))
	expect(t, f.put(""), http.StatusServiceUnavailable, "audit log")
	if f.copies() != 0 {
		t.Error("the change was made")
	}
}

func TestAnUnknownRouteGetsAProblem(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	for _, path := range []string{"/v1/no/such", "/nope", "/nope.js", "/v1", "/console/nope"} {
		expect(t, f.do(access.Admin, http.MethodGet, path, ""), http.StatusNotFound, `"status":404`)
		expect(t, f.do(access.Admin, http.MethodPost, path, ""), http.StatusNotFound, `"status":404`)
	}
	for _, path := range []string{"/", "/console.js"} {
		expect(t, f.do("", http.MethodGet, path, ""), http.StatusOK, "")
	}
	w := f.do(access.Admin, http.MethodDelete, "/v1/status", "")
	expect(t, w, http.StatusMethodNotAllowed, `"status":405`)
	if !json.Valid(w.Body.Bytes()) || w.Header().Get("Allow") == "" || w.Header().Get("Content-Type") != "application/problem+json" {
		t.Errorf("got %v and %s", w.Header(), w.Body)
	}
}

func TestTheDescriptionHasTheHeadersOfARepeat(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	var description struct {
		Paths map[string]map[string]struct{ Parameters []struct{ Name string } }
	}
	must(t, json.Unmarshal(f.do("", http.MethodGet, "/openapi.json", "").Body.Bytes(), &description))
	if got := fmt.Sprint(description.Paths["/v1/subscribers/{imsi}/unbar"]["post"].Parameters); got != "[{Idempotency-Key} {Idempotency-Age} {imsi} {if_version}]" {
		t.Errorf("an unbar has the parameters %s", got)
	}
}
