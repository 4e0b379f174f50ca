package deploy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"syscall"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// addEdges gives each gNB an edge of its own, in front of the planes in turn, or else of the ground cores. gNBs and edges count from 1.
func (p *placer) addEdges(f *federation.File, gnbs, own []netip.Addr) error {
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
		if err := p.add(f, fmt.Sprintf("edge-%d", i+1), federation.Edge, 1, 1); err != nil {
			return err
		}
		edge := &f.Cores[len(f.Cores)-1]
		edge.Edge = &federation.EdgeConfig{
			Core: f.Cores[behind[i%len(behind)]-1].Name,
			N2:   netip.AddrPortFrom(address, federation.NGAPPort), N3: netip.AddrPortFrom(address, federation.GTPPort),
			GNBs: []federation.GNB{{ID: uint32(i + 1), Address: gnb}},
		}
		if node := &edge.Shards[0].Nodes[0]; len(own) > 0 && !node.Address.Addr().IsLoopback() { // it must be on the machine that has N2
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

func (m *Machine) edgeReady(ctx context.Context, id session.NodeID) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+ProbeAddress(m.Topology.Node(id))+"/readyz", nil)
	if err != nil {
		return err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, answer.Body.Close()) }()
	if answer.StatusCode == http.StatusOK {
		return nil
	}
	why, _ := io.ReadAll(io.LimitReader(answer.Body, 200)) // some of it is enough
	return errors.New(strings.TrimSpace(string(why)))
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

// restartEdge has no shard to spare it, and its calls are silent meanwhile.
func (m *Machine) restartEdge(ctx context.Context, id session.NodeID) error {
	signal, err := m.signalForEdge(ctx, id)
	if err != nil {
		return err
	}
	if _, err := m.process(id).stopBy(context.WithoutCancel(ctx), signal, time.Millisecond); err != nil {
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
