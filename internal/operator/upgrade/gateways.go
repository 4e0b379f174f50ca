package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
)

// readyLimit bounds one question to a process of this machine.
const readyLimit = 2 * time.Second

// standIns lists the other nodes of a gateway's core that are in service.
func standIns(t *federation.Topology, id session.NodeID) []session.NodeID {
	return slices.DeleteFunc(slices.Clone(t.GatewaysInService()), func(other session.NodeID) bool { return other == id || other.Core() != id.Core() })
}

// restartStateless has a gateway or an edge started again by its supervisor. A gateway hands its phones to the others as it stops.
func (u *Upgrader) restartStateless(ctx context.Context, id session.NodeID) error {
	m := u.Machine
	isGateway := m.Topology.Is(id.Core(), federation.Gateway)
	if isGateway && !u.MayDropCalls && !m.Topology.Node(id).Retire {
		if err := m.Poll(ctx, func() error { return u.canSpare(ctx, id) }); err != nil {
			return err
		}
	}
	if m.Topology.IsMember(id) && m.Runs(id) { // `baton up` has started it, and no supervisor
		return m.Restart(ctx, []session.NodeID{id}, func(string, time.Duration) {})
	}
	old, err := m.Find(id)
	if err != nil || old == nil {
		return err
	}
	u.Say("Stopping %s, for its supervisor to start it again. If you ran it by hand, start it with %s.", m.Topology.NodeName(id), m.Executable)
	if _, err := m.Recycle(ctx, id, old); err != nil || !isGateway && !m.Topology.IsMember(id) {
		return err
	}
	return m.Poll(ctx, func() error { return gatewayReady(ctx, m, id) })
}

// canSpare fails unless every anchor that knows of it hears another node of a gateway's core.
func (u *Upgrader) canSpare(ctx context.Context, id session.NodeID) error {
	t := u.Machine.Topology
	status, err := u.Client.Status(ctx)
	if err != nil {
		return err
	}
	for _, other := range standIns(t, id) {
		if slices.ContainsFunc(status.Gateways, func(g model.GatewayStatus) bool { return g.Name == t.NodeName(other) && g.State == model.GatewayUp }) {
			return nil
		}
	}
	return fmt.Errorf("calls would drop while %s restarts, since no other node of its core is up. Start one, or add --even-if-calls-drop", t.NodeName(id))
}

// gatewayReady asks a gateway or an edge of this machine, wherever it listens, whether it can carry its phones' packets.
func gatewayReady(ctx context.Context, m *deploy.Machine, id session.NodeID) error {
	name := m.Topology.NodeName(id)
	running, err := m.Find(id)
	if err != nil {
		return err
	}
	if running == nil {
		return fmt.Errorf("%s has exited", name)
	}
	address, err := running.Listener()
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%v/readyz", address), nil)
	if err != nil {
		return err
	}
	direct := http.Client{Timeout: readyLimit, Transport: &http.Transport{DisableKeepAlives: true}}
	answer, err := direct.Do(request)
	if err != nil {
		return fmt.Errorf("%s does not answer: %w", name, err)
	}
	why, err := io.ReadAll(answer.Body)
	if answer.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s is not ready: %s", name, strings.TrimSpace(string(why)))
	}
	return errors.Join(err, answer.Body.Close())
}
