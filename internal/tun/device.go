// Package tun owns a TUN interface, its routes, and the loop that joins it to
// a protocol's endpoint, which is a phone or a gateway:
//
//	application → kernel → TUN → packet loop → UDP socket
//	application ← kernel ← TUN ← packet loop ← UDP socket
//
// The interface may live in another network namespace than the socket, which
// lets a phone and its far end share a machine.
package tun

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Place says where to make a TUN interface.
type Place struct {
	Name      string
	Namespace string // as `ip netns` names it; empty is this process's own
}

// queueLength is how many packets may wait in each queue of the interface: 10 ms of the most that a processor takes.
const queueLength = 4096

// Device is a TUN interface. It goes, with its address and routes, when it is closed.
type Device struct {
	Lanes   []*lane
	Place   Place
	Netlink *netlink.Handle
	Link    netlink.Link
	Closing chan struct{}
	Mending sync.WaitGroup
	// StopMending ends keepMended, and waits for that. It may be called again.
	StopMending func()

	mu      sync.Mutex // guards netlink, and what the interface should have:
	address netip.Addr
	routes  []netip.Prefix
}

// OpenDevice makes an interface with that many lanes, of one queue each or of two.
func OpenDevice(place Place, lanes, queuesEach int) (*Device, error) {
	d := &Device{Place: place, Closing: make(chan struct{})}
	d.StopMending = sync.OnceFunc(func() { close(d.Closing); d.Mending.Wait() })
	err := place.Inside(func() error { return d.open(lanes, queuesEach) })
	if errors.Is(err, os.ErrPermission) {
		err = fmt.Errorf("%w; run this as root", err)
	}
	if err != nil {
		return nil, fmt.Errorf("making the interface %s: %w", place.Name, err)
	}
	return d, nil
}

func (d *Device) open(lanes, queuesEach int) (err error) {
	if _, err := net.InterfaceByName(d.Place.Name); err == nil {
		return errors.New("it exists; choose another name with --interface")
	}
	d.Netlink, err = netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	for range lanes {
		l := &lane{}
		d.Lanes = append(d.Lanes, l)
		for err == nil && len(l.queues) < queuesEach {
			var fd int
			fd, err = openQueue(d.Place.Name, queuesEach > 1)
			if err == nil {
				l.queues = append(l.queues, fd)
			}
		}
	}
	if err == nil && queuesEach > 1 {
		err = steer(d.Lanes)
	}
	if err == nil {
		d.Link, err = d.Netlink.LinkByName(d.Place.Name)
	}
	if err == nil {
		err = errors.Join(d.Netlink.LinkSetMTU(d.Link, session.MTU), d.Netlink.LinkSetTxQLen(d.Link, queueLength), d.Netlink.LinkSetUp(d.Link))
	}
	if err != nil {
		return errors.Join(err, d.Close())
	}
	return nil
}

// Inside calls do on a thread in the place's namespace. The sockets that it opens stay there.
func (p Place) Inside(do func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with this goroutine
		err := enter(p.Namespace)
		if err == nil {
			err = do()
		}
		done <- err
	}()
	return <-done
}

func enter(namespace string) error {
	if namespace == "" {
		return nil
	}
	handle, err := netns.GetFromName(namespace)
	if err != nil {
		return fmt.Errorf("network namespace %q (`ip netns add` makes one): %w", namespace, err)
	}
	return errors.Join(netns.Set(handle), handle.Close())
}

func (d *Device) Close() error {
	d.StopMending()
	d.Netlink.Close()
	var err error
	for _, l := range d.Lanes {
		for _, fd := range l.queues {
			err = errors.Join(err, unix.Close(fd))
		}
		if l.ring != nil {
			err = errors.Join(err, unix.Close(l.ring.fd))
		}
	}
	return err
}

func (d *Device) AddAddress(a netip.Addr) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.address = a
	return d.putAddress(a)
}

func (d *Device) Has(a netip.Addr) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.address == a && d.Place.Namespace == ""
}

func (d *Device) putAddress(a netip.Addr) error {
	if err := d.Netlink.AddrAdd(d.Link, &netlink.Addr{IPNet: netipx.AddrIPNet(a)}); err != nil {
		return fmt.Errorf("giving %s the address %v: %w", d.Place.Name, a, err)
	}
	return nil
}

func (d *Device) DropAddress(a netip.Addr) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.address = netip.Addr{}
	err := d.Netlink.AddrDel(d.Link, &netlink.Addr{IPNet: netipx.AddrIPNet(a)})
	if err != nil && !errors.Is(err, unix.EADDRNOTAVAIL) {
		return fmt.Errorf("taking the address %v from %s: %w", a, d.Place.Name, err)
	}
	return nil
}

// Routes returns the prefixes that are routed into the interface.
func (d *Device) Routes() []netip.Prefix {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.routes
}

// Inject gives the kernel one packet at once, outside any loop's counts. Any goroutine may call it.
func (d *Device) Inject(ip []byte) {
	_ = d.Lanes[0].write(append(make([]byte, offloadBytes, offloadBytes+len(ip)), ip...)) // one that is refused gets nowhere, as the caller will see
}

