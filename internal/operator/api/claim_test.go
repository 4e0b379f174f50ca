package api

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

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

// Bug 776. The log stood still when one operator asked it, and has resumed for the other.
func TestTheLogAndAClaimDoNotBothGiveOutARevision(t *testing.T) {
	for _, order := range [][2]string{{"claim", "publish"}, {"publish", "claim"}} {
		f := newFixture(t, "ground-1.0.0")
		authority, err := deploy.Authority(f.cfg.Dir)
		must(t, err)
		next := f.topology.Clone()
		next.Revision++
		text, err := yamlfile.Encode(next)
		must(t, err)
		document, err := signed.Sign(authority.SignFile, signed.File, next.Revision, text)
		must(t, err)
		bodies := map[string]any{
			"publish": document,
			"claim":   model.FileClaim{SignedFile: model.SignedFile{YAML: string(text), Signature: document.Signature}, By: "elsewhere"},
		}
		for i, status := range []int{http.StatusNoContent, http.StatusConflict} {
			body, err := json.Marshal(bodies[order[i]])
			must(t, err)
			expect(t, f.do(access.Monitor, http.MethodPut, "/v1/node/file/"+order[i], string(body)), status, "")
		}
	}
}
