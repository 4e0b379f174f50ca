package reshape

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// gatewayPatience is how long the anchors may take to notice that a gateway has stopped, or has read a new file.
const gatewayPatience = 4 * time.Second

// hearsay is what the ground nodes know of the gateway nodes, which have no API.
type hearsay struct {
	up, joined map[session.NodeID]bool
	unknown    map[session.NodeID]bool // edges whose cores do not answer
	revision   map[session.NodeID]uint64
	reports    []admin.GatewayFile
	files      []admin.PeerFile
}

func (r *Reshaper) askAboutGateways(ctx context.Context, t *federation.Topology) hearsay {
	h := hearsay{up: map[session.NodeID]bool{}, joined: map[session.NodeID]bool{}, unknown: map[session.NodeID]bool{}, revision: map[session.NodeID]uint64{}}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, id := range reachableGround(t) {
		asking.Go(func() {
			status, _ := r.Client.NodeStatus(ctx, id) // one that is down has no say
			mu.Lock()
			defer mu.Unlock()
			for _, g := range status.Gateways {
				h.up[g.Gateway], h.joined[g.Gateway] = h.up[g.Gateway] || g.Up, h.joined[g.Gateway] || g.Joined
			}
			h.reports, h.files = append(h.reports, status.GatewayFiles...), append(h.files, status.PeerFiles...)
			for _, f := range status.GatewayFiles {
				h.joined[f.Gateway], h.revision[f.Gateway] = true, max(h.revision[f.Gateway], f.Revision)
			}
		})
	}
	asking.Wait()
	return h
}

// askAboutEdges adds what their cores know of the edges. One whose core does not answer may be running, with any file.
func (r *Reshaper) askAboutEdges(ctx context.Context, t *federation.Topology, h hearsay) {
	if len(t.Edges()) == 0 {
		return
	}
	status, _ := r.Client.Status(ctx) // with none, no core has answered
	leaders := status.Leaders()
	for _, id := range t.Edges() {
		leader := leaders[t.CoreOfEdge(id).Shard(0)]
		for i, member := range t.Members(id) {
			if leader == nil {
				h.joined[member], h.unknown[member] = true, true
			} else if report := leader.Edge(id); report != nil && report.Runs(i) {
				h.up[member], h.joined[member], h.revision[member] = true, true, report.Revision
			}
		}
	}
}

// checkGatewayChanges refuses a change that would give traffic to gateway nodes that do not run or have no way for it, or cut one or an edge off with its last counts unsaved.
func (r *Reshaper) checkGatewayChanges(ctx context.Context, from, wish *federation.Topology) error {
	for _, id := range from.GatewaysInService() {
		for _, route := range wish.Core(id.Core()).Routes {
			if wish.Node(id).Retire && len(wish.GatewayNodes(session.AddressOf(route.Addr()))) == 0 {
				return fmt.Errorf("no gateway node would be left for %v; add another first, or take out the route", route)
			}
		}
	}
	if len(displaced(from, wish))+len(from.Rerouted(wish)) == 0 {
		return nil // a revocation need not wait for their answers
	}
	var why error
	_ = await(ctx, gatewayPatience, func(string, ...any) {}, func() error { // why has the outcome
		h := r.askAboutGateways(ctx, from)
		r.askAboutEdges(ctx, from, h)
		why = h.allows(from, wish, slices.Concat(r.Abandoned, r.Removed))
		return why
	})
	return errors.Join(why, ctx.Err())
}

// displaced lists the gateway nodes and edges that need a new process to get from one file to the other, and the edges that are retired.
// A gateway node that is retired is still heard, and others take its calls. Neither holds for an edge.
func displaced(from, wish *federation.Topology) []session.NodeID {
	return slices.DeleteFunc(slices.Concat(from.GatewaysInService(), from.AllMembers()), func(id session.NodeID) bool {
		retired := from.IsMember(id) && !wish.IsMember(id)
		return !retired && !needsRestart(from, wish, id)
	})
}

