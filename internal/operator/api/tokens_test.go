package api

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/base/yamlfile"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/signed"
)

func TestANodeThatCannotReadItsTokensTakesThemOnlyForMonitoring(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	k := f.server.guard.tokens
	good, err := access.LoadTokens(f.cfg.Dir)
	must(t, err)
	spoil := func(text string) {
		t.Helper()
		must(t, os.WriteFile(filepath.Join(f.cfg.Dir, access.TokensFile), []byte(text), 0o644))
		if k.reload() == nil {
			t.Error("a bad file was taken")
		}
	}
	gets := func(status int) {
		t.Helper()
		expect(t, f.do(access.Admin, http.MethodGet, "/v1/whoami", ""), status, "")
		expect(t, f.do(access.Admin, http.MethodGet, "/v1/node", ""), http.StatusOK, "")
	}
	spoil("format: 2")
	gets(http.StatusServiceUnavailable)
	must(t, k.offered(t.Context(), good))
	gets(http.StatusServiceUnavailable) // that may be a recording

	later := *good
	later.Revision++
	must(t, k.offered(t.Context(), &later))
	if k.reload() == nil {
		t.Error("the bad file is no longer reported")
	}
	gets(http.StatusOK)
	spoil("tokens: [")
	gets(http.StatusServiceUnavailable)

	restarted, err := newTokenKeeper(f.cfg.Dir, f.cfg.DataDir, nil, true)
	must(t, err)
	if !restarted.doubted.Load() {
		t.Error("a restart ends the doubt")
	}
	must(t, later.Save(f.cfg.Dir))
	must(t, k.reload())
	gets(http.StatusOK)
}

func TestRevocationsTakeEffectWhileTheDiskHangs(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	k := f.server.guard.tokens
	k.saving <- struct{}{} // a save that never ends
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	for _, role := range []access.Role{access.Reader, access.Billing} {
		must(t, access.EditTokens(f.cfg.Dir, func(tokens *access.Tokens) error { return tokens.Revoke("test-" + string(role)) }))
		tokens, err := access.LoadTokens(f.cfg.Dir)
		must(t, err)
		if k.offered(gone, tokens) == nil {
			t.Error("it says that its disk has them")
		}
		expect(t, f.do(role, http.MethodGet, "/v1/whoami", ""), http.StatusUnauthorized, "")
	}
}

func TestAPassWorksOnlyAtItsPlanesNode(t *testing.T) {
	for node, want := range map[string]int{"plane-1.0.0": http.StatusOK, "ground-1.0.0": http.StatusUnauthorized} {
		f := newFixture(t, node)
		f.tokens["own"], f.tokens["another's"] = access.Pass(f.tokens[access.Admin], node), access.Pass(f.tokens[access.Admin], "plane-2.0.0")
		f.tokens["a partner's"] = access.Pass(f.tokens[access.AMF], node)
		expect(t, f.do("own", http.MethodGet, "/v1/node", ""), want, "")
		expect(t, f.do("another's", http.MethodGet, "/v1/node", ""), http.StatusUnauthorized, "")
		expect(t, f.do("a partner's", http.MethodGet, "/v1/node", ""), http.StatusUnauthorized, "")
	}
}

func TestOnlyALocalAMFGetsKeysInTheHomesOwnName(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	body := `{"supiOrSuci": "imsi-` + testIMSI + `", "servingNetworkName": "` + f.topology.ServingNetwork() + `"}`
	expect(t, f.do(access.AMF, http.MethodPost, "/nausf-auth/v1/ue-authentications", body), http.StatusForbidden, "SERVING_NETWORK_NOT_AUTHORIZED")
	expect(t, f.do(access.LocalAMF, http.MethodPost, "/nausf-auth/v1/ue-authentications", body), http.StatusNotFound, "USER_NOT_FOUND")
	if log := readAudit(t, f); strings.Count(log, "\n") != 1 || !strings.Contains(log, `"token":"test-amf"`) || !strings.Contains(log, `"status":403`) {
		t.Errorf("the audit log has %q, and not just the refusal", log)
	}
}

