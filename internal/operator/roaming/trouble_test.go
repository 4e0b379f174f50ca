package roaming

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Bug 890.
func TestTheWarningHasAPartnersLatestFailure(t *testing.T) {
	r := newRig(t)
	for i, status := range []int{http.StatusBadGateway, http.StatusUnauthorized} {
		r.instead = func(w http.ResponseWriter, _ *http.Request) bool {
			w.WriteHeader(status)
			return true
		}
		r.expect(session.CauseHomeBusy, edge, uint64(i), peer.PartnerChallenge)
		if !strings.Contains(fmt.Sprint(r.warning), fmt.Sprint("answers ", status)) {
			t.Errorf("after %d the warning is %v", status, r.warning)
		}
		time.Sleep(reasonStands)
	}
}