// allows is given the names of the cores that the operator has said are gone.
func (h hearsay) allows(from, wish *federation.Topology, gone []string) error {
	runs := func(id session.NodeID) bool { return h.up[id] }
	for _, id := range displaced(from, wish) {
		if runs(id) {
			return fmt.Errorf("%s is running, and would be shut out before its counts are saved; stop it first, or revoke it if it was stolen", from.NodeName(id))
		}
		givenUp := h.unknown[id] && !wish.IsMember(id) && slices.Contains(gone, from.EdgeOf(from.Identity(id)).Core)
		if h.unknown[id] && !from.Revoked(id) && !givenUp {
			return fmt.Errorf("%s may be running, since its core does not answer, and would be shut out; bring that core back, or stop the edge and revoke it first", from.NodeName(id))
		}
	}
	for _, id := range from.GatewaysInService() {
		if err := h.reaches(wish, id, gained(from, wish, id)); err != nil && runs(id) {
			return err
		}
	}
	for _, a := range from.Rerouted(wish) {
		next := wish.GatewayNodes(a)
		if len(next) == 0 || slices.ContainsFunc(next, runs) || !slices.ContainsFunc(from.GatewayNodes(a), runs) {
			continue
		}
		return fmt.Errorf("calls to %v would drop, because they would go to %s, which does not run. "+
			"Start it first: a new one can be added with no other change, and a new gateway core with no routes", a, wish.NodeName(next[0]))
	}
	return nil
}

// gained returns the routes that are new to a gateway node.
func gained(from, wish *federation.Topology, id session.NodeID) []netip.Prefix {
	if wish.Node(id) == nil || wish.Node(id).Retire {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(wish.Core(id.Core()).Routes), func(route netip.Prefix) bool {
		return slices.Contains(from.Core(id.Core()).Routes, route)
	})
}

// reaches fails unless a running node has said that it has a way to some routes. It is ready until it reads the file, so it would lose their calls.
func (h hearsay) reaches(t *federation.Topology, id session.NodeID, routes []netip.Prefix) error {
	said := len(routes) == 0
	for _, report := range h.reports {
		if report.Gateway != id {
			continue
		}
		if lost := report.Unreachable(routes); len(lost) > 0 {
			return fmt.Errorf("%s has no way to %v, so calls would drop; its machine needs a route there whose link has a carrier, and net.ipv4.ip_forward=1", t.NodeName(id), lost[0])
		}
		said = true
	}
	if !said {
		return fmt.Errorf("%s has not said whether it has a way to %v; try again", t.NodeName(id), routes[0])
	}
	return nil
}

// GatewaysBehind returns the gateway nodes that have joined, and the edges that run, which are not known to go by the file in force.
// Until they do, they trust whomever it revokes. One that the plan has shut out trusts nobody.
func (r *Reshaper) GatewaysBehind(ctx context.Context, p *Plan) (behind []session.NodeID) {
	t, digest := r.topology(), r.topology().Digest()
	_ = await(ctx, gatewayPatience, func(string, ...any) {}, func() error { // behind has the outcome
		h := r.askAboutGateways(ctx, t)
		r.askAboutEdges(ctx, t, h)
		behind = slices.DeleteFunc(t.Nodes(), func(id session.NodeID) bool {
			return !h.joined[id] || t.Revoked(id) || h.goesBy(id, t.Revision, digest, r.unnumbered) || needsRestart(p.from, t, id)
		})
		if slices.ContainsFunc(behind, func(id session.NodeID) bool { return h.up[id] }) {
			return federation.ErrBehind
		}
		return nil
	})
	return behind
}

// goesBy reports whether a gateway or an edge has a file. Its revision does not show a revocation that has had no number.
func (h hearsay) goesBy(id session.NodeID, revision uint64, digest string, unnumbered bool) bool {
	if unnumbered || slices.ContainsFunc(h.files, func(f admin.PeerFile) bool { return f.Node == id }) {
		return slices.Contains(h.files, admin.PeerFile{Node: id, Digest: digest})
	}
	return h.revision[id] >= revision
}

// checkGateways fails if a gateway that a shard's leader reaches has yet to be given the file.
// It cannot find the nodes that have moved, and would lose the shard with the last. Gateways name their revisions to each core's first shard.
func checkGateways(t *federation.Topology, leader *admin.NodeStatus, leaders map[session.ShardID]*admin.NodeStatus) error {
	var reports []admin.GatewayFile
	for _, other := range leaders {
		reports = append(reports, other.GatewayFiles...)
	}
	for _, link := range leader.Links {
		if t.Revision == 0 || !link.Up || !t.Is(link.Core, federation.Gateway) {
			continue
		}
		files := slices.DeleteFunc(slices.Clone(reports), func(f admin.GatewayFile) bool { return f.Gateway.Core() != link.Core })
		if len(files) == 0 || slices.ContainsFunc(files, func(f admin.GatewayFile) bool { return f.Revision < t.Revision }) {
			return fmt.Errorf("%s does not have revision %d yet", t.Core(link.Core).Name, t.Revision)
		}
	}
	return nil
}
