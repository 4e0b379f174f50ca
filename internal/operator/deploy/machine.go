package deploy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/base/durable"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Prober asks single nodes how they are, as the API's client does.
type Prober interface {
	Ready(ctx context.Context, node session.NodeID) error
	NodeStatus(ctx context.Context, node session.NodeID) (admin.NodeStatus, error)
}

// Machine starts and stops those of a federation's nodes that are on this machine.
type Machine struct {
	Dir        string // absolute
	Topology   *federation.Topology
	Executable string // the baton binary
	Prober     Prober
	Patience   time.Duration // for one node to become ready
}

func (m *Machine) process(id session.NodeID) process { return process{m.Dir, m.Topology.NodeName(id)} }

// Select returns this machine's nodes among the named cores, shards and nodes,
// or all that are not revoked if there are no names. Gateways are not nodes in this sense.
func (m *Machine) Select(names []string) ([]session.NodeID, error) {
	local := slices.DeleteFunc(m.Topology.Nodes(), func(id session.NodeID) bool {
		return m.Topology.Is(id.Core(), federation.Gateway) || !m.Has(id) && !m.runs(id)
	})
	if len(local) == 0 {
		return nil, errors.New("no node of the federation has an address of this machine")
	}
	nodes, err := Named(m.Topology, local, names)
	if err != nil {
		return nil, fmt.Errorf("on this machine, %w", err)
	}
	if len(names) == 0 {
		nodes = slices.DeleteFunc(nodes, m.Topology.Revoked)
	}
	return nodes, nil
}

// Named returns those of the nodes that are among the named cores, shards and nodes, or all if there are no names.
func Named(t *federation.Topology, nodes []session.NodeID, names []string) ([]session.NodeID, error) {
	covers := func(name string, id session.NodeID) bool { return strings.HasPrefix(t.NodeName(id)+".", name+".") }
	for _, name := range names {
		if !slices.ContainsFunc(nodes, func(id session.NodeID) bool { return covers(name, id) }) {
			return nil, fmt.Errorf("%.70q is no core, shard or node, such as %s", name, t.NodeName(nodes[0]))
		}
	}
	return slices.DeleteFunc(nodes, func(id session.NodeID) bool {
		return len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return covers(name, id) })
	}), nil
}

// Has reports whether a node's address is one of this machine's.
func (m *Machine) Has(id session.NodeID) bool {
	return tryUDP(netip.AddrPortFrom(m.Topology.Node(id).Bound().Addr(), 0)) == nil
}

// HasRun reports whether `baton up` has ever started a node from this directory.
func (m *Machine) HasRun(id session.NodeID) bool { return exists(m.process(id).pidPath()) }

// runs reports whether a node has a process here, which it can have after the machine has lost its address.
func (m *Machine) runs(id session.NodeID) bool {
	pid, err := m.process(id).pid()
	return pid != 0 || err != nil
}

func tryUDP(address netip.AddrPort) error {
	if address.Addr() == federation.Nowhere {
		return errors.New("its name does not resolve")
	}
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	return conn.Close()
}

// checkPorts finds a clash before any node starts, so that no shard is left half made.
func (m *Machine) checkPorts(id session.NodeID) error {
	node := m.Topology.Node(id)
	if err := tryUDP(node.Bound()); err != nil || node.API == "" {
		return err
	}
	endpoint, err := federation.ParseEndpoint(node.API)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", node.BoundAPI(endpoint))
	if err != nil {
		return err
	}
	return listener.Close()
}

