package api

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
)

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

// Bug 776. The claimant could not reach the node that carries the commit.
func TestAClaimKeepsOutACommitThroughAnotherNode(t *testing.T) {
	for _, c := range []struct {
		others [2]error // what the other two replicas answer
		status int
	}{
		{[2]error{nil, admin.ErrUnavailable}, http.StatusNoContent},
		{[2]error{admin.Refusal{Reason: "claimed"}, nil}, http.StatusNoContent},
		{[2]error{admin.Refusal{Reason: "claimed"}, admin.Refusal{Reason: "claimed"}}, http.StatusConflict},
		{[2]error{admin.ErrUnavailable, admin.Refusal{Reason: "claimed"}}, http.StatusConflict},
		{[2]error{admin.ErrUnavailable, admin.ErrUnavailable}, http.StatusServiceUnavailable},
	} {
		f := newReplicatedFixture(t, "ground-1.0.0", 3)
		f.server.callNode = func(ctx context.Context, to session.NodeID, request any) (any, error) {
			if to.Replica() == 0 {
				return f.cfg.CallNode(ctx, to, request)
			}
			return admin.Done{}, c.others[to.Replica()-1]
		}
		_, bodies := f.nextRevision(t, 2)
		expect(t, f.do(access.Monitor, http.MethodPut, "/v1/node/file/publish", bodies["publish"]), c.status, "")
	}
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
