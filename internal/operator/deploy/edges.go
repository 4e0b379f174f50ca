package deploy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// addEdges gives each gNB an edge of its own, in front of the planes in turn, or else of the ground cores. gNBs and edges count from 1.
func (p *placer) addEdges(f *federation.File, l *Layout) error {
	gnbs, own := l.GNBs, l.Edges
	if len(l.N3s) > 0 && len(l.N3s) != len(gnbs) {
		return fmt.Errorf("there are %d gNBs and %d addresses for N3; give one for each", len(gnbs), len(l.N3s))
	}
	members := 1
	if l.Mirrors {
		members = federation.MaxMembers
	}
	if l.Mirrors && len(gnbs) == 0 {
		return errors.New("only an edge has a mirror; give its gNB with --gnb")
	}
	if len(own) > 0 && len(own) != len(gnbs) {
		return fmt.Errorf("there are %d gNBs and %d addresses for their edges; give one for each", len(gnbs), len(own))
	}
	behind := f.Flying()
	if len(behind) == 0 {
		behind = groundsOf(f)
	}
	for i, gnb := range gnbs {
		address := (session.AddressOf(firstLoopbackEdge) + session.Address(i)).Addr()
		if len(own) > 0 {
			address = own[i]
		}
		if gnb.IsLoopback() != address.IsLoopback() {
			return fmt.Errorf("a gNB at %v could not reach an edge at %v; give the edge's own address with --edge", gnb, address)
		}
		if err := p.add(f, fmt.Sprintf("edge-%d", i+1), federation.Edge, 1, members); err != nil {
			return err
		}
		edge := &f.Cores[len(f.Cores)-1]
		edge.Edge = &federation.EdgeConfig{
			Core: f.Cores[behind[i%len(behind)]-1].Name,
			N2:   netip.AddrPortFrom(address, federation.NGAPPort), N3: netip.AddrPortFrom(address, federation.GTPPort),
			GNBs: []federation.GNB{{ID: uint32(i + 1), Address: gnb}},
		}
		if len(l.N3s) > 0 {
			edge.Edge.N3 = netip.AddrPortFrom(l.N3s[i], federation.GTPPort)
		}
		switch node := &edge.Shards[0].Nodes[0]; {
		case l.Mirrors && len(p.hosts) == 1: // its cores reach it as they do each other
			shared := netip.AddrPortFrom(p.hosts[0], uint16(p.port))
			edge.Edge.Address, p.port = &shared, p.port+1
		case !l.Mirrors && len(own) > 0 && !node.Address.Addr().IsLoopback(): // it must be on the machine that has N2
			node.Address = netip.AddrPortFrom(address, node.Address.Port())
		}
	}
	return nil
}

// firstLoopbackEdge leaves 127.0.0.1 to a gNB. Each edge needs an address of its own, since GTP-U's port is fixed.
var firstLoopbackEdge = netip.AddrFrom4([4]byte{127, 0, 1, 1})

func groundsOf(f *federation.File) (ids []session.CoreID) {
	for _, c := range f.Cores {
		if c.Kind == federation.Ground {
			ids = append(ids, c.ID)
		}
	}
	return ids
}

// ProbeAddress is where a gateway node or an edge serves /healthz, /readyz and /metrics, unless it is told otherwise.
func ProbeAddress(n *federation.Node) string { return fmt.Sprint("127.0.0.1:", n.Address.Port()) }

func (m *Machine) isEdge(id session.NodeID) bool { return m.Topology.Is(id.Core(), federation.Edge) }

// askEdge returns what one of this machine's edges answers at a path. It fails unless that is a success.
func (m *Machine) askEdge(ctx context.Context, id session.NodeID, path string) (_ string, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+ProbeAddress(m.Topology.Node(id))+path, nil)
	if err != nil {
		return "", err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, answer.Body.Close()) }()
	text, _ := io.ReadAll(io.LimitReader(answer.Body, 200)) // some of it is enough
	if answer.StatusCode != http.StatusOK {
		return "", errors.New(strings.TrimSpace(string(text)))
	}
	return strings.TrimSpace(string(text)), nil
}

