package tunnel

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// A firewall may translate a packet's destination before the kernel routes it, and no route shows that. So a packet for an
// address that leads nowhere is now and then written all the same, as a trial. Connection tracking then says where it went.

const (
	// A trial is trusted for trialHolds, or for addressHolds by the packets that cannot be tried.
	trialHolds   = time.Second
	addressHolds = time.Minute
	maxServices  = 1024
	// Phones are divided into trialShares, and each share has a trial every trialEvery, or trialBurst at once.
	trialShares = 64
	trialEvery  = 50 * time.Millisecond
	trialBurst  = 20
)

// service is what a firewall may tell apart. With no protocol it stands for a packet that cannot be tried, such as a fragment.
type service struct {
	to       session.Address
	protocol byte
	port     uint16
}

func serviceOf(ip session.Packet) service {
	const moreOrOffset, echoRequest = 0x3fff, 8
	body := transport(ip)
	switch protocol := ip[protocolAt]; {
	case len(body) < 8 || binary.BigEndian.Uint16(ip[fragmentAt:])&moreOrOffset != 0:
	case protocol == unix.IPPROTO_TCP || protocol == unix.IPPROTO_UDP || protocol == unix.IPPROTO_SCTP:
		return service{ip.Destination(), protocol, binary.BigEndian.Uint16(body[2:])}
	case protocol == unix.IPPROTO_ICMP && body[0] == echoRequest:
		return service{ip.Destination(), protocol, 0}
	}
	return service{to: ip.Destination()}
}

func transport(ip session.Packet) []byte { return ip[min(4*int(ip[0]&0xf), len(ip)):] }

// trials remembers which services the firewall has been seen to translate.
type trials struct {
	seen   map[service]translation
	freeAt [trialShares]mono.Time
}

type translation struct {
	to netip.Addr
	at mono.Time
}

// judge returns where a service's packets are known to go, or else whether to find out.
func (t *trials) judge(now mono.Time, from session.Address, s service) (to netip.Addr, try bool) {
	last, seen := t.seen[s]
	switch age, share := now.Sub(last.at), &t.freeAt[from%trialShares]; {
	case seen && (age < trialHolds || s.protocol == 0 && age < addressHolds):
		return last.to, false
	case s.protocol == 0 || !seen && share.Sub(now) >= trialBurst*trialEvery:
		return netip.Addr{}, false
	case !seen:
		*share = max(*share, now).Add(trialEvery)
	}
	return netip.Addr{}, true
}

func (t *trials) note(now mono.Time, s service, to netip.Addr) {
	if !to.IsValid() || to == s.to.Addr() {
		delete(t.seen, s)
		return
	}
	if t.seen == nil || len(t.seen) >= maxServices {
		t.seen = map[service]translation{}
	}
	t.seen[s], t.seen[service{to: s.to}] = translation{to, now}, translation{to, now}
}

// deliverTranslated delivers a packet to which the routes show no way, if the firewall gives it one, and reports whether it has.
func (d *door) deliverTranslated(now mono.Time, carried session.Epoch, ip session.Packet) bool {
	s := serviceOf(ip)
	to, try := d.trials.judge(now, ip.Source(), s)
	ask := func() bool {
		to = d.device.sentOn(ip)
		d.trials.note(now, s, to)
		return d.stranded.left.Contains(to)
	}
	if try && d.device.tracking != nil && !ask() && !to.IsValid() {
		// Only what the kernel would otherwise discard is tried, or it could arrive unbilled.
		d.needRoute(now, ip.Source())
		_, refusal := d.device.routeFor(s.to.Addr(), prefixes(pools(d.topology.Load())))
		return leadsNowhere(refusal) && d.loop.filling.try(ip, ask)
	}
	if !d.stranded.left.Contains(to) {
		return false
	}
	d.needRoute(now, ip.Source())
	d.loop.deliver(now, carried, ip)
	return true
}

// sentOn returns the address to which the kernel sends a packet's connection. It is not valid if the kernel tracks no such connection.
func (d *device) sentOn(ip session.Packet) netip.Addr {
	tuple := nl.NewRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_ORIG, nil)
	addresses, ports := tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_IP, nil), tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_PROTO, nil)
	addresses.AddRtAttr(nl.CTA_IP_V4_SRC, ip[addressesAt:][:4])
	addresses.AddRtAttr(nl.CTA_IP_V4_DST, ip[addressesAt+4:][:4])
	ports.AddRtAttr(nl.CTA_PROTO_NUM, ip[protocolAt:][:1])
	if body := transport(ip); ip[protocolAt] == unix.IPPROTO_ICMP {
		const id, kind, code = 4, 5, 6 // CTA_PROTO_ICMP_*
		ports.AddRtAttr(id, body[4:6])
		ports.AddRtAttr(kind, body[:1])
		ports.AddRtAttr(code, body[1:2])
	} else {
		ports.AddRtAttr(nl.CTA_PROTO_SRC_PORT, body[:2])
		ports.AddRtAttr(nl.CTA_PROTO_DST_PORT, body[2:4])
	}
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_CTNETLINK<<8|nl.IPCTNL_MSG_CT_GET, unix.NLM_F_ACK)
	request.Sockets = map[int]*nl.SocketHandle{unix.NETLINK_NETFILTER: d.tracking}
	request.AddData(&nl.Nfgenmsg{NfgenFamily: unix.AF_INET})
	request.AddData(tuple)
	found, err := request.Execute(unix.NETLINK_NETFILTER, 0)
	if err != nil || len(found) == 0 {
		return netip.Addr{}
	}
	value := found[0][nl.SizeofNfgenmsg:]
	for _, name := range []uint16{unix.NLA_F_NESTED | nl.CTA_TUPLE_REPLY, unix.NLA_F_NESTED | nl.CTA_TUPLE_IP, nl.CTA_IP_V4_SRC} {
		attributes, _ := nl.ParseRouteAttrAsMap(value) // with none, the address is not valid
		value = attributes[name].Value
	}
	to, _ := netip.AddrFromSlice(value)
	return to
}
