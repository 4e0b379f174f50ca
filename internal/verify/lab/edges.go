package lab

import (
	"errors"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"baton/internal/base/shm"
	"baton/internal/model/federation"
	"baton/internal/operator/deploy"
	"baton/internal/verify/lab/links"
	"baton/internal/verify/lab/scenario"
)

const (
	// edgePorts is how many an edge takes after its node's: N2's, which is in UDP and so needs no privilege, and N3's.
	edgePorts = 2
	// stopPatience is how long an edge may take to stop. It outlasts the edge's own wait for its last counts to be saved.
	stopPatience = 10 * time.Second
)

// describeEdges returns the plan's edges, as yet without addresses.
func describeEdges(p *scenario.Plan) (cores []federation.Core) {
	for _, e := range p.Edges {
		cores = append(cores, federation.Core{
			ID: e.ID, Name: e.Name, Kind: federation.Edge, Edge: &federation.EdgeConfig{Core: p.Federation.CoreName(e.Core)},
			Shards: []federation.Shard{{Nodes: make([]federation.Node, 1)}},
		})
	}
	return cores
}

// addressEdges gives each edge its N2, its N3 and its gNBs, once every node has an address. A crowd's gNBs share its phones' socket.
func addressEdges(p *scenario.Plan, t *federation.Topology, phones links.Phones) {
	var lastGNB uint32
	for _, e := range p.Edges {
		own, settings := t.Node(e.Node()).Address, t.Core(e.ID).Edge
		settings.N2, settings.SCTPOverUDP = netip.AddrPortFrom(own.Addr(), federation.NGAPPort), own.Port()+1
		settings.N3 = netip.AddrPortFrom(own.Addr(), own.Port()+2)
		for _, crowd := range e.Crowds {
			lastGNB++
			at := phones.RadioAddress(t, p.Crowds[crowd].Gateway.Shard(0).Node(0))
			settings.GNBs = append(settings.GNBs, federation.GNB{ID: lastGNB, Address: at.Addr(), GTPPort: at.Port()})
		}
	}
}

// eachEdge does something to all of this host's edges at once.
func (r *run) eachEdge(do func(*node) error) error {
	return inParallel(slices.Collect(maps.Values(r.edges)), do)
}

func (n *node) isEdge() bool { return n.run.edges[n.id] != nil }

// stop takes an edge down until revive, as an operator would: with `baton down`, or with `baton restart` if it is to be back at once.
func (n *node) stop(restart bool) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.kills++
	p := n.process
	if p == nil {
		return nil
	}
	n.cost.note(p.usage())
	if restart {
		p.signal(syscall.SIGUSR1)
	} else {
		p.signal(syscall.SIGTERM)
	}
	select {
	case <-p.exited:
	case <-time.After(stopPatience):
	}
	n.bury()
	if p.err != nil {
		n.run.fail(errors.New(n.name + " did not stop cleanly: " + p.err.Error()))
	}
	return nil
}

// dismantle kills an edge for good, and removes what it has left in shared memory for its next process.
func (n *node) dismantle() error {
	dir := n.run.federationDir()
	if err := n.kill(scenario.Keep); err != nil {
		return err
	}
	credentials, err := deploy.Credentials(dir, n.name)
	if err != nil {
		return err
	}
	pattern, err := shm.Path(filepath.Join(dir, federation.FileName), credentials.Authority.RawSubjectPublicKeyInfo, n.id.String()+".*")
	left, _ := filepath.Glob(pattern) // the pattern is well formed
	for _, path := range left {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}
