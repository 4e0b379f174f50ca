package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/base/yamlfile"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/signed"
)

func TestARevisionIsKeptForOneWriter(t *testing.T) {
	var claim fileClaim
	start := time.Now()
	for _, step := range []struct {
		what              string
		after             time.Duration
		inForce, revision uint64
		by                string
		granted           bool
	}{
		{"the first", 0, 4, 5, "a", true},
		{"another", 0, 4, 5, "b", false},
		{"another, with a later revision", 0, 4, 6, "b", false},
		{"the first, run again", 0, 4, 5, "a", true},
		{"a revision that is in force", 0, 5, 5, "b", false},
		{"the next revision", 0, 5, 6, "b", true},
		{"after that writer has died", claimLasts, 5, 6, "a", true},
	} {
		if err := claim.take(start.Add(step.after), step.inForce, step.revision, step.by); (err == nil) != step.granted {
			t.Errorf("%s: %v", step.what, err)
		}
	}
}

// nextRevision returns the bodies with which to publish or to claim the next revision, if that multiplies the lease.
func (f *fixture) nextRevision(t *testing.T, factor time.Duration) (signed.Document, map[string]string) {
	authority, err := deploy.Authority(f.cfg.Dir)
	must(t, err)
	next := f.topology.Clone()
	next.Revision++
	next.Lease *= factor
	text, err := yamlfile.Encode(next)
	must(t, err)
	document, err := signed.Sign(authority.SignFile, signed.File, next.Revision, text)
	must(t, err)
	publish, err := json.Marshal(document)
	must(t, err)
	claim, err := json.Marshal(model.FileClaim{SignedFile: model.SignedFile{YAML: string(text), Signature: document.Signature}, By: "elsewhere"})
	must(t, err)
	return document, map[string]string{"publish": string(publish), "claim": string(claim)}
}

// Bug 776. The log stood still when one operator asked it, and has resumed for the other.
func TestTheLogAndAClaimDoNotBothGiveOutARevision(t *testing.T) {
	for _, order := range [][2]string{{"claim", "publish"}, {"publish", "claim"}} {
		f := newFixture(t, "ground-1.0.0")
		_, bodies := f.nextRevision(t, 1)
		for i, status := range []int{http.StatusNoContent, http.StatusConflict} {
			expect(t, f.do(access.Monitor, http.MethodPut, "/v1/node/file/"+order[i], bodies[order[i]]), status, "")
		}
	}
}

// A second server, over the same log, stands for a node that the claimant could not reach.
func TestAClaimKeepsOutACommitThroughAnotherNode(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	_, first := f.nextRevision(t, 2)
	_, second := f.nextRevision(t, 3)
	expect(t, f.do(access.Monitor, http.MethodPut, "/v1/node/file/claim", first["claim"]), http.StatusNoContent, "")
	must(t, f.server.guard.audit.close())
	var err, wrong error
	f.server, err = newServer(f.cfg)
	must(t, err)
	if f.do(access.Monitor, http.MethodPut, "/v1/node/file/publish", second["publish"]).Code == http.StatusNoContent {
		wrong = errors.New("a file is confirmed that the claimant's will supersede")
	}
	known.Bug(t, 776, wrong)
}

// Bug 621.
func TestNoClaimSupersedesAFileThatALogHas(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	logged, same := f.nextRevision(t, 2)
	_, other := f.nextRevision(t, 3)
	f.logged = logged
	expect(t, f.do(access.Monitor, http.MethodPut, "/v1/node/file/claim", other["claim"]), http.StatusConflict, "may have been confirmed")
	expect(t, f.do(access.Monitor, http.MethodPut, "/v1/node/file/claim", same["claim"]), http.StatusNoContent, "")
}
