package lab

import (
	"context"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/links"
)

// tally is what a node has used and done.
type tally struct {
	cpu                           time.Duration
	logWrites, frames, datagrams  uint64
	lateTurns, shed               uint64
	links                         history.LinkBytes
	crowdCPU, gatewayCPU, edgeCPU time.Duration // only in the tally of a host
}

func (t tally) plus(u tally) tally {
	return tally{
		t.cpu + u.cpu, t.logWrites + u.logWrites, t.frames + u.frames, t.datagrams + u.datagrams, t.lateTurns + u.lateTurns, t.shed + u.shed,
		t.links.Plus(u.links), t.crowdCPU + u.crowdCPU, t.gatewayCPU + u.gatewayCPU, t.edgeCPU + u.edgeCPU,
	}
}

// nodeCost adds up a node's lives.
type nodeCost struct {
	past, present tally
	peakRSS       uint64
}

func (c *nodeCost) note(u usage) {
	c.present.cpu, c.peakRSS = max(c.present.cpu, u.cpu), max(c.peakRSS, u.peakRSS)
}

func (c *nodeCost) endLife() { c.past, c.present = c.past.plus(c.present), tally{} }

// readUsage brings the node's CPU time and peak memory up to date, and returns its memory now.
func (n *node) readUsage() (rss uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	u := n.process.usage()
	n.cost.note(u)
	return u.rss
}

func (n *node) costSoFar() nodeCost {
	n.readUsage()
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cost
}

// readCounters brings the node's counters up to date. One that does not answer in time keeps its last.
func (n *node) readCounters(ctx context.Context, patience time.Duration) {
	n.mu.Lock()
	asked, silent := n.process, n.process == nil || n.pauses > 0
	n.mu.Unlock()
	if silent {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	status, err := n.run.api.NodeStatus(ctx, n.id)
	n.mu.Lock()
	defer n.mu.Unlock()
	if err != nil || n.process != asked {
		return
	}
	now := &n.cost.present
	now.frames, now.datagrams = status.Counters["frames_sent"], status.Counters["frame_datagrams_sent"]
	now.lateTurns, now.shed = status.Counters["late_turns"], status.Counters["dropped_late"]
	now.links = history.LinkBytes{
		Radio: status.Counters[links.RadioBytes], Feeder: status.Counters[links.FeederBytes],
		Crosslink: status.Counters[links.CrosslinkBytes], Terrestrial: status.Counters[links.TerrestrialBytes],
	}
	if n.run.topology.Is(n.id.Core(), federation.Ground) {
		now.logWrites = status.Counters["log_writes"]
	}
}

// tally returns what this host's processes have used so far.
func (r *run) tally(ctx context.Context) (sum tally) {
	for _, c := range r.crowds {
		sum.crowdCPU += c.usage().cpu
		r.mu.Lock()
		sum.gatewayCPU += c.progress.GatewayCPU
		r.mu.Unlock()
	}
	for _, n := range r.gateways {
		used := n.costSoFar().present.cpu
		sum.crowdCPU += used
		sum.gatewayCPU += used
	}
	for _, n := range r.edges {
		c := n.costSoFar()
		sum.edgeCPU += c.past.cpu + c.present.cpu
	}
	// Neither reading can fail.
	_ = r.eachNode(func(n *node) error {
		n.readUsage()
		n.readCounters(ctx, 2*time.Second)
		return nil
	})
	for _, n := range r.nodes {
		n.mu.Lock()
		sum = sum.plus(n.cost.past).plus(n.cost.present)
		n.mu.Unlock()
	}
	return sum
}

// cost returns what this host's nodes used between two tallies, and their peak memory up to now.
func (r *run) cost(from, to tally) history.Cost {
	cost := history.Cost{
		NodeProcesses: len(r.nodes), NodeCPUSeconds: (to.cpu - from.cpu).Seconds(), HomeLogWrites: to.logWrites - from.logWrites,
		FramesSent: to.frames - from.frames, FrameDatagrams: to.datagrams - from.datagrams,
		LateTurns: to.lateTurns - from.lateTurns, PacketsShed: to.shed - from.shed,
		CrowdCPUSeconds: (to.crowdCPU - from.crowdCPU).Seconds(), GatewayCPUSeconds: (to.gatewayCPU - from.gatewayCPU).Seconds(),
		EdgeProcesses: len(r.edges), EdgeCPUSeconds: (to.edgeCPU - from.edgeCPU).Seconds(),
		LinkBytes: to.links.Minus(from.links),
	}
	for _, n := range r.nodes {
		cost.NodePeakRSSBytes += n.costSoFar().peakRSS
	}
	for _, n := range r.edges {
		cost.EdgePeakRSSBytes += n.costSoFar().peakRSS
	}
	return cost
}

// sample records the memory and disk of this host's nodes.
func (r *run) sample() {
	s := history.Sample{At: mono.Now()}
	for _, n := range r.nodes {
		s.RSSBytes += n.readUsage()
		// Files come and go under the walk; one that has gone takes no room.
		_ = filepath.Walk(n.dataDir(), func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				s.DiskBytes += uint64(info.Sys().(*syscall.Stat_t).Blocks) * 512
			}
			return nil
		})
	}
	r.recorder.Sample(s)
}
