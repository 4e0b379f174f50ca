// Package metrics shows one node's admin.NodeStatus to Prometheus. It keeps no
// state: every scrape reads the status afresh. alerts.yaml holds the alert rules.
package metrics

import (
	"cmp"
	"maps"
	"math"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/coverage"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// Node is what the metrics are read from.
type Node interface {
	Status() admin.NodeStatus
	Topology() *federation.Topology
}

// Counting is a part of the process, outside the node, that adds counters of its own.
type Counting interface {
	Counters(into map[string]uint64)
}

// Handler serves the metrics of the node, the other parts, the process and the Go runtime.
func Handler(node Node, others ...Counting) http.Handler { return handlerOf(collector{node, others}) }

func handlerOf(c prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		c,
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

type collector struct {
	node   Node
	others []Counting
}

// Describe sends nothing, which makes the collector unchecked: the node names its own counters.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	status, t := c.node.Status(), c.node.Topology()
	s := newScrape(out, t, status.Node)
	s.replica(status)
	s.serving(status)
	if t.Is(status.Node.Core(), federation.Ground) {
		s.ground(status)
	}
	s.otherShards(status.Node)
	s.links(coverage.Of(t).Marked(status.Node.Core(), status.Links))
	s.calls(status.Node, status.Calls)
	s.gateways(status.Gateways)
	s.edges(status)
	s.voiceGap(status.GapBuckets)
	counters := map[string]uint64{}
	maps.Copy(counters, status.Counters)
	for _, other := range c.others {
		other.Counters(counters)
	}
	s.counters(counters)
}

func (s scrape) counters(counters map[string]uint64) {
	for name, value := range counters {
		total := float64(value)
		if what, isTime := strings.CutSuffix(name, "_milliseconds"); isTime {
			name, total = what+"_seconds", total/1000
		}
		help := cmp.Or(counterHelp[name], "Count of "+name+" since the process started.")
		s.send(s.desc(name+"_total", help), prometheus.CounterValue, total)
	}
}

// scrape writes the metrics of one status.
type scrape struct {
	out      chan<- prometheus.Metric
	topology *federation.Topology
	labels   prometheus.Labels
}

func newScrape(out chan<- prometheus.Metric, t *federation.Topology, node session.NodeID) scrape {
	s := scrape{out: out, topology: t, labels: prometheus.Labels{"shard": t.ShardName(node.Shard()), "node": t.NodeName(node)}}
	s.labels["core"] = s.coreName(node.Core())
	return s
}

func (s scrape) replica(status admin.NodeStatus) {
	up := 0
	for _, heard := range status.ReplicasUp {
		up += count(heard)
	}
	s.gauge("leader", "1 if this node leads its shard.", count(status.Leader == status.Node.Replica()))
	s.gauge("has_leader", "1 if this node knows its shard's leader.", count(status.Leader >= 0))
	s.gauge("suspect", "1 while this node recovers from a restart.", count(status.Suspect))
	s.gauge("forwarding", "1 while this node holds a forwarding lease.", count(status.Forwarding))
	s.gauge("draining", "1 while the shard sends its phones away.", count(status.Draining))
	s.gauge("replicas", "Nodes in the shard.", s.topology.Replicas(status.Node.Shard()))
	s.gauge("replicas_up", "Nodes of the shard that this node hears.", up)
	s.send(s.desc("raft_term", "The shard's Raft term."), prometheus.GaugeValue, float64(status.Term))
	s.send(s.desc("raft_applied_index", "The last log entry that this node applied."), prometheus.GaugeValue, float64(status.Applied))

	// A code can be raised several times, for instance once for each home.
	warnings := map[string]int{}
	for _, w := range status.Warnings {
		warnings[w.Code]++
	}
	for code, n := range warnings {
		s.gaugeBy("warnings", "Health warnings now raised, by code.", "code", code, float64(n))
	}
}

func (s scrape) serving(status admin.NodeStatus) {
	for state, n := range map[string]int{"serving": status.Serving, "staged": status.Staged, "released": status.Released} {
		s.gaugeBy("sessions", "Sessions that the shard holds as a serving core, by state: serving, staged or released.", "state", state, float64(n))
	}
	s.gauge("open_grants", "Served sessions whose next owner is already granted.", status.Granted)
	s.gauge("outbox_records", "Usage records saved here and not yet in a home's ledger.", status.OutboxRecords)
	if a := status.Admission; a != nil {
		s.gauge("calls_admitted", "Calls that the shard has admitted. Only its leader reports this.", a.Calls)
		s.gauge("calls_expected", "The most calls that the moves of the next five minutes will leave the shard with.", a.Expected)
		if a.Budget != 0 {
			s.gauge("call_budget", "Calls that the shard has room for, if it knows of a limit.", a.Budget)
		}
	}
	for _, lease := range status.Leases {
		home := s.topology.ShardName(lease.Home)
		s.gaugeBy("lease_left_seconds", "Time left on the lease from a home shard.", "home", home, lease.Left.Seconds())
		s.gaugeBy("lease_recent", "1 if word from the home is recent enough for attaches and handovers.", "home", home, float64(count(lease.Recent)))
	}
}

func (s scrape) ground(status admin.NodeStatus) {
	s.gauge("home_subscribers", "Subscribers that the shard holds.", status.Subscribers)
	s.gauge("home_texts", "Texts and reports that wait in the shard's mailboxes, or for other homes.", status.TextsWaiting)
	s.gauge("home_sessions", "Sessions of the shard's subscribers.", status.Sessions)
	s.gauge("home_parked_sessions", "Sessions that no core serves.", status.Parked)
	s.gauge("home_addresses_free", "Addresses that the shard can still allocate.", status.AddressesFree)
	s.gauge("home_addresses_held", "Addresses that the shard has allocated or reserved.", status.AddressesHeld)
	s.gauge("home_feed_backlog", "Feed entries that their cores have not acknowledged.", status.FeedBacklog)
	s.gauge("ledger_records", "Charging records past the billing consumer's cursor.", int(status.LedgerRecords))
	s.gauge("anchor_sessions", "Sessions whose address the shard anchors.", status.Anchored)
}

// otherShards names the shards that should be there, since one with every node dead cannot say so itself.
// The ground speaks for all, and planes for the ground.
func (s scrape) otherShards(self session.NodeID) {
	t := s.topology
	for _, core := range t.Cores {
		if core.Kind == federation.Ground || core.Kind == federation.Plane && t.Is(self.Core(), federation.Ground) {
			for _, shard := range core.ShardIDs() {
				s.gaugeBy("expected_shard", "1 for a shard that the federation file has.", "expected", t.ShardName(shard), 1)
			}
		}
	}
}

func (s scrape) links(links []admin.Link) {
	for _, link := range links {
		peer := s.coreName(link.Core)
		s.gaugeBy("link_up", "1 if some path reaches the peer core.", "peer", peer, float64(count(link.Up)))
		s.gaugeBy("link_detoured", "1 if the path to the peer core goes through another core.", "peer", peer, float64(count(link.Via != 0)))
		s.gaugeBy("link_detour_foreseen", "1 if the orbit calls for that detour.", "peer", peer, float64(count(link.Foreseen)))
	}
}

func (s scrape) gateways(nodes []admin.GatewayNode) {
	for _, node := range nodes {
		if node.Joined { // one that has never run is not down
			s.gaugeBy("gateway_up", "1 if this anchor hears the gateway node, and 0 if it once did.", "gateway", s.topology.NodeName(node.Gateway), float64(count(node.Up)))
		}
	}
}

// calls passes on what the gateways hear. A node that they report to has their counters from the start, and through
// their outages: Prometheus takes the first value of a series for no rise.
func (s scrape) calls(self session.NodeID, reports []admin.GatewayCalls) {
	counted := map[session.NodeID]peer.Voice{}
	if s.topology.Is(self.Core(), federation.Ground) && self.Shard() == s.topology.FirstShard(self.Core()) {
		for _, gateway := range s.topology.GatewaysInService() {
			counted[gateway] = peer.Voice{}
		}
	}
	for _, r := range reports {
		counted[r.Gateway] = r.Counted
		if r.Age < admin.CallsFreshFor {
			gateway := s.topology.NodeName(r.Gateway)
			s.gaugeBy("gateway_calls_talking", "Phones whose voice reached the gateway in the last second.", "gateway", gateway, float64(r.Talking))
			s.gaugeBy("gateway_calls_silent", "Phones unheard for over 300 ms while the far end talks on.", "gateway", gateway, float64(r.Silent))
		}
	}
	for gateway, total := range counted {
		counter := func(name, help string, value uint64) {
			s.send(s.desc(name, help, "gateway"), prometheus.CounterValue, float64(value), s.topology.NodeName(gateway))
		}
		counter("gateway_call_drops_total", "Silences of over 300 ms in a call, counted as they end.", total.Drops)
		counter("gateway_frames_sent_total", "Voice frames that phones sent, going by the numbers of those that arrived.", total.Sent)
		counter("gateway_frames_heard_total", "Voice frames that reached the gateway.", total.Heard)
	}
}

// voiceGap sends a histogram whose sum is NaN, because the node keeps only the buckets.
func (s scrape) voiceGap(buckets []uint64) {
	var total uint64
	cumulative := map[float64]uint64{}
	for i, bound := range admin.GapBounds {
		if i < len(buckets) {
			total += buckets[i]
		}
		cumulative[bound.Seconds()] = total
	}
	// An alert cannot subtract two buckets for this: Prometheus extrapolates each in its own way.
	var dropped uint64
	if len(buckets) > len(admin.GapBounds) {
		dropped = buckets[len(admin.GapBounds)]
	}
	total += dropped
	s.send(s.desc("calls_dropped_total", "Handovers that left a call unserved for over 300 ms."), prometheus.CounterValue, float64(dropped))
	desc := s.desc("voice_gap_seconds", "How long a phone in a call went unserved at a handover, as the phone reports it.")
	s.out <- prometheus.MustNewConstHistogram(desc, total, math.NaN(), cumulative)
}

func (s scrape) gauge(name, help string, value int) {
	s.send(s.desc(name, help), prometheus.GaugeValue, float64(value))
}

func (s scrape) gaugeBy(name, help, label, labelValue string, value float64) {
	s.send(s.desc(name, help, label), prometheus.GaugeValue, value, labelValue)
}

func (s scrape) desc(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("baton_"+name, help, labels, s.labels)
}

func (s scrape) send(desc *prometheus.Desc, kind prometheus.ValueType, value float64, labels ...string) {
	metric, err := prometheus.NewConstMetric(desc, kind, value, labels...)
	if err != nil {
		metric = prometheus.NewInvalidMetric(desc, err)
	}
	s.out <- metric
}

func (s scrape) coreName(id session.CoreID) string {
	if core := s.topology.Core(id); core != nil {
		return core.Name
	}
	return id.Shard(0).String()
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
