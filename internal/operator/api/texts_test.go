package api

import (
	"context"
	"net/http"
	"testing"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

// Bug 4251. The subscriber leaves its home between the search and the read.
func TestAMailboxIsNotReadAtAHomeThatItsSubscriberHasLeft(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	f.put("ground-1")
	const path = "/v1/subscribers/" + testIMSI + "/mailbox"
	expect(t, f.do(access.Admin, http.MethodGet, path, ""), http.StatusOK, `"texts":0`)
	f.setBefore(func(_ context.Context, _ session.ShardID, request any) error {
		if _, reads := request.(admin.ReadMailbox); reads {
			f.setBefore(nil)
			f.do(access.Admin, http.MethodDelete, "/v1/subscribers/"+testIMSI, "")
			expect(t, f.put("ground-2"), http.StatusOK, "created")
		}
		return nil
	})
	expect(t, f.do(access.Admin, http.MethodGet, path, ""), http.StatusServiceUnavailable, "changing homes")
}
