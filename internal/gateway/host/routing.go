package host

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"baton/internal/tun"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

// routing is a gateway's machine's routes and rules at one moment, as far as they concern a phone's packet.
// There may be a million routes, so nothing here takes more than sorting them does.
type routing struct {
	device *tun.Device
	pools  []netip.Prefix
	routes []route        // of every table, in order of address and then the widest first
	own    []netip.Prefix // the machine's addresses
	rules  []netlink.Rule
}

type route struct {
	to       netip.Prefix
	priority int
	kind
}

// kind is what routes have in common that fare alike.
type kind struct {
	leads leads
	table int
	links string
	dead  bool // see linkDown
}

// leads says what becomes of a packet.
type leads uint8

const (
	toALink   leads = iota
	toAServer       // an address that the machine was given for phones: on the interface, or on loopback
	nowhere
	aside // to another of its addresses, to a broadcast, or to one for which the kernel looks at no route
)

var unroutable = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("224.0.0.0/3")}

var errClosing = errors.New("the interface is being closed")

// readRouting takes a handle of its own, since it may keep that for seconds.
func readRouting(handle *netlink.Handle, d *tun.Device, pools []netip.Prefix) (k *routing, err error) {
	k = &routing{device: d, pools: pools}
	// A kernel that was built without rules has none.
	if k.rules, err = handle.RuleList(netlink.FAMILY_V4); err != nil && !errors.Is(err, unix.EOPNOTSUPP) && !errors.Is(err, unix.EAFNOSUPPORT) {
		return nil, err
	}
	var stopped error
	err = handle.RouteListFilteredIter(netlink.FAMILY_V4, &netlink.Route{}, netlink.RT_FILTER_TABLE, func(r netlink.Route) bool {
		select {
		case <-d.Closing:
			stopped = errClosing
		default:
			k.add(&r)
		}
		return stopped == nil
	})
	if err := cmp.Or(stopped, err); err != nil {
		return nil, err
	}
	for _, p := range unroutable {
		k.routes = append(k.routes, route{to: p, kind: kind{leads: aside}})
	}
	slices.SortFunc(k.routes, byAddress)
	return k, nil
}

func byAddress(a, b route) int {
	return cmp.Or(a.to.Addr().Compare(b.to.Addr()), a.to.Bits()-b.to.Bits(), cmp.Compare(a.priority, b.priority))
}

func (k *routing) add(r *netlink.Route) {
	const loopback = 1
	to, own := tun.Destination(*r), r.LinkIndex == k.device.Link.Attrs().Index
	added := route{to, r.Priority, kind{table: r.Table}}
	switch {
	case slices.ContainsFunc(unroutable, func(p netip.Prefix) bool { return p.Bits() <= to.Bits() && p.Overlaps(to) }), r.Type == unix.RTN_UNICAST && own:
		return
	case r.Type == unix.RTN_UNICAST:
		added.links, added.dead = fmt.Sprint(r.LinkIndex), tun.LinkDown(r)
		for _, hop := range r.MultiPath {
			added.links += fmt.Sprint(" ", hop.LinkIndex)
		}
	case r.Type == unix.RTN_LOCAL:
		if k.own, added.leads = append(k.own, to), aside; own || r.LinkIndex == loopback {
			added.leads = toAServer
		}
	case slices.Contains([]int{unix.RTN_UNREACHABLE, unix.RTN_THROW, unix.RTN_BLACKHOLE, unix.RTN_PROHIBIT}, r.Type):
		added.leads = nowhere
	default:
		added.leads = aside
	}
	k.routes = append(k.routes, added)
}

// span is some addresses that have one narrowest route, of whichever table, and that no rule tells apart.
type span struct {
	netipx.IPRange
	*route
	ruled netip.Prefix // the narrowest destination of a rule that holds them
}

// spans divides the addresses that have any route, in order.
func (k *routing) spans() (spans []span) {
	destinations := []route{{to: everywhere}}
	for _, rule := range k.rules {
		destinations = append(destinations, route{to: tun.Destination(netlink.Route{Dst: rule.Dst})})
	}
	slices.SortFunc(destinations, byAddress)
	ruled := divide(destinations)
	for _, s := range divide(k.routes) {
		for ruled[0].To().Less(s.From()) {
			ruled = ruled[1:]
		}
		for i := 0; i < len(ruled) && ruled[i].Overlaps(s.IPRange); i++ {
			spans = append(spans, span{shared(s.IPRange, ruled[i].IPRange), s.route, ruled[i].to})
		}
	}
	return spans
}

// shared returns what two ranges that overlap have in common.
func shared(a, b netipx.IPRange) netipx.IPRange {
	from := slices.MaxFunc([]netip.Addr{a.From(), b.From()}, netip.Addr.Compare)
	return netipx.IPRangeFrom(from, slices.MinFunc([]netip.Addr{a.To(), b.To()}, netip.Addr.Compare))
}

// divide gives each address the narrowest of some routes, which are sorted byAddress.
func divide(routes []route) (spans []span) {
	var open []*route // those that hold next, the widest first
	var next netip.Addr
	until := func(last netip.Addr) {
		if r := netipx.IPRangeFrom(next, last); len(open) > 0 && r.IsValid() {
			spans, next = append(spans, span{IPRange: r, route: open[len(open)-1]}), last.Next()
		}
	}
	closeBefore := func(a netip.Addr) {
		for len(open) > 0 && !open[len(open)-1].to.Contains(a) {
			until(netipx.PrefixLastIP(open[len(open)-1].to))
			open = open[:len(open)-1]
		}
	}
	for i := range routes {
		if r := &routes[i]; i == 0 || r.to != routes[i-1].to {
			closeBefore(r.to.Addr())
			until(r.to.Addr().Prev())
			open, next = append(open, r), r.to.Addr()
		}
	}
	closeBefore(netip.Addr{})
	return spans
}

// leadsSomeTo reports whether a rule may lead some of the phones' packets to a table, by their source or by their content, such as a firewall's mark.
func (k *routing) leadsSomeTo(table int) bool {
	return slices.ContainsFunc(k.rules, func(r netlink.Rule) bool {
		from := tun.Destination(netlink.Route{Dst: r.Src})
		return r.Table == table && (from.Bits() > 0 && slices.ContainsFunc(k.pools, from.Overlaps) || r.Mark != 0 || r.Tos != 0 || r.IPProto != 0 || r.Sport != nil || r.Dport != nil)
	})
}

// leadsNowhere reports whether routeFor has found no route, or one of the kinds unreachable, blackhole or prohibit.
func leadsNowhere(err error) bool {
	return slices.ContainsFunc([]error{unix.ENETUNREACH, unix.EHOSTUNREACH, unix.EINVAL, unix.EACCES}, func(kind error) bool { return errors.Is(err, kind) })
}