// roleOf returns what a member is to its pair, or nothing if it does not say.
func (m *Machine) roleOf(ctx context.Context, id session.NodeID) string {
	role, _ := m.askEdge(ctx, id, "/role")
	return role
}

// MirrorsFirst puts the members that serve a pair after all others, so that each pair changes hands once.
func (m *Machine) MirrorsFirst(ctx context.Context, nodes []session.NodeID) []session.NodeID {
	var others, serving []session.NodeID
	for _, id := range nodes {
		if m.Topology.Partner(id) != 0 && slices.Contains([]string{peer.RoleActive, peer.RoleAlone}, m.roleOf(ctx, id)) {
			serving = append(serving, id)
		} else {
			others = append(others, id)
		}
	}
	return slices.Concat(others, serving)
}

// hasFormerCore reports whether a member runs in front of a core that the file no longer gives it. It can pair only once it is restarted.
func (m *Machine) hasFormerCore(ctx context.Context, id session.NodeID) bool {
	if !m.Topology.IsMember(id) || !m.Has(id) {
		return false
	}
	core, _ := m.askEdge(ctx, id, "/core")
	return core != "" && core != m.Topology.EdgeOf(m.Topology.Identity(id)).Core
}

// edgeReady is nil if an edge is ready, or is a mirror that only its partner's restart can make so.
func (m *Machine) edgeReady(ctx context.Context, id session.NodeID) error {
	_, err := m.askEdge(ctx, id, "/readyz")
	if partner := m.Topology.Partner(id); err != nil && partner != 0 && m.roleOf(ctx, id) == peer.RoleCopying && m.hasFormerCore(ctx, partner) {
		return nil
	}
	return err
}

// mirrorPatience is how long a mirror that has just started takes to copy a full edge.
const mirrorPatience = 5 * time.Second

// awaitMirror precedes the restart of a member. One that still has no mirror is restarted in place, as an edge of one node is.
func (m *Machine) awaitMirror(ctx context.Context, id session.NodeID) {
	for giveUp := time.Now().Add(mirrorPatience); m.Topology.Partner(id) != 0 && m.roleOf(ctx, id) == peer.RoleAlone; {
		if time.Now().After(giveUp) || m.hasFormerCore(ctx, id) || pause(ctx, pollEvery) != nil {
			return
		}
	}
}

// EdgeRestartSignal has an edge exit at once, and leave its last counts to the process that follows.
const EdgeRestartSignal = syscall.SIGUSR1

// EdgeStopSignal tells an edge that no process follows, so that it shuts its gNBs' associations down.
const EdgeStopSignal = syscall.SIGINT

func (m *Machine) stop(ctx context.Context, id session.NodeID) (was bool, err error) {
	if m.isEdge(id) {
		return m.process(id).stopBy(ctx, EdgeStopSignal, pollEvery)
	}
	return m.process(id).stop(ctx)
}

// restartEdge has an active member yield to its mirror. An edge with none is silent meanwhile.
func (m *Machine) restartEdge(ctx context.Context, id session.NodeID) error {
	m.awaitMirror(ctx, id)
	if _, err := m.process(id).stopBy(context.WithoutCancel(ctx), EdgeRestartSignal, time.Millisecond); err != nil {
		return err
	}
	if err := m.start(id); err != nil {
		return err
	}
	return m.await(ctx, id, m.ready)
}

// start starts a node or an edge. Only a node takes the flags.
func (m *Machine) start(id session.NodeID, flags ...string) error {
	p := m.process(id)
	if m.isEdge(id) {
		return p.spawn(m.Executable, "edge", p.name)
	}
	return p.start(m.Executable, flags...)
}