func TestAListThatWasEditedFromAStaleCopyRevivesNoToken(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	stale, err := access.LoadTokens(f.cfg.Dir)
	must(t, err)
	must(t, access.EditTokens(f.cfg.Dir, func(tokens *access.Tokens) error { return tokens.Revoke("test-reader") }))
	must(t, f.server.guard.tokens.reload())
	stale.Revision += 2
	must(t, stale.Save(f.cfg.Dir))
	if err := f.server.guard.tokens.reload(); !errors.Is(err, errTokensBehind) {
		t.Errorf("the stale list gave %v", err)
	}
	expect(t, f.do(access.Reader, http.MethodGet, "/v1/whoami", ""), http.StatusUnauthorized, "")
}

func TestAHashInCapitalsIsTheSameToken(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	must(t, access.EditTokens(f.cfg.Dir, func(tokens *access.Tokens) error {
		for i, k := range tokens.Tokens {
			tokens.Tokens[i].SHA256 = strings.ToUpper(k.SHA256)
		}
		return nil
	}))
	must(t, f.server.guard.tokens.reload())
	expect(t, f.do(access.Reader, http.MethodGet, "/v1/whoami", ""), http.StatusOK, "test-reader")
}

func TestOfTwoOffersOfOneRevisionTheFirstStays(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	for i, desk := range []access.Role{"first", "second"} {
		tokens, err := access.LoadTokens(f.cfg.Dir)
		must(t, err)
		tokens.Revision++
		f.tokens[desk], err = tokens.Add(string(desk), access.Reader)
		must(t, err)
		if err := f.server.guard.tokens.offered(t.Context(), tokens); (err == nil) != (i == 0) {
			t.Errorf("the %s offer gave %v", desk, err)
		}
	}
	expect(t, f.do("first", http.MethodGet, "/v1/whoami", ""), http.StatusOK, "first")
}

// Bug 879. With a revision that damage has raised, the node would refuse every later list.
func TestANodeGoesByNoDamagedCopyOfItsTokens(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	want := f.server.guard.tokens.inForce.Load().Edition()
	must(t, f.server.guard.tokens.remember(t.Context()))
	path := filepath.Join(f.cfg.DataDir, access.TokensFile)
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, []byte(strings.Replace(string(text), "revision: ", "revision: 9", 1)), 0o600))
	restarted, err := newTokenKeeper(f.cfg.Dir, f.cfg.DataDir, nil, true)
	must(t, err)
	if got := restarted.inForce.Load().Edition(); got != want {
		t.Errorf("it goes by %+v, and not by %+v", got, want)
	}
}

// Bug 1131. A plane with a list of its own would block every token command.
func TestOnlyTheGroundKeepsATokenThatALaterListHasNeverSeen(t *testing.T) {
	for node, keeps := range map[string]bool{"ground-1.0.0": true, "plane-1.0.0": false} {
		f := newFixture(t, node)
		k := f.server.guard.tokens
		first, err := access.LoadTokens(f.cfg.Dir)
		must(t, err)
		later := *first
		first.Revision, later.Revision = first.Revision+1, first.Revision+2
		secret, err := first.Add("apart", access.Monitor)
		must(t, err)
		first.NoteIssued(secret)
		must(t, k.offered(t.Context(), first))
		must(t, k.offered(t.Context(), &later))
		if _, kept := k.inForce.Load().Find(secret); kept != keeps {
			t.Errorf("%s keeps it: %v", node, kept)
		}
	}
}

// Bug 1132. The machine's file is older than the node's copy, or as late.
func TestACopyWithNoChecksumYieldsToASoundListAndIsReplaced(t *testing.T) {
	for ahead := range uint64(2) {
		f := newFixture(t, "ground-1.0.0")
		list := *f.server.guard.tokens.inForce.Load()
		list.Revision += ahead
		text, err := yamlfile.Encode(&list)
		must(t, err)
		documents := signed.Set{signed.New(signed.Tokens, list.Revision, text, nil)}[:ahead]
		path := filepath.Join(f.cfg.DataDir, access.TokensFile)
		must(t, os.WriteFile(path, []byte(strings.Replace(string(text), "name: ", "name: x", 1)), 0o600))
		restarted, err := newTokenKeeper(f.cfg.Dir, f.cfg.DataDir, documents, true)
		must(t, err)
		if got := restarted.inForce.Load().Edition(); got != list.Edition() || !yamlfile.HasChecksum(path) {
			t.Errorf("it goes by %+v, and not by %+v, or has kept its copy", got, list.Edition())
		}
	}
}
