package addresses

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// On a link, neither kernel has the edge's addresses, so neither answers ARP or SCTP for them. For each address, this package adds
// the equivalent of:
//
//	ip route add local ADDRESS dev lo table 47728
//	ip rule add to ADDRESS iif DEVICE ipproto udp table 47728    and icmp, which tells of a narrow path
//	ip rule add to ADDRESS ipproto sctp blackhole                 or a machine that forwards would send it back to the router
//
// The active member also has the second with `iif lo`, for any nodes on its own machine.
const (
	routeTable   = 0xba70
	rulePriority = 100
)

// link is a member's part in addresses that float.
type link struct {
	kernel    *netlink.Handle
	forwarder int // a raw socket: see yield.go
	floating  []floating
	n2Device  int
	flooded   net.HardwareAddr // N2's, if the mirror can overhear it
	speakers  []*speaker       // one for each interface
	local     sync.WaitGroup   // the rules for this machine's own packets are being added

	lame         atomic.Pointer[string]
	stopWatching func() // or nil
}

type floating struct {
	address netip.Addr
	device  *net.Interface // by which its packets come
	onLink  bool           // otherwise a router sends them to one of the others
}

func openLink(c Config) (*link, error) {
	kernel, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("netlink: %w", err)
	}
	l := &link{kernel: kernel, forwarder: -1}
	if err := l.place(c); err != nil {
		kernel.Close()
		return nil, err
	}
	if err = l.addRoutes(); err == nil {
		l.forwarder, err = unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
	}
	if errors.Is(err, os.ErrPermission) {
		err = fmt.Errorf("%w; an edge whose addresses move needs CAP_NET_ADMIN and CAP_NET_RAW, which its systemd unit has", err)
	}
	if err != nil {
		return nil, errors.Join(err, l.close())
	}
	l.watch(c.Replaced)
	return l, nil
}

// place finds each address's interface.
func (l *link) place(c Config) error {
	for _, address := range []netip.Addr{c.N3.Addr(), c.Core.Addr(), c.N2.Addr()} {
		if slices.ContainsFunc(l.floating, func(f floating) bool { return f.address == address }) {
			continue
		}
		device, err := l.deviceOf(address)
		if err != nil {
			return err
		}
		l.floating = append(l.floating, floating{address, device, device != nil})
	}
	first := slices.IndexFunc(l.floating, func(f floating) bool { return f.onLink })
	if first < 0 {
		return fmt.Errorf("%v is on no Ethernet link of this machine's; both members of a pair must be on the link of the edge's addresses", c.N3.Addr())
	}
	for i := range l.floating {
		f := &l.floating[i]
		if !f.onLink {
			f.device = l.floating[first].device
		}
		if f.address != c.N2.Addr() {
			continue
		}
		l.n2Device = f.device.Index
		if f.onLink && f.address != c.N3.Addr() && f.address != c.Core.Addr() {
			l.flooded = append(net.HardwareAddr{0x02, 0xba}, f.address.AsSlice()...) // no frame comes from it, so a switch sends its frames to every port
		}
	}
	return nil
}

// deviceOf returns the Ethernet interface whose subnet has an address, or nil.
func (l *link) deviceOf(address netip.Addr) (found *net.Interface, err error) {
	own, err := l.kernel.AddrList(nil, netlink.FAMILY_V4)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, err
	}
	for _, a := range own {
		if a.IP.Equal(address.AsSlice()) {
			return nil, fmt.Errorf("%v is this machine's own, so it cannot move to the other member; give the edge addresses that no machine has", address)
		}
		if found == nil && a.Contains(address.AsSlice()) {
			device, err := l.kernel.LinkByIndex(a.LinkIndex)
			if err != nil {
				return nil, err
			}
			if is := device.Attrs(); len(is.HardwareAddr) == macBytes && is.Flags&net.FlagLoopback == 0 {
				found = &net.Interface{Index: is.Index, Name: is.Name, HardwareAddr: is.HardwareAddr}
			}
		}
	}
	return found, nil
}

