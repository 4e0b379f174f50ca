package metrics_test

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/operator/metrics"
	"baton/internal/protocol/admin"
)

// beforeAnyCall is a ground node to which no gateway has reported.
type beforeAnyCall struct{}

func (beforeAnyCall) Topology() *federation.Topology { return federationtest.Small() }

func (n beforeAnyCall) Status() admin.NodeStatus {
	return admin.NodeStatus{Node: n.Topology().GroundShards[0].Node(0)}
}

func TestAGatewaysFirstDropIsARise(t *testing.T) {
	w := httptest.NewRecorder()
	metrics.Handler(beforeAnyCall{}).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	if !regexp.MustCompile(`(?m)^baton_gateway_call_drops_total\{.*\} 0$`).Match(w.Body.Bytes()) {
		t.Errorf("the counter does not begin at zero:\n%s", w.Body)
	}
}
