package tun

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"baton/internal/model/federation"
)

// A phone's routes may cover a node's address, as long as the machine has a narrower route to it. The kernel drops that route with its link,
// and whatever brings the link back seldom knows of it. So the phone puts in one of its own, a bypass, for as long as it is needed.
const (
	// bypassProtocol marks those routes. No routing daemon has this number in iproute2's list.
	bypassProtocol = 0xb7
	// bypassMetric is one that nobody uses, so that the machine can put its own route back beside a bypass, and that wins.
	bypassMetric = 1<<31 - 1
)

// CoveredNodes returns the nodes' addresses that lie inside an interface's routes, if it shares its namespace with the phone's socket.
func CoveredNodes(t *federation.Topology, place Place, routes []netip.Prefix) (covered []netip.Addr) {
	for _, node := range t.Nodes() {
		address := t.Node(node).Address.Addr()
		covers := func(p netip.Prefix) bool { return p.Contains(address) }
		if place.Namespace == "" && slices.ContainsFunc(routes, covers) && !slices.Contains(covered, address) {
			covered = append(covered, address)
		}
	}
	return covered
}

// Bypass gives a bypass to each of these addresses that needs one, and deletes those to them that are not needed.
func (d *Device) Bypass(addresses []netip.Addr) error {
	if len(addresses) == 0 {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	routes, err := d.Netlink.RouteList(nil, netlink.FAMILY_V4)
	if err != nil {
		return err
	}
	slices.SortStableFunc(routes, func(a, b netlink.Route) int { // as the kernel prefers them
		return cmp.Or(Destination(b).Bits()-Destination(a).Bits(), a.Priority-b.Priority)
	})
	for _, address := range addresses {
		err = errors.Join(err, d.bypassOne(address, routes))
	}
	return err
}

func (d *Device) bypassOne(address netip.Addr, routes []netlink.Route) error {
	var present *netlink.Route
	if i := slices.IndexFunc(routes, func(r netlink.Route) bool { return r.Protocol == bypassProtocol && Destination(r).Contains(address) }); i >= 0 {
		present = &routes[i]
	}
	swallowed := false
	for _, r := range routes {
		switch {
		case r.Type != unix.RTN_UNICAST || !Destination(r).Contains(address) || r.Protocol == bypassProtocol:
		case r.LinkIndex == d.Link.Attrs().Index:
			swallowed = true
		case !swallowed:
			return d.dropBypass(present)
		case present != nil && present.LinkIndex == r.LinkIndex && present.Gw.Equal(r.Gw):
			return nil
		default:
			r.Dst, r.Protocol, r.Priority, r.Flags = netipx.AddrIPNet(address), bypassProtocol, bypassMetric, r.Flags&unix.RTNH_F_ONLINK
			return d.Netlink.RouteReplace(&r)
		}
	}
	return d.dropBypass(present)
}

func (d *Device) dropBypass(r *netlink.Route) error {
	if r == nil {
		return nil
	}
	return d.Netlink.RouteDel(&netlink.Route{Dst: r.Dst, Protocol: bypassProtocol, Scope: netlink.SCOPE_NOWHERE})
}

// DropBypasses deletes all bypasses to these addresses.
func (d *Device) DropBypasses(addresses []netip.Addr) (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, address := range addresses {
		if failed := d.dropBypass(&netlink.Route{Dst: netipx.AddrIPNet(address)}); !errors.Is(failed, unix.ESRCH) {
			err = errors.Join(err, failed)
		}
	}
	return err
}
