package tunnel

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

// routing is a gateway's machine's routes and rules at one moment, as far as they concern a phone's packet.
type routing struct {
	device *device
	pools  []netip.Prefix
	// open is the routes of every table by which it could get anywhere. Of the machine's own
	// addresses, those count that were given to it for phones: on the interface, or on loopback.
	open   []netlink.Route
	closed []netlink.Route
	own    []netip.Prefix // all of the machine's addresses
	rules  []netlink.Rule
}

func (d *device) routing(pools []netip.Prefix) (k *routing, err error) {
	const loopback = 1
	d.mu.Lock()
	defer d.mu.Unlock()
	k = &routing{device: d, pools: pools}
	// A kernel that was built without rules has none.
	if k.rules, err = d.netlink.RuleList(netlink.FAMILY_V4); err != nil && !errors.Is(err, unix.EOPNOTSUPP) && !errors.Is(err, unix.EAFNOSUPPORT) {
		return nil, err
	}
	return k, d.netlink.RouteListFilteredIter(netlink.FAMILY_V4, &netlink.Route{}, netlink.RT_FILTER_TABLE, func(r netlink.Route) bool {
		own := r.LinkIndex == d.link.Attrs().Index
		local := r.Type == unix.RTN_LOCAL && !destination(r).Addr().IsLoopback()
		if local {
			k.own = append(k.own, destination(r))
		}
		switch {
		case local && (own || r.LinkIndex == loopback), r.Type == unix.RTN_UNICAST && !own:
			k.open = append(k.open, r)
		case slices.Contains([]int{unix.RTN_UNREACHABLE, unix.RTN_THROW, unix.RTN_BLACKHOLE, unix.RTN_PROHIBIT}, r.Type):
			k.closed = append(k.closed, r)
		}
		return true
	})
}

// routeFor asks the kernel by which route it would send a phone's packet for the first of some addresses, if there are any.
func (k *routing) routeFor(to []netipx.IPRange) (netlink.Route, error) {
	if len(to) == 0 {
		return netlink.Route{}, nil
	}
	d := k.device
	d.mu.Lock()
	defer d.mu.Unlock()
	// A kernel that checks reverse paths answers for a pool whose route is withdrawn as it does for a blackhole.
	from := slices.Concat(d.routes, k.pools)[0].Addr()
	options := netlink.RouteGetOptions{IifIndex: d.link.Attrs().Index, SrcAddr: from.AsSlice(), FIBMatch: true}
	chosen, err := d.netlink.RouteGetWithOptions(to[0].From().AsSlice(), &options)
	switch {
	case len(chosen) > 0:
		return chosen[0], err
	case len(d.routes) == 0 && errors.Is(err, unix.EINVAL):
		return netlink.Route{}, nil
	}
	return netlink.Route{}, err
}

// leadsNowhere reports whether routeFor has found no route, or one of the kinds unreachable, blackhole or prohibit.
func leadsNowhere(err error) bool {
	return slices.ContainsFunc([]error{unix.ENETUNREACH, unix.EHOSTUNREACH, unix.EINVAL, unix.EACCES}, func(kind error) bool { return errors.Is(err, kind) })
}
