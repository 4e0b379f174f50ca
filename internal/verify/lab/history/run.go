package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/machine"
)

// Format is the version of the history that this build writes and reads.
const Format = 1

// The lab's definitions of voice.
const (
	FrameSpacing = 20 * time.Millisecond
	HeardWithin  = 400 * time.Millisecond // a frame that takes longer is lost
	WatchMargin  = time.Second            // every frame is recorded this long before and after a handover
	LongSilence  = 40 * time.Millisecond  // a longer time between frames is always recorded
	DelayedBy    = 60 * time.Millisecond  // a frame that takes this much longer than its call's median is delayed
	VoiceBytes   = 88                     // IPv4, UDP and 60 bytes of speech
)

// ProbedWithin is how soon after a move's window each of its standard UEs is sent a packet.
const ProbedWithin = 5 * time.Second

// Dir returns the history directory of a run's output directory.
func Dir(out string) string { return filepath.Join(out, "history") }

// Run describes one host's part in a run. Its times, like all in the history,
// are on that host's monotonic clock.
type Run struct {
	Format   int    `json:"format"`
	Scenario string `json:"scenario"` // the file's name
	Seed     uint64 `json:"seed"`
	Transfer string `json:"transfer"`
	Hosts    int    `json:"hosts"`  // machines that share the run; zero means one
	Crowds   []int  `json:"crowds"` // the crowds of this host

	Start mono.Time `json:"start_ns"` // the scenario's clock reads zero
	End   mono.Time `json:"end_ns"`   // run_for is over: traffic stops and faults heal
	// Settled is when the last handovers and records were done, or given up on. Zero means Finish.
	Settled mono.Time `json:"settled_ns"`
	Finish  mono.Time `json:"finish_ns"` // the phones stop listening

	Lease time.Duration `json:"lease_ns"`
	// Radio is the longest that a datagram takes between a phone and a core
	// when no fault is in force: delay, jitter and retune.
	Radio time.Duration `json:"radio_ns"`
	Loss  float64       `json:"loss"` // of every link, from 0 to 1

	Cores     []Core           `json:"cores"`                      // ground cores and planes, without gateways
	Groups    []string         `json:"groups"`                     // indexed by Phone.Group
	Standard  []int            `json:"nr_groups,omitempty"`        // the groups of standard UEs
	IMS       []int            `json:"ims_groups,omitempty"`       // those whose calls are on an IMS session
	Emergency []int            `json:"emergency_groups,omitempty"` // those whose calls are emergency calls
	Faults    []Fault          `json:"faults"`
	Reshapes  []Reshape        `json:"reshapes,omitempty"` // in order; Lease is the lease before the first
	Cost      Cost             `json:"cost"`
	Machine   *Machine         `json:"machine,omitempty"` // if it has had a trial
	Expect    map[string]Bound `json:"expect"`            // by the report field's path
	// Failures is what the runner itself saw go wrong, such as a node that exited unasked. Each fails the run.
	Failures []string `json:"failures"`
}

// Machine is what a host's trial showed, and what its monitor saw while the clock ran.
type Machine struct {
	Name  string           `json:"name"`
	Nodes []session.NodeID `json:"nodes"` // of planes and ground cores
	Trial machine.Trial    `json:"trial"`
	machine.Record
}

// Reshape is one change of the running federation.
type Reshape struct {
	From   mono.Time     `json:"from_ns"`
	Until  mono.Time     `json:"until_ns"` // `baton apply` exited 0; mono.Never if it did not
	Lease  time.Duration `json:"lease_ns"`
	Ranges []Range       `json:"ranges,omitempty"` // as it left them
}

// Range is addresses, and the shard that anchors them.
type Range struct {
	Pool
	Anchor session.ShardID `json:"anchor"`
}

// Core is a core that can serve phones.
type Core struct {
	ID       session.CoreID `json:"id"`
	Name     string         `json:"name"`
	Replicas int            `json:"replicas"` // of each shard
	Shards   int            `json:"shards"`
	Sites    []int          `json:"sites,omitempty"` // of a ground core: where each replica of a shard is
	Pools    []Pool         `json:"pools,omitempty"` // of a ground core: what each shard anchors at first
	// Resized has, by their places, the shards that a reshape has added with another number of replicas.
	Resized map[int]int `json:"resized,omitempty"`
}

