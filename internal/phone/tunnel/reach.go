package tunnel

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// reach follows whether a gateway's machine has its way to the data network. For each of the gateway's prefixes it needs a
// route with a carrier, as wide as any that it has had: a machine that loses its default route still has one to its neighbours.
// It judges all other addresses too, since the anchors may go by a later file than the gateway.
type reach struct {
	pools  []netip.Prefix
	widest map[netip.Prefix]int // the length of the shortest route that each has had
	last   *stranding
}

// stranding is why a gateway cannot do its work, which is nil if it lacks only some addresses, and what it can still reach.
type stranding struct {
	cause error
	lacks []peer.Stretch // it would not be ready for a prefix within one of these
	left  *netipx.IPSet
}

// noRoute stands for the length of a route that is not there.
const noRoute = 33

var everywhere = netip.PrefixFrom(netip.IPv4Unspecified(), 0)

// look returns nil if the machine reaches every address. down is what is wrong with the interface itself, if anything.
func (r *reach) look(d *device, prefixes []netip.Prefix, down error) *stranding {
	if down != nil {
		return &stranding{fmt.Errorf("%s: %w", d.place.Name, down), lacking(nil), &netipx.IPSet{}}
	}
	k, err := d.routing(r.pools)
	if err != nil {
		return r.last // the tables changed while they were read; that says nothing of the way
	}
	var ways netipx.IPSetBuilder
	var cause error
	for _, prefix := range k.parts(prefixes) {
		open, live, dead := k.waysTo(prefix)
		ways.RemovePrefix(prefix)
		ways.AddSet(open)
		if slices.Contains(prefixes, prefix) && !r.suffices(prefix, live, dead) {
			cause = errors.Join(cause, fmt.Errorf("this machine has no route to %v, or that route's link has no carrier, or it forwards no phone's packet there (see net.ipv4.ip_forward and `ip rule`)", prefix))
		}
	}
	ways.RemoveSet(k.discarded())
	s := &stranding{cause: cause, lacks: lacking(built(&ways))}
	for _, address := range k.own {
		ways.AddPrefix(address)
	}
	if s.left = built(&ways); cause == nil && len(s.lacks) == 0 {
		s = nil
	}
	r.last = s
	return s
}

// suffices reports whether the widest live route to one of the gateway's prefixes is as wide as any that it has had.
func (r *reach) suffices(prefix netip.Prefix, live int, deadCovers bool) bool {
	widest, had := r.widest[prefix]
	switch {
	case deadCovers:
		widest = prefix.Bits()
	case !had:
		widest = noRoute - 1
	}
	r.widest[prefix] = min(widest, live)
	return live <= widest
}

// parts returns the prefixes that are judged on their own, the widest first: all addresses, the gateway's, and those that a rule singles out.
func (k *routing) parts(prefixes []netip.Prefix) []netip.Prefix {
	parts := append([]netip.Prefix{everywhere}, prefixes...)
	for _, rule := range k.rules {
		parts = append(parts, destination(netlink.Route{Dst: rule.Dst}))
	}
	slices.SortFunc(parts, func(a, b netip.Prefix) int { return cmp.Or(a.Bits()-b.Bits(), a.Addr().Compare(b.Addr())) })
	return slices.Compact(parts)
}

// waysTo returns the addresses of a prefix that a route with a carrier leads to, the length of
// the widest such route, and whether one with no carrier is for all of the prefix.
func (k *routing) waysTo(prefix netip.Prefix) (open *netipx.IPSet, live int, deadCovers bool) {
	var set netipx.IPSetBuilder
	routes, live := k.heeded(prefix), noRoute
	for _, route := range routes {
		switch to := destination(route); {
		case !to.Overlaps(prefix):
		case !linkDown(route):
			live = min(live, max(to.Bits(), prefix.Bits()))
			set.AddPrefix(narrower(to, prefix))
		case to.Bits() <= prefix.Bits():
			deadCovers = true
		}
	}
	// Linux goes on using a route that has lost its carrier, so a live one beside it may be no way out.
	for _, route := range routes {
		if !linkDown(route) {
			continue
		}
		lost := reachedBy(route, prefix, routes)
		if chosen, err := k.routeFor(lost.Ranges()); err == nil && linkDown(chosen) {
			if set.RemoveSet(lost); destination(route).Bits() <= prefix.Bits() {
				live = noRoute
			}
		}
	}
	return built(&set), live, deadCovers
}

