package node

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// listenEvery is well within the time for which the mesh remembers a silent peer.
const listenEvery = 5 * time.Second

// gateways lists the gateway cores that an anchor has had dealings with in this life.
// A gateway has no API and no leader, so only the anchors can speak for it.
type gateways []session.CoreID

// warn notes the gateways among a status's links, and names each noted one that is not heard now.
func (known *gateways) warn(t *federation.Topology, st *admin.NodeStatus) {
	if !t.Is(st.Node.Core(), federation.Ground) {
		return
	}
	up := map[session.CoreID]bool{}
	for _, link := range st.Links {
		up[link.Core] = link.Up
		if t.Is(link.Core, federation.Gateway) && !slices.Contains(*known, link.Core) {
			*known = append(*known, link.Core)
		}
	}
	var silent []*federation.Core
	var served []netip.Prefix
	for _, id := range *known {
		if up[id] {
			served = append(served, t.Core(id).Routes...)
		} else {
			silent = append(silent, t.Core(id))
		}
	}
	for _, gateway := range silent {
		lost := slices.DeleteFunc(slices.Clone(gateway.Routes), func(route netip.Prefix) bool {
			return slices.ContainsFunc(served, func(other netip.Prefix) bool { return other.Masked() == route.Masked() })
		})
		warning := admin.Warning{Code: "gateway_down", Text: gateway.Name + " does not answer; other gateways have its routes"}
		if len(lost) > 0 {
			warning = admin.Warning{Code: "no_gateway", Text: fmt.Sprintf("%s does not answer, so phones cannot reach %v", gateway.Name, lost)}
		}
		st.Warnings = append(st.Warnings, warning)
	}
}
