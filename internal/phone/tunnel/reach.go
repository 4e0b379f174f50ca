package tunnel

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

// reach follows whether a gateway's machine has its way to the data network. For each of the gateway's prefixes it needs a
// route with a carrier, as wide as any that it has had: a machine that loses its default route still has one to its neighbours.
type reach struct {
	widest map[netip.Prefix]int // the length of the shortest route that each has had
}

// stranding is why a gateway cannot do its work, and the addresses that it can still reach.
type stranding struct {
	cause error
	left  *netipx.IPSet
}

// look returns nil if all is well. down is what is wrong with the interface itself, if anything.
func (r *reach) look(d *device, prefixes []netip.Prefix, down error) *stranding {
	if down != nil {
		return &stranding{fmt.Errorf("%s: %w", d.place.Name, down), &netipx.IPSet{}}
	}
	routes, err := d.routesOut()
	if err != nil {
		return nil // the table changed while it was read; that says nothing of the way
	}
	var left netipx.IPSetBuilder
	var cause error
	for _, prefix := range prefixes {
		const none = 33
		widest, had := r.widest[prefix]
		live := none
		if !had {
			widest = none - 1
		}
		for _, route := range routes {
			switch to := destination(route); {
			case !to.Overlaps(prefix):
			case route.Flags&unix.RTNH_F_LINKDOWN == 0:
				live = min(live, max(to.Bits(), prefix.Bits()))
				left.AddPrefix(to)
			case to.Bits() <= prefix.Bits():
				widest = prefix.Bits()
			}
		}
		if r.widest[prefix] = min(widest, live); live > widest {
			cause = errors.Join(cause, fmt.Errorf("this machine has no route to %v, or that route's link has no carrier", prefix))
		}
	}
	if cause == nil {
		return nil
	}
	set, _ := left.IPSet() // the kernel's prefixes are valid
	return &stranding{cause, set}
}

// routesOut returns the routes of every table by which a phone's packet could get anywhere.
// Of the machine's own addresses, those count that were given to it for phones: on the interface, or on loopback.
func (d *device) routesOut() ([]netlink.Route, error) {
	const loopback = 1
	d.mu.Lock()
	defer d.mu.Unlock()
	var routes []netlink.Route
	err := d.netlink.RouteListFilteredIter(netlink.FAMILY_V4, &netlink.Route{}, netlink.RT_FILTER_TABLE, func(r netlink.Route) bool {
		own := r.LinkIndex == d.link.Attrs().Index
		served := r.Type == unix.RTN_LOCAL && (own || r.LinkIndex == loopback) && !destination(r).Addr().IsLoopback()
		if served || r.Type == unix.RTN_UNICAST && !own {
			routes = append(routes, r)
		}
		return true
	})
	return routes, err
}
