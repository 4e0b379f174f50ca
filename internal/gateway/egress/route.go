package egress

import (
	"errors"

	"golang.org/x/sys/unix"

	"baton/internal/model/session"
)

// flowKey is all of a packet that a routing rule can go by, and most of what a firewall does.
type flowKey struct {
	from, to         session.Address
	fromPort, toPort uint16
	protocol, tos    uint8
	tail             bool // it stands for the later fragments of a datagram, which have no ports
}

// outcome is what the kernel does with a packet. The later in this list, the further the packet gets.
type outcome uint8

const (
	noRoute      outcome = iota
	unforwarded          // forwarding is off, or the route is of the kind unreachable
	discarded            // by a route of the kind blackhole or prohibit, or for its source
	noCarrier            // its link has none
	deadHop              // one of several next hops has no carrier, and the kernel may choose it
	filtered             // it has a route, and the firewall drops it or sends it another way
	broadcast            // or multicast
	toMachine            // it is delivered on this machine
	out                  // it leaves by a link that has a carrier
	backToPhones         // it is routed into the gateway's own interface
)

// fate is an outcome, and the index of its link if it has one.
type fate struct {
	outcome
	link uint32
}

const (
	loopback = 1 // the index of that interface, in every namespace
	// A route's answer begins with a struct rtmsg, and each of its next hops with a struct rtnexthop.
	routeTypeAt, routeFlagsAt = 7, 8
	hopFlagsAt, hopLinkAt     = 2, 4
)

// route asks the kernel what its rules and routes do with a packet that comes in by a link, or with zero that the machine itself sends.
// The answer leaves out the firewall.
func (k *kernel) route(f flowKey, in uint32) fate {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.routes
	var word [4]byte
	header := [unix.SizeofRtMsg]byte{unix.AF_INET, 32, 32, f.tos &^ ecnBits}
	native.PutUint32(header[routeFlagsAt:], unix.RTM_F_FIB_MATCH)
	s.begin(unix.RTM_GETROUTE, 0, header[:]...)
	s.attribute(unix.RTA_DST, be.AppendUint32(word[:0], uint32(f.to))...)
	s.attribute(unix.RTA_SRC, be.AppendUint32(word[:0], uint32(f.from))...)
	s.attribute(unix.RTA_IIF, native.AppendUint32(word[:0], in)...)
	if f.protocol == unix.IPPROTO_TCP || f.protocol == unix.IPPROTO_UDP || f.protocol == unix.IPPROTO_ICMP { // it refuses any other
		s.attribute(unix.RTA_IP_PROTO, f.protocol)
		s.attribute(unix.RTA_SPORT, be.AppendUint16(word[:0], f.fromPort)...)
		s.attribute(unix.RTA_DPORT, be.AppendUint16(word[:0], f.toPort)...)
	}
	answer, err := s.exchange()
	switch {
	case errors.Is(err, unix.ENETUNREACH):
		return fate{outcome: noRoute}
	case errors.Is(err, unix.EHOSTUNREACH):
		return fate{outcome: unforwarded}
	case err != nil || len(answer) < unix.SizeofRtMsg:
		return fate{outcome: discarded}
	}
	return k.readRoute(answer)
}

func (k *kernel) readRoute(answer []byte) fate {
	var link uint32
	attributes := answer[unix.SizeofRtMsg:]
	if value := find(attributes, unix.RTA_OIF); value != nil {
		link = native.Uint32(value)
	}
	// Of several next hops, Linux skips only those that it calls dead.
	for hops := find(attributes, unix.RTA_MULTIPATH); len(hops) >= unix.SizeofRtNexthop; hops = hops[native.Uint16(hops):] {
		switch hop := native.Uint32(hops[hopLinkAt:]); hops[hopFlagsAt] & (unix.RTNH_F_LINKDOWN | unix.RTNH_F_DEAD) {
		case unix.RTNH_F_LINKDOWN:
			return fate{deadHop, hop}
		case 0:
			link = hop
		}
	}
	switch kind := answer[routeTypeAt]; {
	case kind == unix.RTN_LOCAL:
		return fate{toMachine, link}
	case kind != unix.RTN_UNICAST:
		return fate{broadcast, link}
	case link == k.own:
		return fate{backToPhones, link}
	case native.Uint32(answer[routeFlagsAt:])&unix.RTNH_F_LINKDOWN != 0:
		return fate{noCarrier, link}
	}
	return fate{out, link}
}

// serves reports whether an address of the machine is one for a service: on loopback, or on the gateway's interface.
func (k *kernel) serves(route fate) bool { return route.link == loopback || route.link == k.own }

// explain says why a packet with that fate does not get where it should, and what to look at.
func (k *kernel) explain(f fate) string {
	name, _ := k.routes.link(f.link)
	switch f.outcome {
	case noRoute:
		return "this machine has no route for it (see `ip route` and `ip rule`)"
	case unforwarded:
		return "this machine does not forward it (see net.ipv4.ip_forward), or its route is of the kind unreachable"
	case discarded:
		return "a route or rule of the kind blackhole or prohibit discards it, or the check of its reverse path does (see net.ipv4.conf.all.rp_filter)"
	case noCarrier, deadHop:
		return "it is routed to " + name + ", which has no carrier"
	case filtered:
		return "this machine's firewall drops it, or marks it for a table with no route (see `nft list ruleset`)"
	case toMachine, broadcast:
		return "this machine takes it for its own"
	}
	return "it is routed to " + name + " (see `ip rule` and `ip route show table all`)"
}
