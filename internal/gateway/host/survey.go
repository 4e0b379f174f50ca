package host

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"

	"baton/internal/tun"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

// survey is what one reading of the routes says, and the few questions to the kernel that show whether it still holds.
type survey struct {
	ways    *netipx.IPSet // the addresses that a route with a carrier is for
	trusted *netipx.IPSet // those of tables that only some packets are led to, for which the kernel's refusal says nothing
	own     []netip.Prefix
	samples []sample
	needs   []need
}

// sample is some addresses whose routes are of one kind. The first and the last stand for all.
type sample []netipx.IPRange

// samplesOfAKind is enough that each span of an ordinary machine has its own.
const samplesOfAKind = 16

// need is how one of the gateway's prefixes is served.
type need struct {
	prefix     netip.Prefix
	live       int  // the length of its widest route with a carrier, and no less than its own
	deadCovers bool // a route with none is for all of it
	whole      sample
}

// noRoute stands for the length of a route that is not there.
const noRoute = 33

var everywhere = netip.PrefixFrom(netip.IPv4Unspecified(), 0)

func (k *routing) survey(prefixes []netip.Prefix) *survey {
	s, spans := &survey{own: k.own}, k.spans()
	var ways, trusted netipx.IPSetBuilder
	for _, prefix := range k.parts(prefixes) {
		open, n := k.waysTo(prefix, spans)
		for i := range s.needs { // a rule may open a part of a wider prefix
			if wider := &s.needs[i]; wider.prefix.Overlaps(prefix) {
				wider.live = min(wider.live, n.live)
			}
		}
		ways.RemovePrefix(prefix)
		if ways.AddSet(open); slices.Contains(prefixes, prefix) {
			s.needs = append(s.needs, n)
		}
	}
	for _, r := range k.routes {
		if r.leads == toALink && k.leadsSomeTo(r.table) {
			trusted.AddPrefix(r.to)
		}
	}
	type alike struct {
		kind
		ruled netip.Prefix
	}
	kinds := map[alike][]netipx.IPRange{}
	for _, span := range spans {
		if span.leads == toALink || span.leads == nowhere {
			key := alike{span.kind, span.ruled}
			kinds[key] = append(kinds[key], span.IPRange)
		}
	}
	for _, ranges := range kinds {
		s.samples = slices.AppendSeq(s.samples, slices.Chunk(sample(ranges), (len(ranges)-1)/samplesOfAKind+1))
	}
	s.ways, s.trusted = tun.Built(&ways), tun.Built(&trusted)
	return s
}

// parts returns the prefixes that are judged on their own, the widest first: all addresses, the gateway's, and those that a rule singles out.
func (k *routing) parts(prefixes []netip.Prefix) []netip.Prefix {
	parts := append([]netip.Prefix{everywhere}, prefixes...)
	for _, rule := range k.rules {
		parts = append(parts, tun.Destination(netlink.Route{Dst: rule.Dst}))
	}
	slices.SortFunc(parts, func(a, b netip.Prefix) int { return cmp.Or(a.Bits()-b.Bits(), a.Addr().Compare(b.Addr())) })
	return slices.Compact(parts)
}

// waysTo returns the addresses of a prefix that a route with a carrier is for.
func (k *routing) waysTo(prefix netip.Prefix, spans []span) (*netipx.IPSet, need) {
	var set netipx.IPSetBuilder
	n, heeded := need{prefix: prefix, live: noRoute}, k.heeded(prefix, spans)
	for _, r := range k.routes {
		switch {
		case !r.to.Overlaps(prefix), r.leads != toAServer && (r.leads != toALink || !heeded[r.table]):
		case !r.dead:
			n.live = min(n.live, max(r.to.Bits(), prefix.Bits()))
			set.AddPrefix(narrower(r.to, prefix))
		case r.to.Bits() <= prefix.Bits():
			n.deadCovers = true
		}
	}
	if n.live == prefix.Bits() { // Linux goes on using a route that has lost its carrier, so a live one beside it may be no way out
		widest := widestInUse(prefix, spans)
		n.whole = within(prefix, spans, func(s span) bool { return s.leads == toALink && s.to.Bits() <= widest })
	}
	return tun.Built(&set), n
}

// widestInUse returns the length of the widest route that any of a prefix's addresses go by, and no less than its own. Two halves hide a whole.
func widestInUse(prefix netip.Prefix, spans []span) int {
	widest, bounds := noRoute, netipx.RangeOfPrefix(prefix)
	for _, s := range spans {
		if (s.leads == toALink || s.leads == toAServer) && s.Overlaps(bounds) {
			widest = min(widest, s.to.Bits())
		}
	}
	return max(widest, prefix.Bits())
}

// heeded returns the tables that a phone's packet for a prefix can get to: not a management interface's,
// and none if the machine does not forward. The kernel is asked about the widest route of each.
func (k *routing) heeded(prefix netip.Prefix, spans []span) map[int]bool {
	widest := map[int]netip.Prefix{}
	for _, r := range k.routes {
		if best, found := widest[r.table]; r.leads == toALink && r.to.Overlaps(prefix) && (!found || r.to.Bits() < best.Bits()) {
			widest[r.table] = r.to
		}
	}
	heeded := map[int]bool{}
	for table, to := range widest {
		var err error
		if reached := within(narrower(to, prefix), spans, func(s span) bool { return s.to == to }); len(reached) > 0 {
			_, err = k.device.RouteFor(reached[0].From(), k.pools)
		}
		closes := func(r route) bool { return r.leads == nowhere && r.to.Bits() <= to.Bits() && r.to.Overlaps(to) }
		forwards := !errors.Is(err, unix.EHOSTUNREACH) || slices.ContainsFunc(k.routes, closes)
		heeded[table] = forwards && (!leadsNowhere(err) || k.leadsSomeTo(table))
	}
	return heeded
}

// within returns what a prefix has of the spans that are wanted, but for those that a rule singles out of it.
func within(prefix netip.Prefix, spans []span, wanted func(span) bool) (p sample) {
	bounds := netipx.RangeOfPrefix(prefix)
	for _, s := range spans {
		if s.Overlaps(bounds) && s.ruled.Bits() <= prefix.Bits() && wanted(s) {
			p = append(p, shared(s.IPRange, bounds))
		}
	}
	return p
}

// narrower returns what two prefixes that overlap have in common.
func narrower(a, b netip.Prefix) netip.Prefix {
	if a.Bits() < b.Bits() {
		return b
	}
	return a
}
