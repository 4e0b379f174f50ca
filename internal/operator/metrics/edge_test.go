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

// planeNode is of a plane with two edges, and hears the first.
type planeNode struct{ topology *federation.Topology }

func (n planeNode) Topology() *federation.Topology { return n.topology }

func (n planeNode) Status() admin.NodeStatus {
	return admin.NodeStatus{Node: federationtest.Plane, Edges: []admin.HeardEdge{{Edge: n.topology.Edges()[0]}}}
}

func scrapePlane(t *testing.T) string {
	f := federationtest.Small().File
	federationtest.AddEdge(&f, federationtest.Plane.Core(), 1)
	federationtest.AddEdge(&f, federationtest.Plane.Core(), 2)
	federationtest.AddEdge(&f, federationtest.Other.Core(), 3)
	topology, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	w := httptest.NewRecorder()
	metrics.Handler(planeNode{topology}).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return w.Body.String()
}

func TestACoreSpeaksForItsOwnEdges(t *testing.T) {
	got := regexp.MustCompile(`baton_edge_up\{.*edge="(\S+?)".* (\d)`).FindAllStringSubmatch(scrapePlane(t), -1)
	if len(got) != 2 || got[0][1]+got[0][2] != "edge-5.0.01" || got[1][1]+got[1][2] != "edge-6.0.00" {
		t.Errorf("the scrape has %q", got)
	}
}
