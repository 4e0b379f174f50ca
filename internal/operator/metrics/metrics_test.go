package metrics_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"baton/internal/dataplane/stats"
	"baton/internal/dataplane/triage"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/metrics"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// groundNode is replica 1 of ground-1, with something to show in every field.
type groundNode struct{}

func (groundNode) Topology() *federation.Topology {
	shards := []federation.Shard{{Nodes: make([]federation.Node, 3)}}
	return &federation.Topology{File: federation.File{Cores: []federation.Core{
		{ID: 1, Name: "ground-1", Kind: federation.Ground, Shards: shards},
		{ID: 2, Name: "ground-2", Kind: federation.Ground, Shards: shards},
	}}}
}

func (groundNode) Status() admin.NodeStatus {
	return admin.NodeStatus{
		Node: session.CoreID(1).Shard(0).Node(1), Leader: 1, ReplicasUp: []bool{true, true, false},
		Warnings: []admin.Warning{{Code: "home_silent", Text: "one"}, {Code: "home_silent", Text: "another"}},
		Serving:  25, Staged: 7, OutboxRecords: 3, LedgerRecords: 900, AddressesFree: 75, AddressesHeld: 25,
		Leases:   []admin.Lease{{Home: session.CoreID(2).Shard(0), Left: 1500 * time.Millisecond}},
		Links:    []admin.Link{{Core: 2, Up: true, Via: 3}},
		Gateways: []admin.GatewayNode{{Gateway: session.CoreID(2).Shard(0).Node(0), Joined: true}, {Gateway: session.CoreID(2).Shard(0).Node(1)}},
		Calls: []admin.GatewayCalls{
			{Gateway: session.CoreID(2).Shard(0).Node(0), Calls: peer.Calls{Talking: 9, Silent: 2}, Counted: peer.Voice{Sent: 100, Heard: 90, Drops: 4}},
			{Gateway: session.CoreID(2).Shard(0).Node(1), Age: time.Minute},
		},
		Counters:   map[string]uint64{"activations": 12},
		GapBuckets: []uint64{1, 4, 0, 0, 0, 0, 0, 2, 3},
	}
}

type door struct{}

func (door) Counters(into map[string]uint64) {
	into["knocks"] += 5
	new(stats.Counts).AddTo(into)
	new(triage.Governor).Counters(into)
}

func scrape(t *testing.T) string {
	w := httptest.NewRecorder()
	metrics.Handler(groundNode{}, door{}).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	if w.Code != http.StatusOK {
		t.Fatalf("%d %s", w.Code, w.Body)
	}
	return w.Body.String()
}

func TestScrapeShowsTheStatus(t *testing.T) {
	text := regexp.MustCompile(`(core="ground-1"|node="ground-1\.0\.1"|shard="ground-1\.0"),?`).ReplaceAllString(scrape(t), "")
	text = strings.ReplaceAll(text, ",}", "}")
	for _, line := range []string{
		`baton_leader{} 1`,
		`baton_replicas{} 3`,
		`baton_replicas_up{} 2`,
		`baton_warnings{code="home_silent"} 2`,
		`baton_sessions{state="serving"} 25`,
		`baton_sessions{state="staged"} 7`,
		`baton_ledger_records{} 900`,
		`baton_lease_left_seconds{home="ground-2.0"} 1.5`,
		`baton_lease_recent{home="ground-2.0"} 0`,
		`baton_link_detoured{peer="ground-2"} 1`,
		`baton_activations_total{} 12`,
		`baton_gateway_calls_silent{gateway="ground-2.0.0"} 2`,
		`baton_gateway_call_drops_total{gateway="ground-2.0.0"} 4`,
		`baton_knocks_total{} 5`,
		`baton_calls_dropped_total{} 3`,
		`baton_expected_shard{expected="ground-2.0"} 1`,
		`baton_voice_gap_seconds_bucket{le="0.01"} 5`,
		`baton_voice_gap_seconds_bucket{le="0.3"} 7`,
		`baton_voice_gap_seconds_count{} 10`,
	} {
		if !strings.Contains(text, "\n"+line+"\n") {
			t.Errorf("the scrape lacks %s", line)
		}
	}
}

// Bug 419.
func TestOnlyAGatewayNodeThatHasRunCanBeDown(t *testing.T) {
	if got := regexp.MustCompile(`baton_gateway_up\{.*gateway="(\S+?)".* (\d)`).FindAllStringSubmatch(scrape(t), -1); len(got) != 1 || got[0][1] != "ground-2.0.0" || got[0][2] != "0" {
		t.Errorf("the scrape has %q", got)
	}
}

func TestAlertsUseOnlyMetricsThatExist(t *testing.T) {
	rules, err := os.ReadFile("alerts.yaml")
	if err != nil {
		t.Fatal(err)
	}
	checkNames(t, rules)
}

func TestTheDashboardsQueriesParseAndUseOnlyMetricsThatExist(t *testing.T) {
	text, err := os.ReadFile("dashboard.json")
	if err != nil {
		t.Fatal(err)
	}
	checkNames(t, text)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal(text, &dashboard); err != nil {
		t.Fatal(err)
	}
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel%d_%d, expr: %q}\n", i, j, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	promtool := exec.Command("promtool", "check", "rules", "/dev/stdin")
	promtool.Stdin = strings.NewReader(rules)
	if out, err := promtool.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func checkNames(t *testing.T, rules []byte) {
	t.Helper()
	text, names := scrape(t)+scrapePlane(t), regexp.MustCompile(`baton_\w+`).FindAllString(string(rules), -1)
	if len(names) == 0 {
		t.Fatal("the rules name no metric")
	}
	for _, name := range names {
		if !strings.Contains(text, "\n"+name+"{") {
			t.Errorf("a rule uses %s, which no node serves", name)
		}
	}
}

func TestPromtoolAcceptsTheMetricsAndTheAlertsFire(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed; Debian has it in the package prometheus")
	}
	for _, args := range [][]string{{"check", "metrics"}, {"check", "rules", "alerts.yaml"}, {"test", "rules", "testdata/alerts_test.yaml", "testdata/calls_test.yaml", "testdata/intervals_test.yaml"}} {
		promtool := exec.Command("promtool", args...)
		promtool.Stdin = strings.NewReader(scrape(t))
		if out, err := promtool.CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, out)
		}
	}
}
