package tunnel

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

// reach follows whether a gateway's machine has its way to the data network. For each of the gateway's prefixes it needs a
// route with a carrier, as wide as any that it has had: a machine that loses its default route still has one to its neighbours.
type reach struct {
	pools  []netip.Prefix
	widest map[netip.Prefix]int // the length of the shortest route that each has had
}

// stranding is why a gateway cannot do its work, which is nil if it lacks only a part of its prefixes, and the addresses that it can still reach.
type stranding struct {
	cause error
	left  *netipx.IPSet
}

// look returns nil if all is well. down is what is wrong with the interface itself, if anything.
func (r *reach) look(d *device, prefixes []netip.Prefix, down error) *stranding {
	if down != nil {
		return &stranding{fmt.Errorf("%s: %w", d.place.Name, down), &netipx.IPSet{}}
	}
	all, closed, own, err := d.routesOut()
	if err != nil {
		return nil // the table changed while it was read; that says nothing of the way
	}
	var left, dead netipx.IPSetBuilder
	var cause error
	for _, prefix := range prefixes {
		const none = 33
		routes := r.heeded(d, prefix, all, closed)
		widest, had := r.widest[prefix]
		live := none
		if !had {
			widest = none - 1
		}
		for _, route := range routes {
			switch to := destination(route); {
			case !to.Overlaps(prefix):
			case !linkDown(route):
				live = min(live, max(to.Bits(), prefix.Bits()))
				left.AddPrefix(to)
			case to.Bits() <= prefix.Bits():
				widest = prefix.Bits()
			}
		}
		// Linux goes on using a route that has lost its carrier, so a live one beside it may be no way out.
		for _, route := range routes {
			if !linkDown(route) {
				continue
			}
			lost := reachedBy(route, prefix, routes)
			if chosen, err := d.routeFor(r.pools[0].Addr(), lost); err == nil && linkDown(chosen) {
				if dead.AddSet(lost); destination(route).Bits() <= prefix.Bits() {
					live = none
				}
			}
		}
		if r.widest[prefix] = min(widest, live); live > widest {
			cause = errors.Join(cause, fmt.Errorf("this machine has no route to %v, or that route's link has no carrier, or it forwards no phone's packet there (see net.ipv4.ip_forward and `ip rule`)", prefix))
		}
	}
	for _, address := range own {
		left.AddPrefix(address)
	}
	left.RemoveSet(built(&dead))
	s := &stranding{cause, built(&left)}
	if cause == nil && !slices.ContainsFunc(prefixes, func(p netip.Prefix) bool { return !s.left.ContainsPrefix(p) }) {
		return nil
	}
	return s
}

// heeded leaves out the tables that a phone's packet for a prefix never gets to, such as a management interface's, and all
// of them if the machine does not forward. The kernel is asked about the widest route of each.
func (r *reach) heeded(d *device, prefix netip.Prefix, routes, closed []netlink.Route) []netlink.Route {
	widest := map[int]netlink.Route{}
	for _, route := range routes {
		best, found := widest[route.Table]
		if to := destination(route); route.Type == unix.RTN_UNICAST && to.Overlaps(prefix) && (!found || to.Bits() < destination(best).Bits()) {
			widest[route.Table] = route
		}
	}
	maps.DeleteFunc(widest, func(table int, route netlink.Route) bool {
		_, err := d.routeFor(r.pools[0].Addr(), reachedBy(route, prefix, slices.Concat(routes, closed)))
		covers := func(c netlink.Route) bool {
			return destination(c).Bits() <= destination(route).Bits() && destination(c).Overlaps(destination(route))
		}
		switch refused := errors.Is(err, unix.EHOSTUNREACH); {
		case errors.Is(err, unix.ENETUNREACH), refused && slices.ContainsFunc(closed, covers):
			return d.leadsSomeTo(table, r.pools)
		default: // other errors are about the source, whose route a node that is cut off withdraws
			return !refused
		}
	})
	return slices.DeleteFunc(slices.Clone(routes), func(route netlink.Route) bool {
		_, unheeded := widest[route.Table]
		return unheeded && route.Type == unix.RTN_UNICAST
	})
}