func (d *Device) routeTo(prefix netip.Prefix) *netlink.Route {
	return &netlink.Route{LinkIndex: d.Link.Attrs().Index, Scope: netlink.SCOPE_LINK, Dst: netipx.PrefixIPNet(prefix.Masked())}
}

func (d *Device) putRoute(prefix netip.Prefix) error {
	if err := d.Netlink.RouteAdd(d.routeTo(prefix)); err != nil {
		return fmt.Errorf("routing %v to %s (--netns keeps it apart from this machine's routes): %w", prefix, d.Place.Name, err)
	}
	return nil
}

// RefuseTaken fails if the machine has a route for one of the prefixes, or a link whose network holds one, and whose neighbours
// it would then lose. The kernel objects only to the same route with the same metric.
func (d *Device) RefuseTaken(prefixes []netip.Prefix) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	routes, err := d.Netlink.RouteList(nil, netlink.FAMILY_V4)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return err
	}
	for _, r := range routes {
		if r.LinkIndex == d.Link.Attrs().Index || r.Type != unix.RTN_UNICAST {
			continue
		}
		for _, prefix := range prefixes {
			switch to := Destination(r); {
			case to == prefix.Masked():
				return fmt.Errorf("routing %v to %s: this machine has that route already (--netns keeps them apart)", to, d.Place.Name)
			case r.Protocol == unix.RTPROT_KERNEL && to.Bits() < prefix.Bits() && to.Overlaps(prefix):
				return fmt.Errorf("giving %v to %s: it lies within %v, the network of one of this machine's links (--netns keeps them apart)", prefix, d.Place.Name, to)
			}
		}
	}
	return nil
}

// RefuseRouters fails if the interface's routes have taken the way to one of the machine's routers, and so cut the machine off.
func (d *Device) RefuseRouters() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	routers := map[string]net.IP{}
	err := d.Netlink.RouteListFilteredIter(netlink.FAMILY_V4, &netlink.Route{}, netlink.RT_FILTER_TABLE, func(r netlink.Route) bool {
		routers[string(r.Gw)] = r.Gw
		for _, hop := range r.MultiPath {
			routers[string(hop.Gw)] = hop.Gw
		}
		return true
	})
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return err
	}
	delete(routers, "")
	for _, router := range routers {
		if d.swallows(router) {
			return fmt.Errorf("the routes of %s would swallow the way to this machine's router %v; give the phones other addresses, or use --netns", d.Place.Name, router)
		}
	}
	return nil
}

// swallows reports whether the machine sends into the interface what is for an address. If no route leads there, none of ours does.
func (d *Device) swallows(address net.IP) bool {
	routes, err := d.Netlink.RouteGet(address)
	return err == nil && routes[0].LinkIndex == d.Link.Attrs().Index
}

// Route sends the prefixes into the interface, in place of those before. It fails if the traffic to the
// federation's own nodes would then go round in a circle.
func (d *Device) Route(prefixes []netip.Prefix, t *federation.Topology) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	before := d.routes
	d.routes = prefixes
	for _, prefix := range prefixes {
		if slices.Contains(before, prefix) {
			continue
		}
		// An interface that is down gets its routes when it comes up.
		if err := d.putRoute(prefix); err != nil && !errors.Is(err, unix.ENETDOWN) {
			d.routes = slices.Concat(before, prefixes) // it may have any of them
			return err
		}
	}
	for _, prefix := range before { // last, so that an address in both is never without one
		if slices.Contains(prefixes, prefix) {
			continue
		}
		if err := d.Netlink.RouteDel(d.routeTo(prefix)); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("taking the route to %v from %s: %w", prefix, d.Place.Name, err)
		}
	}
	if d.Place.Namespace != "" {
		return nil
	}
	for _, node := range t.Nodes() {
		address := t.Node(node).Address.Addr()
		if d.swallows(address.AsSlice()) {
			return fmt.Errorf("the routes of %s would swallow the way to %s at %v; add a route to it first, or use --netns", d.Place.Name, t.NodeName(node), address)
		}
	}
	return nil
}

// Pools returns the addresses that phones can have, but for those that some ground cores anchor.
func Pools(t *federation.Topology, but ...session.CoreID) *netipx.IPSetBuilder {
	var set netipx.IPSetBuilder
	for _, r := range t.Ranges() {
		if r.Size > 0 && !slices.Contains(but, r.Anchor().Core()) {
			set.AddRange(r.Block().IPRange())
		}
	}
	return &set
}

// PoolsAndDerived returns those addresses, and the ones that are derived from them for IMS and emergency sessions.
func PoolsAndDerived(t *federation.Topology, but ...session.CoreID) *netipx.IPSetBuilder {
	set := Pools(t, but...)
	for _, r := range Built(set).Ranges() {
		for n := range session.NetworkCount {
			set.AddRange(netipx.IPRangeFrom(t.AddressIn(n, session.AddressOf(r.From())).Addr(), t.AddressIn(n, session.AddressOf(r.To())).Addr()))
		}
	}
	return set
}

func Prefixes(builder *netipx.IPSetBuilder) []netip.Prefix { return Built(builder).Prefixes() }

func Built(builder *netipx.IPSetBuilder) *netipx.IPSet {
	set, _ := builder.IPSet() // fails only for an invalid range, which neither a checked topology nor the kernel holds
	return set
}
