package deploy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Prober asks single nodes how they are, as the API's client does.
type Prober interface {
	Ready(ctx context.Context, node session.NodeID) error
	Filled(ctx context.Context, node session.NodeID) error
	NodeStatus(ctx context.Context, node session.NodeID) (admin.NodeStatus, error)
}

// Machine starts and stops those of a federation's nodes that are on this machine.
type Machine struct {
	Dir        string // absolute
	Topology   *federation.Topology
	Executable string // the baton binary
	Prober     Prober
	Patience   time.Duration // for one node to become ready
	AcceptLoss bool          // Up passes it to the nodes that it starts
	// Revived are nodes that Restart starts whenever it finds them stopped.
	Revived []session.NodeID
}

func (m *Machine) process(id session.NodeID) process { return process{m.Dir, m.Topology.NodeName(id)} }

// Select returns this machine's nodes among the named cores, shards and nodes,
// or all that are not revoked if there are no names. Edges in service are nodes in this sense, and gateways are not.
func (m *Machine) Select(names []string) ([]session.NodeID, error) {
	local := slices.DeleteFunc(m.Topology.Nodes(), func(id session.NodeID) bool {
		return !m.Runs(id) && (!m.Has(id) || m.Topology.Stateless(id) && !m.Topology.IsMember(id))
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
	node := m.Topology.Node(id)
	return node.CheckBound() == nil && tryUDP(netip.AddrPortFrom(node.Bound().Addr(), 0)) == nil
}

// HasRun reports whether `baton up` has ever started a node from this directory.
func (m *Machine) HasRun(id session.NodeID) bool { return exists(m.process(id).pidPath()) }

// Runs reports whether a node has a process here, which it can have after the machine has lost its address.
func (m *Machine) Runs(id session.NodeID) bool {
	pid, err := m.process(id).pid()
	return pid != 0 || err != nil
}

func tryUDP(address netip.AddrPort) error {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	return conn.Close()
}

// checkPorts finds a clash before any node starts, so that no shard is left half made.
func (m *Machine) checkPorts(id session.NodeID) error {
	node := m.Topology.Node(id)
	if err := m.Topology.CheckBound(id); err != nil {
		return err
	}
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

// Up starts those of the nodes that do not run, waits until all are ready, and returns how many it started.
// firstStart is the operator's word that their shards have never run.
func (m *Machine) Up(ctx context.Context, nodes []session.NodeID, firstStart bool) (started int, err error) {
	founders, err := m.founders(slices.DeleteFunc(slices.Clone(nodes), m.isEdge), firstStart)
	if err != nil {
		return 0, err
	}
	if _, err := m.Down(ctx, founders); err != nil { // any that runs has been waiting for a shard to join
		return 0, err
	}
	stopped, err := m.startable(nodes)
	if err != nil {
		return 0, err
	}
	inService := slices.ContainsFunc(m.Topology.Nodes(), m.Runs)
	for _, id := range stopped {
		if inService && started > 0 && slices.Contains(founders, id) { // nobody waits for a new shard, as they do for one that is down
			time.Sleep(StartInterval())
		}
		var flags []string
		if slices.Contains(founders, id) {
			flags = append(flags, "--first-start")
		}
		if m.AcceptLoss {
			flags = append(flags, "--accept-loss")
		}
		if err := m.start(id, flags...); err != nil {
			return started, err
		}
		started++
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, id := range nodes {
		group.Go(func() error {
			err := m.await(ctx, id, m.ready)
			if err != nil && !slices.Contains(stopped, id) && !m.Runs(id) { // it was passed over for a process that was on its way out
				_, err = m.Up(ctx, []session.NodeID{id}, false)
				return err
			}
			p := m.process(id)
			if err != nil && !m.isEdge(id) && !slices.Contains(founders, id) && (firstStart || !p.mayHaveJoined()) {
				return fmt.Errorf("%w\n%s", err, m.foundingAdvice(id.Shard(), firstStart))
			}
			return err
		})
	}
	return started, group.Wait()
}

// startable returns those of the nodes that do not run. It fails if one of them could not.
func (m *Machine) startable(nodes []session.NodeID) (stopped []session.NodeID, err error) {
	for _, id := range nodes {
		if pid, err := m.process(id).pid(); err != nil {
			return nil, err
		} else if pid != 0 {
			continue
		}
		if err := m.checkDisk(id); err != nil {
			return nil, fmt.Errorf("nothing was started, because %w", err)
		}
		if err := m.checkPorts(id); err != nil {
			return nil, fmt.Errorf("nothing was started, because %s cannot listen: %w", m.Topology.NodeName(id), err)
		}
		if _, err := Credentials(m.Dir, m.Topology.NodeName(id)); err != nil {
			return nil, err
		}
		stopped = append(stopped, id)
	}
	return stopped, nil
}

func (m *Machine) ready(ctx context.Context, id session.NodeID) error {
	if m.isEdge(id) {
		return m.edgeReady(ctx, id)
	}
	if m.Topology.Node(id).API == "" {
		return nil
	}
	return m.Prober.Ready(ctx, id)
}

// ErrNotReady says that patience with a node has ended.
var ErrNotReady = errors.New("runs but is not ready")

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
			return fmt.Errorf("%s %w after %v (its log is %s): %w", p.name, ErrNotReady, m.Patience, p.logPath(), why)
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
			was, err := m.stop(ctx, id)
			if was {
				stopped.Add(1)
			}
			return err
		})
	}
	err := group.Wait()
	return int(stopped.Load()), err
}