func (f floating) host() *net.IPNet {
	return &net.IPNet{IP: f.address.AsSlice(), Mask: net.CIDRMask(32, 32)}
}

func (f floating) rule(from string, protocol int) *netlink.Rule {
	r := netlink.NewRule()
	r.Family, r.Priority, r.Dst, r.IifName, r.IPProto = netlink.FAMILY_V4, rulePriority, f.host(), from, protocol
	r.Protocol = unix.RTPROT_KERNEL // systemd-networkd deletes all other rules and routes that it has not made
	if protocol == unix.IPPROTO_SCTP {
		r.Type = unix.RTN_BLACKHOLE
	} else {
		r.Table = routeTable
	}
	return r
}

func (f floating) rules() []*netlink.Rule {
	return []*netlink.Rule{f.rule(f.device.Name, unix.IPPROTO_UDP), f.rule(f.device.Name, unix.IPPROTO_ICMP), f.rule(f.device.Name, unix.IPPROTO_SCTP)}
}

func (f floating) ownRule() *netlink.Rule { return f.rule("lo", unix.IPPROTO_UDP) }

func (f floating) route() *netlink.Route {
	const loopback = 1
	return &netlink.Route{Table: routeTable, Protocol: unix.RTPROT_KERNEL, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST, LinkIndex: loopback, Dst: f.host()}
}

// except lets a change pass that an earlier process has made already.
func except(harmless unix.Errno, err error) error {
	if errors.Is(err, harmless) {
		return nil
	}
	return err
}

func (l *link) addRoutes() error {
	for _, f := range l.floating {
		err := errors.Join(l.kernel.RouteReplace(f.route()), except(unix.ENOENT, l.kernel.RuleDel(f.ownRule())))
		for _, r := range f.rules() {
			if err == nil {
				err = except(unix.EEXIST, l.kernel.RuleAdd(r))
			}
		}
		if err != nil {
			return fmt.Errorf("the routes of %v: %w", f.address, err)
		}
	}
	return nil
}

// speak readies ARP for the addresses that are on the link.
func (l *link) speak(n2 netip.Addr, floodsN2 bool) (err error) {
	for _, f := range l.floating {
		if err == nil && f.onLink {
			err = l.speakFor(f, f.address == n2 && floodsN2)
		}
	}
	return err
}

func (l *link) speakFor(f floating, flooded bool) error {
	i := slices.IndexFunc(l.speakers, func(s *speaker) bool { return s.device == f.device.Index })
	if i < 0 {
		s, err := openSpeaker(f.device.Index, [macBytes]byte(f.device.HardwareAddr))
		if err != nil {
			return fmt.Errorf("ARP on %s: %w", f.device.Name, err)
		}
		i, l.speakers = len(l.speakers), append(l.speakers, s)
	}
	mac := f.device.HardwareAddr
	if flooded {
		mac = l.flooded
	}
	l.speakers[i].add(station{f.address, [macBytes]byte(mac)})
	return nil
}

// take does not wait for the kernel's routing lock, which another program may hold for longer than a call can be silent.
func (l *link) take(wake func()) {
	for _, s := range l.speakers {
		s.take(wake)
	}
	l.local.Go(func() {
		for _, f := range l.floating {
			_ = l.kernel.RuleAdd(f.ownRule()) // the like has worked at the start
		}
	})
}

func (l *link) answer() {
	for _, s := range l.speakers {
		s.answer()
	}
}

func (l *link) leave() (err error) {
	for _, s := range l.speakers {
		s.leave()
	}
	l.local.Wait()
	for _, f := range l.floating {
		err = errors.Join(err, except(unix.ENOENT, l.kernel.RuleDel(f.ownRule())))
	}
	return err
}

// close leaves the other rules, so that the machine stays silent until the next process. They end with a reboot.
func (l *link) close() error {
	if l.stopWatching != nil {
		l.stopWatching()
	}
	err := except(unix.EPERM, l.leave())
	for _, s := range l.speakers {
		err = errors.Join(err, s.close())
	}
	l.kernel.Close()
	return errors.Join(err, except(unix.EBADF, unix.Close(l.forwarder)))
}