// leadsSomeTo reports whether a rule may lead some of the phones' packets to a table, by their source or by their content, such as a firewall's mark.
func (d *device) leadsSomeTo(table int, pools []netip.Prefix) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	rules, err := d.netlink.RuleList(netlink.FAMILY_V4)
	return err != nil || slices.ContainsFunc(rules, func(r netlink.Rule) bool {
		from := destination(netlink.Route{Dst: r.Src})
		return r.Table == table && (from.Bits() > 0 && slices.ContainsFunc(pools, from.Overlaps) || r.Mark != 0 || r.Tos != 0 || r.IPProto != 0 || r.Sport != nil || r.Dport != nil)
	})
}

// linkDown reports whether a route may send a packet to a link with no carrier. Of several next hops, Linux skips only those that it calls dead.
func linkDown(route netlink.Route) bool {
	return route.Flags&unix.RTNH_F_LINKDOWN != 0 || slices.ContainsFunc(route.MultiPath, func(hop *netlink.NexthopInfo) bool {
		return hop.Flags&(unix.RTNH_F_LINKDOWN|unix.RTNH_F_DEAD) == unix.RTNH_F_LINKDOWN
	})
}

// unready reports whether the gateway's phones should go to other nodes. s may be nil.
func (s *stranding) unready() bool { return s != nil && s.cause != nil }

// unroutable is the addresses for which the kernel looks at no route.
var unroutable = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("224.0.0.0/3")}

// reachedBy returns the addresses of a prefix that a route is for, and no narrower one.
func reachedBy(route netlink.Route, prefix netip.Prefix, routes []netlink.Route) *netipx.IPSet {
	var set netipx.IPSetBuilder
	to := destination(route)
	if to.Overlaps(prefix) {
		set.AddPrefix(slices.MaxFunc([]netip.Prefix{to, prefix}, func(a, b netip.Prefix) int { return a.Bits() - b.Bits() }))
	}
	for _, other := range routes {
		if narrower := destination(other); narrower.Bits() > to.Bits() {
			set.RemovePrefix(narrower)
		}
	}
	for _, p := range unroutable {
		set.RemovePrefix(p)
	}
	return built(&set)
}

// routeFor asks the kernel by which route it would send a phone's packet for the first of some addresses, if there are any.
func (d *device) routeFor(from netip.Addr, to *netipx.IPSet) (netlink.Route, error) {
	ranges := to.Ranges()
	if len(ranges) == 0 {
		return netlink.Route{}, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	options := netlink.RouteGetOptions{IifIndex: d.link.Attrs().Index, SrcAddr: from.AsSlice(), FIBMatch: true}
	chosen, err := d.netlink.RouteGetWithOptions(ranges[0].From().AsSlice(), &options)
	if len(chosen) == 0 {
		return netlink.Route{}, err
	}
	return chosen[0], err
}

// routesOut returns the routes of every table by which a phone's packet could get anywhere, and those that are closed to it.
// Of the machine's own addresses, those count that were given to it for phones: on the interface, or on loopback. It returns all of them too.
func (d *device) routesOut() (routes, closed []netlink.Route, addresses []netip.Prefix, err error) {
	const loopback = 1
	d.mu.Lock()
	defer d.mu.Unlock()
	err = d.netlink.RouteListFilteredIter(netlink.FAMILY_V4, &netlink.Route{}, netlink.RT_FILTER_TABLE, func(r netlink.Route) bool {
		own := r.LinkIndex == d.link.Attrs().Index
		served := r.Type == unix.RTN_LOCAL && (own || r.LinkIndex == loopback) && !destination(r).Addr().IsLoopback()
		if served || r.Type == unix.RTN_UNICAST && !own {
			routes = append(routes, r)
		}
		if r.Type == unix.RTN_UNREACHABLE || r.Type == unix.RTN_THROW {
			closed = append(closed, r)
		}
		if r.Type == unix.RTN_LOCAL && !destination(r).Addr().IsLoopback() {
			addresses = append(addresses, destination(r))
		}
		return true
	})
	return routes, closed, addresses, err
}
