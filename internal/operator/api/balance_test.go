package api

import (
	"fmt"
	"math"
	"net/http"
	"testing"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

// Bug 623.
func TestABalanceThatIsPutBackCountsItsBundlesOnce(t *testing.T) {
	f, imsi := newFixture(t, "ground-1.0.0"), session.IMSI([]byte(testIMSI))
	f.putPrepaid(t, "ground-1")
	home := f.states[f.topology.HomeShard(1, imsi)]
	home.SetLevel(level.V4)
	home.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.AddBundle, Key: "order", Bytes: 1000, ExpiresUnix: math.MaxInt32}, 0)
	for _, step := range []struct {
		put, status int
		outcome     string
		shown       int
	}{
		{1000, http.StatusOK, "unchanged", 1000},
		{1300, http.StatusOK, "updated", 1300},
		{1300, http.StatusOK, "unchanged", 1300},
		{999, http.StatusConflict, "is less than those", 1300},
		{1000, http.StatusOK, "updated", 1000},
	} {
		body := fmt.Sprintf(`{"balance_bytes":%d,"bar_and_balance":"replace"}`, step.put)
		expect(t, f.putUnderNewKey(body), step.status, step.outcome)
		expect(t, f.do(access.Reader, http.MethodGet, oneSubscriber, ""), http.StatusOK, fmt.Sprintf(`"balance_bytes":%d,`, step.shown))
	}
}