// heeded leaves out the tables that a phone's packet for a prefix never gets to, such as a management interface's, and all
// of them if the machine does not forward. The kernel is asked about the widest route of each.
func (k *routing) heeded(prefix netip.Prefix) []netlink.Route {
	widest := map[int]netlink.Route{}
	for _, route := range k.open {
		best, found := widest[route.Table]
		if to := destination(route); route.Type == unix.RTN_UNICAST && to.Overlaps(prefix) && (!found || to.Bits() < destination(best).Bits()) {
			widest[route.Table] = route
		}
	}
	maps.DeleteFunc(widest, func(table int, route netlink.Route) bool {
		_, err := k.routeFor(reachedBy(route, prefix, slices.Concat(k.open, k.closed)).Ranges())
		covers := func(c netlink.Route) bool {
			return destination(c).Bits() <= destination(route).Bits() && destination(c).Overlaps(destination(route))
		}
		if errors.Is(err, unix.EHOSTUNREACH) && !slices.ContainsFunc(k.closed, covers) { // it does not forward
			return false
		}
		return !leadsNowhere(err) || k.leadsSomeTo(table)
	})
	return slices.DeleteFunc(slices.Clone(k.open), func(route netlink.Route) bool {
		_, unheeded := widest[route.Table]
		return unheeded && route.Type == unix.RTN_UNICAST
	})
}

// discarded returns the addresses whose packets a closed route would take, such as a blackhole within the default route.
func (k *routing) discarded() *netipx.IPSet {
	var all, spared netipx.IPSetBuilder
	var closed, narrow [noRoute]netipx.IPSetBuilder // by length
	for _, route := range k.closed {
		closed[destination(route).Bits()].AddPrefix(destination(route))
	}
	for _, route := range slices.Concat(k.open, k.closed) {
		narrow[destination(route).Bits()].AddPrefix(destination(route))
		if route.Type == unix.RTN_UNICAST && k.leadsSomeTo(route.Table) {
			spared.AddPrefix(destination(route))
		}
	}
	for _, p := range unroutable {
		spared.AddPrefix(p)
	}
	for bits := len(closed) - 1; bits >= 0; bits-- {
		closed[bits].RemoveSet(built(&spared))
		ranges := built(&closed[bits]).Ranges()
		for i := range ranges {
			if _, err := k.routeFor(ranges[i:]); leadsNowhere(err) {
				all.AddRange(ranges[i])
			}
		}
		spared.AddSet(built(&narrow[bits]))
	}
	return built(&all)
}

// leadsSomeTo reports whether a rule may lead some of the phones' packets to a table, by their source or by their content, such as a firewall's mark.
func (k *routing) leadsSomeTo(table int) bool {
	return slices.ContainsFunc(k.rules, func(r netlink.Rule) bool {
		from := destination(netlink.Route{Dst: r.Src})
		return r.Table == table && (from.Bits() > 0 && slices.ContainsFunc(k.pools, from.Overlaps) || r.Mark != 0 || r.Tos != 0 || r.IPProto != 0 || r.Sport != nil || r.Dport != nil)
	})
}

// narrower returns what two prefixes that overlap have in common.
func narrower(a, b netip.Prefix) netip.Prefix {
	if a.Bits() < b.Bits() {
		return b
	}
	return a
}

// linkDown reports whether a route may send a packet to a link with no carrier. Of several next hops, Linux skips only those that it calls dead.
func linkDown(route netlink.Route) bool {
	return route.Flags&unix.RTNH_F_LINKDOWN != 0 || slices.ContainsFunc(route.MultiPath, func(hop *netlink.NexthopInfo) bool {
		return hop.Flags&(unix.RTNH_F_LINKDOWN|unix.RTNH_F_DEAD) == unix.RTNH_F_LINKDOWN
	})
}

// unready reports whether the gateway's phones should go to other nodes. s may be nil.
func (s *stranding) unready() bool { return s != nil && s.cause != nil }

// lacking returns the first stretches that are not among the ways, as many as a gateway reports.
func lacking(ways *netipx.IPSet) (stretches []peer.Stretch) {
	var set netipx.IPSetBuilder
	set.AddPrefix(everywhere)
	set.RemoveSet(ways)
	ranges := built(&set).Ranges()
	for _, r := range ranges[:min(len(ranges), peer.MaxStretches)] {
		stretches = append(stretches, peer.Stretch{First: session.AddressOf(r.From()), Last: session.AddressOf(r.To())})
	}
	return stretches
}

// unroutable is the addresses for which the kernel looks at no route.
var unroutable = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("224.0.0.0/3")}

// reachedBy returns the addresses of a prefix that a route is for, and no narrower one.
func reachedBy(route netlink.Route, prefix netip.Prefix, routes []netlink.Route) *netipx.IPSet {
	var set netipx.IPSetBuilder
	to := destination(route)
	if to.Overlaps(prefix) {
		set.AddPrefix(narrower(to, prefix))
	}
	for _, other := range routes {
		if within := destination(other); within.Bits() > to.Bits() {
			set.RemovePrefix(within)
		}
	}
	for _, p := range unroutable {
		set.RemovePrefix(p)
	}
	return built(&set)
}
