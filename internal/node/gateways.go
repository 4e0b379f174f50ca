package node

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"baton/internal/base/durable"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// listenEvery is well within the time for which the mesh remembers a silent peer.
const listenEvery = 5 * time.Second

// heardFile lists, in a node's data directory, the gateway nodes that it has ever heard.
const heardFile = "gateways-heard"

// gateways is what an anchor has had dealings with.
// A gateway has no API and no leader, so only the anchors can speak for its nodes.
type gateways struct {
	cores  []session.CoreID
	joined []session.NodeID // those that it has heard
}

// gatewayKeeper keeps on disk which gateway nodes have joined, so that one which is down after a restart does not pass for one that has yet to be set up.
type gatewayKeeper struct {
	warnings *warnings
	path     string
	saved    int // how many the file lists
}

func (k *gatewayKeeper) load() {
	text, _ := os.ReadFile(k.path) // without it, none has joined
	k.warnings.mu.Lock()
	defer k.warnings.mu.Unlock()
	known := &k.warnings.gateways
	for _, field := range strings.Fields(string(text)) {
		if id, err := strconv.ParseUint(field, 10, 32); err == nil && !slices.Contains(known.joined, session.NodeID(id)) {
			known.joined, known.cores = append(known.joined, session.NodeID(id)), append(known.cores, session.NodeID(id).Core())
			k.saved++
		}
	}
}

func (k *gatewayKeeper) save() error {
	k.warnings.mu.Lock()
	joined := slices.Clone(k.warnings.gateways.joined)
	k.warnings.mu.Unlock()
	if len(joined) == k.saved {
		return nil
	}
	var text []byte
	for _, id := range joined {
		text = fmt.Appendln(text, uint32(id))
	}
	if err := durable.WriteFile(k.path, text, 0o644); err != nil {
		return err
	}
	k.saved = len(joined)
	return nil
}

// describe notes the gateways among a status's links, and adds each of their nodes to it. It warns of those that are not heard now.
func (known *gateways) describe(t *federation.Topology, st *admin.NodeStatus) {
	if !t.Is(st.Node.Core(), federation.Ground) {
		return
	}
	heard := map[session.CoreID]admin.Link{}
	for _, link := range st.Links {
		heard[link.Core] = link
		if t.Is(link.Core, federation.Gateway) && !slices.Contains(known.cores, link.Core) {
			known.cores = append(known.cores, link.Core)
		}
	}
	var served []netip.Prefix
	for _, id := range t.GatewaysInService() {
		if !slices.Contains(known.cores, id.Core()) {
			continue
		}
		node := admin.GatewayNode{Gateway: id, Up: heard[id.Core()].Hears(id)}
		if heard[id.Core()].HasHeard(id) && !slices.Contains(known.joined, id) {
			known.joined = append(known.joined, id)
		}
		node.Joined = slices.Contains(known.joined, id)
		// One whose file is behind does not know yet that it is not ready.
		node.Up = node.Up && !slices.ContainsFunc(st.GatewayFiles, func(f admin.GatewayFile) bool {
			return f.Gateway == id && f.Revision < t.Revision && len(f.Unreachable(t.Core(id.Core()).Routes)) > 0
		})
		st.Gateways = append(st.Gateways, node)
		if node.Up {
			served = append(served, t.Core(id.Core()).Routes...)
		}
	}
	for _, node := range st.Gateways {
		if node.Up {
			continue
		}
		warning := silence(t, node.Gateway, served)
		if (node.Joined || warning.Code == admin.NoGateway) && !slices.Contains(st.Warnings, warning) {
			st.Warnings = append(st.Warnings, warning)
		}
	}
}

// silence says what it means that a gateway node is not heard, given the routes of those that are.
func silence(t *federation.Topology, node session.NodeID, served []netip.Prefix) admin.Warning {
	core := t.Core(node.Core())
	lost := slices.DeleteFunc(slices.Clone(core.Routes), func(route netip.Prefix) bool {
		return slices.ContainsFunc(served, func(other netip.Prefix) bool { return other.Masked() == route.Masked() })
	})
	if len(lost) > 0 {
		return admin.Warning{Code: admin.NoGateway, Text: fmt.Sprintf("%s does not answer or is not ready, so phones cannot reach %v", core.Name, lost)}
	}
	return admin.Warning{Code: admin.GatewayDown, Text: t.NodeName(node) + " does not answer or is not ready; other gateway nodes carry its share"}
}