// ReplicasOf returns how many nodes a shard has.
func (c Core) ReplicasOf(shard int) int { return cmp.Or(c.Resized[shard], c.Replicas) }

// Pool is a run of addresses.
type Pool struct {
	First session.Address `json:"first"`
	Size  uint32          `json:"size"`
	More  []Pool          `json:"more,omitempty"` // that reshapes have given the same shard
}

// Contains reports whether an address is in the pool, or in More.
func (p Pool) Contains(a session.Address) bool {
	return uint32(a-p.First) < p.Size || slices.ContainsFunc(p.More, func(more Pool) bool { return more.Contains(a) })
}

// Cost is what this host's nodes used between Start and End. Memory is over the whole run.
type Cost struct {
	NodeProcesses    int     `json:"node_processes"`
	NodeCPUSeconds   float64 `json:"node_cpu_s"`
	NodePeakRSSBytes uint64  `json:"node_peak_rss_bytes"` // summed over the nodes
	HomeLogWrites    uint64  `json:"home_log_writes"`
	FramesSent       uint64  `json:"frames_sent"`
	FrameDatagrams   uint64  `json:"frame_datagrams_sent"`
	LateTurns        uint64  `json:"late_turns"`   // of packet loops, by over 20 ms
	PacketsShed      uint64  `json:"packets_shed"` // for having waited too long in a node

	EdgeProcesses    int     `json:"edge_processes"`
	EdgeCPUSeconds   float64 `json:"edge_cpu_s"`
	EdgePeakRSSBytes uint64  `json:"edge_peak_rss_bytes"`

	CrowdCPUSeconds   float64   `json:"crowd_cpu_s"`
	GatewayCPUSeconds float64   `json:"gateway_cpu_s"` // of that, their gateways'
	LinkBytes         LinkBytes `json:"link_bytes"`
}

// LinkBytes is the UDP payload that was sent over each kind of link, both ways.
type LinkBytes struct {
	Radio       uint64 `json:"radio"`
	Feeder      uint64 `json:"feeder"`
	Crosslink   uint64 `json:"crosslink"`
	Terrestrial uint64 `json:"terrestrial"`
}

// Plus returns the sum of two counts.
func (a LinkBytes) Plus(b LinkBytes) LinkBytes {
	return LinkBytes{a.Radio + b.Radio, a.Feeder + b.Feeder, a.Crosslink + b.Crosslink, a.Terrestrial + b.Terrestrial}
}

// Minus returns what was counted since b.
func (a LinkBytes) Minus(b LinkBytes) LinkBytes {
	return LinkBytes{a.Radio - b.Radio, a.Feeder - b.Feeder, a.Crosslink - b.Crosslink, a.Terrestrial - b.Terrestrial}
}

// Bound is what the scenario expects of one report field.
type Bound struct {
	Min *float64 `json:"min,omitempty"`
	Max *float64 `json:"max,omitempty"`
}

// ScenarioFile is the scenario as it was played, overrides included. The crowds read it; the checker does not.
const ScenarioFile = "scenario.yaml"

const (
	runFile    = "run.json"
	longestRun = 30 * 24 * time.Hour
)

// ReadRun reads the description of the run in a history directory.
func ReadRun(dir string) (*Run, error) {
	var run Run
	if err := ReadJSON(filepath.Join(dir, runFile), &run); err != nil {
		return nil, err
	}
	if run.Start > run.End || run.End > run.Finish || run.Start < 0 || run.Finish.Sub(run.Start) > longestRun {
		return nil, fmt.Errorf("%s: start_ns, end_ns and finish_ns are out of order, or over %v apart", filepath.Join(dir, runFile), longestRun)
	}
	return &run, nil
}

// ReadJSON reads a JSON file of the lab into v, unless its "format" is unknown.
func ReadJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var head struct{ Format int }
	if err := json.Unmarshal(text, &head); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if head.Format != Format {
		return fmt.Errorf("%s: history format %d is unknown; this build reads format %d", path, head.Format, Format)
	}
	if err := json.Unmarshal(text, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// DropSilence is the longest silence that a call survives.
const DropSilence = 300 * time.Millisecond
