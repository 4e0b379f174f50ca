package metrics_test

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"regexp"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/operator/metrics"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// planeNode is of a plane with two edges, and hears the first. The second is a pair.
type planeNode struct{ topology *federation.Topology }

func (n planeNode) Topology() *federation.Topology { return n.topology }

func (n planeNode) Status() admin.NodeStatus {
	return admin.NodeStatus{Node: federationtest.Plane, Edges: []admin.HeardEdge{{Edge: n.topology.Edges()[0], EdgeReport: peer.EdgeReport{Load: peer.EdgeLoad{BusyPercent: 97, Overloaded: true}}}}}
}

func scrapePlane(t *testing.T) string {
	f := federationtest.Small().File
	federationtest.AddEdge(&f, federationtest.Plane.Core(), 1)
	federationtest.AddEdge(&f, federationtest.Plane.Core(), 2)
	pair := &f.Cores[len(f.Cores)-1]
	pair.Edge.Address = new(netip.AddrPortFrom(pair.Edge.N3.Addr(), 3))
	pair.Shards[0].Nodes = append(pair.Shards[0].Nodes, federation.Node{Address: netip.AddrPortFrom(pair.Edge.N3.Addr(), 5)})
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

// Bug 1833.
func TestACoreSaysHowFullItsEdgesAre(t *testing.T) {
	got := regexp.MustCompile(`(?m)^baton_edge_(?:busy_ratio|overloaded)\{.*edge="(\S+?)".* (\S+)$`).FindAllStringSubmatch(scrapePlane(t), -1)
	if len(got) != 2 || got[0][1] != "edge-5.0.0" || got[0][2] != "0.97" || got[1][2] != "1" {
		t.Errorf("the scrape has %q", got)
	}
}
