package metrics

//go:generate go test -run TestTheReferenceIsCurrent -write-reference

import (
	"cmp"
	"go/ast"
	"go/types"
	"maps"
	"os"
	"regexp"
	"slices"
	"testing"

	"go.yaml.in/yaml/v4"

	"baton/internal/base/refdoc"
)

func TestTheReferenceIsCurrent(t *testing.T) {
	var page refdoc.Page
	page.Block("# Metrics and alerts")
	page.Block("[Monitor a federation](../guides/monitoring.md#prometheus) shows how to scrape the metrics and load the alerts.")
	page.Block("## Metrics")
	page.Block("Each name begins with `baton_`, and has the labels `core`, `shard` and `node`. A shard's replicas report the same sessions, so take `max by (shard)` before a sum. " +
		"Several ground nodes report each gateway, so take `max by (gateway)` too.")
	page.Table("Metric", "Meaning")
	helps := helpTexts(t)
	for _, name := range slices.Sorted(maps.Keys(helps)) {
		page.Row(refdoc.Code(name), helps[name])
	}
	page.Block("There are further counters for diagnosis, whose names begin with `packets_`, `dropped_`, `edge_`, `mesh_`, `udp_`, `replica_`, `api_`, `diameter_` or `sbi_`. " +
		"One with `shed`, `refused` or `overflows` in its name counts what a full queue turned away.")
	page.Block("## Alerts")
	page.Block("The rules are in `alerts.yaml`, and are evaluated every 5 s.")
	describeAlerts(t, &page)
	page.Check(t, "../../../docs/reference/metrics.md")
}

// helpTexts reads the metrics from the source, since no one scrape has them all.
func helpTexts(t *testing.T) map[string]string {
	helps := map[string]string{}
	for name, help := range counterHelp {
		helps[name+"_total"] = help
	}
	for _, call := range refdoc.Nodes[*ast.CallExpr](t) {
		function := types.ExprString(call.Fun)
		if !slices.Contains([]string{"s.gauge", "s.gaugeBy", "s.desc", "counter"}, function) || refdoc.Literal(call.Args[0]) == "" {
			continue
		}
		name := refdoc.Literal(call.Args[0])
		if function == "s.gaugeBy" {
			name += "{" + refdoc.Literal(call.Args[2]) + "}"
		}
		helps[name] = refdoc.Literal(call.Args[1])
		if helps[name] == "" {
			t.Errorf("the help of %s is not a literal", name)
		}
	}
	return helps
}

func describeAlerts(t *testing.T, page *refdoc.Page) {
	var file struct {
		Groups []struct {
			Rules []struct {
				Alert, For          string
				Labels, Annotations map[string]string
			}
		}
	}
	text, err := os.ReadFile("alerts.yaml")
	if err := cmp.Or(err, yaml.Unmarshal(text, &file)); err != nil {
		t.Fatal(err)
	}
	placeholder := regexp.MustCompile(`\{\{ \$(?:labels\.)?(\w+) \}\}`)
	page.Table("Alert", "Severity", "Fires after", "Summary")
	for _, group := range file.Groups {
		for _, rule := range group.Rules {
			if rule.Alert != "" {
				page.Row(refdoc.Code(rule.Alert), rule.Labels["severity"], cmp.Or(rule.For, "0s"), placeholder.ReplaceAllString(rule.Annotations["summary"], "*$1*"))
			}
		}
	}
}