// Up starts those of the nodes that do not run, waits until all are ready, and
// returns how many it started.
//
// Only a first start makes a shard's state from nothing, and a second one would
// let the shard forget. Up gives it to a shard that has left no trace here and
// whose nodes it is starting all together; or, if firstStart is set, to any
// shard that has left no trace.
func (m *Machine) Up(ctx context.Context, nodes []session.NodeID, firstStart bool) (started int, err error) {
	if err := os.MkdirAll(runDir(m.Dir), 0o755); err != nil {
		return 0, err
	}
	var stopped []session.NodeID
	inShard := map[session.ShardID]int{}
	for _, id := range nodes {
		if pid, err := m.process(id).pid(); err != nil {
			return 0, err
		} else if pid != 0 {
			continue
		}
		if err := m.checkPorts(id); err != nil {
			return 0, fmt.Errorf("nothing was started, because %s cannot listen: %w", m.Topology.NodeName(id), err)
		}
		if _, err := Credentials(m.Dir, m.Topology.NodeName(id)); err != nil {
			return 0, err
		}
		stopped = append(stopped, id)
		inShard[id.Shard()]++
	}
	first := map[session.ShardID]bool{}
	for shard, n := range inShard {
		if (firstStart || n == m.Topology.Replicas(shard)) && !m.hasTrace(shard) {
			if err := os.WriteFile(m.foundingMark(shard), nil, 0o644); err != nil {
				return 0, err
			}
		}
		first[shard] = exists(m.foundingMark(shard))
	}
	for _, id := range stopped {
		if err := m.process(id).start(m.Executable, first[id.Shard()]); err != nil {
			return started, err
		}
		started++
	}
	for _, id := range nodes {
		if err := os.RemoveAll(m.foundingMark(id.Shard())); err != nil {
			return started, err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, id := range nodes {
		group.Go(func() error { return m.await(ctx, id, m.ready) })
	}
	err = group.Wait()
	for _, id := range nodes {
		if err != nil && firstStart && !first[id.Shard()] {
			return started, fmt.Errorf("%w\n%[2]s got no first start, since it has been started here before. If it has never been ready, "+
				"stop it on every machine, delete data/%[2]s.* and run/%[2]s.*, and try again", err, m.Topology.ShardName(id.Shard()))
		}
	}
	return started, err
}

// foundingMark is a file that exists while a shard's nodes are being given their
// first start, so that a command which is killed among them can be run again.
func (m *Machine) foundingMark(shard session.ShardID) string {
	return filepath.Join(runDir(m.Dir), m.Topology.ShardName(shard)+".founding")
}

// hasTrace reports whether a node of the shard has ever run here. The pid file outlasts a wiped disk.
func (m *Machine) hasTrace(shard session.ShardID) bool {
	for r := range m.Topology.Replicas(shard) {
		if p := m.process(shard.Node(r)); exists(p.pidPath()) || exists(DataDir(m.Dir, p.name)) {
			return true
		}
	}
	return false
}

func (m *Machine) ready(ctx context.Context, id session.NodeID) error {
	if m.Topology.Node(id).API == "" {
		return nil
	}
	return m.Prober.Ready(ctx, id)
}

// await polls until check passes, the node exits, or patience ends.
func (m *Machine) await(ctx context.Context, id session.NodeID, check func(context.Context, session.NodeID) error) error {
	p := m.process(id)
	for giveUp := time.Now().Add(m.Patience); ; {
		why := check(ctx, id)
		if pid, err := p.pid(); err != nil {
			return err
		} else if pid == 0 {
			return p.exited()
		}
		if why == nil {
			return nil
		}
		if time.Now().After(giveUp) {
			return fmt.Errorf("%s runs but is not ready after %v (its log is %s): %w", p.name, m.Patience, p.logPath(), why)
		}
		if err := pause(ctx, 4*pollEvery); err != nil {
			return err
		}
	}
}

// Down stops the nodes, and returns how many were running.
func (m *Machine) Down(ctx context.Context, nodes []session.NodeID) (int, error) {
	var stopped atomic.Int64
	var group errgroup.Group
	for _, id := range nodes {
		group.Go(func() error {
			was, err := m.process(id).stop(ctx)
			if was {
				stopped.Add(1)
			}
			return err
		})
	}
	err := group.Wait()
	return int(stopped.Load()), err
}

// replacedMark is in the name of a disk that was set aside.
const replacedMark = ".replaced-"

// Wipe stops a node and moves its state aside, so that it starts empty and copies its shard's. It returns
// where the state went. It stops a running node only if the rest of the shard is ready.
func (m *Machine) Wipe(ctx context.Context, id session.NodeID) (aside string, err error) {
	p := m.process(id)
	if m.Topology.Replicas(id.Shard()) < 3 {
		return "", fmt.Errorf("the shard of %s has fewer than three nodes, so it could not rebuild one", p.name)
	}
	pid, err := p.pid()
	if err != nil {
		return "", err
	}
	check := m.peersReady
	if pid == 0 {
		check = m.canRebuild
	}
	if err := check(ctx, id); err != nil {
		return "", err
	}
	if _, err := p.stop(ctx); err != nil || !exists(DataDir(m.Dir, p.name)) {
		return "", err
	}
	aside = filepath.Join(m.Dir, "data", fmt.Sprintf("%s%s%d", p.name, replacedMark, time.Now().Unix()))
	return aside, durable.Rename(DataDir(m.Dir, p.name), aside)
}
