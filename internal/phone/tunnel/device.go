// Package tunnel puts real applications through Baton. It joins a TUN
// interface to one phone, or to a gateway:
//
//	application → kernel → TUN → packet loop → UDP socket
//	application ← kernel ← TUN ← packet loop ← UDP socket
//
// The interface may live in another network namespace than the socket, which
// lets a phone and its far end share a machine.
package tunnel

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

// device is a TUN interface. It goes, with its address and routes, when it is closed.
type device struct {
	lanes   []*lane
	place   Place
	netlink *netlink.Handle
	link    netlink.Link
	closing chan struct{}
	mending sync.WaitGroup
	// stopMending ends keepMended, and waits for that. It may be called again.
	stopMending func()

	mu      sync.Mutex // guards netlink, and what the interface should have:
	address netip.Addr
	routes  []netip.Prefix
}

// openDevice makes an interface with that many lanes, of one queue each or of two.
func openDevice(place Place, lanes, queuesEach int) (*device, error) {
	d := &device{place: place, closing: make(chan struct{})}
	d.stopMending = sync.OnceFunc(func() { close(d.closing); d.mending.Wait() })
	opened := make(chan error)
	go func() {
		// The thread may enter another namespace, so it stays locked and ends with this goroutine.
		runtime.LockOSThread()
		opened <- d.open(lanes, queuesEach)
	}()
	err := <-opened
	if errors.Is(err, os.ErrPermission) {
		err = fmt.Errorf("%w; run this as root", err)
	}
	if err != nil {
		return nil, fmt.Errorf("making the interface %s: %w", place.Name, err)
	}
	return d, nil
}

func (d *device) open(lanes, queuesEach int) (err error) {
	if d.place.Namespace != "" {
		if err := enter(d.place.Namespace); err != nil {
			return err
		}
	}
	if _, err := net.InterfaceByName(d.place.Name); err == nil {
		return errors.New("it exists; choose another name with --interface")
	}
	if d.netlink, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
		return err
	}
	for range lanes {
		l := &lane{}
		d.lanes = append(d.lanes, l)
		for err == nil && len(l.queues) < queuesEach {
			var fd int
			if fd, err = openQueue(d.place.Name, queuesEach > 1); err == nil {
				l.queues = append(l.queues, fd)
			}
		}
	}
	if err == nil && queuesEach > 1 {
		err = steer(d.lanes)
	}
	if err == nil {
		d.link, err = d.netlink.LinkByName(d.place.Name)
	}
	if err == nil {
		err = errors.Join(d.netlink.LinkSetMTU(d.link, session.MTU), d.netlink.LinkSetTxQLen(d.link, queueLength), d.netlink.LinkSetUp(d.link))
	}
	if err != nil {
		return errors.Join(err, d.Close())
	}
	return nil
}

func enter(namespace string) error {
	handle, err := netns.GetFromName(namespace)
	if err != nil {
		return fmt.Errorf("network namespace %q (`ip netns add` makes one): %w", namespace, err)
	}
	return errors.Join(netns.Set(handle), handle.Close())
}

func (d *device) Close() error {
	d.stopMending()
	d.netlink.Close()
	var err error
	for _, l := range d.lanes {
		for _, fd := range l.queues {
			err = errors.Join(err, unix.Close(fd))
		}
	}
	return err
}

func (d *device) addAddress(a netip.Addr) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.address = a
	return d.putAddress(a)
}

func (d *device) has(a netip.Addr) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.address == a && d.place.Namespace == ""
}

func (d *device) putAddress(a netip.Addr) error {
	if err := d.netlink.AddrAdd(d.link, &netlink.Addr{IPNet: netipx.AddrIPNet(a)}); err != nil {
		return fmt.Errorf("giving %s the address %v: %w", d.place.Name, a, err)
	}
	return nil
}

func (d *device) dropAddress(a netip.Addr) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.address = netip.Addr{}
	err := d.netlink.AddrDel(d.link, &netlink.Addr{IPNet: netipx.AddrIPNet(a)})
	if err != nil && !errors.Is(err, unix.EADDRNOTAVAIL) {
		return fmt.Errorf("taking the address %v from %s: %w", a, d.place.Name, err)
	}
	return nil
}

func (d *device) routeTo(prefix netip.Prefix) *netlink.Route {
	return &netlink.Route{LinkIndex: d.link.Attrs().Index, Scope: netlink.SCOPE_LINK, Dst: netipx.PrefixIPNet(prefix.Masked())}
}

func (d *device) putRoute(prefix netip.Prefix) error {
	if err := d.netlink.RouteAdd(d.routeTo(prefix)); err != nil {
		return fmt.Errorf("routing %v to %s (--netns keeps it apart from this machine's routes): %w", prefix, d.place.Name, err)
	}
	return nil
}

// refuseTaken fails if the machine has a route for one of the prefixes. The kernel objects only to one of the same metric.
func (d *device) refuseTaken(prefixes []netip.Prefix) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	routes, err := d.netlink.RouteList(nil, netlink.FAMILY_V4)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return err
	}
	for _, r := range routes {
		taken := func(prefix netip.Prefix) bool { return prefix.Masked() == destination(r) }
		if r.LinkIndex != d.link.Attrs().Index && r.Type == unix.RTN_UNICAST && slices.ContainsFunc(prefixes, taken) {
			return fmt.Errorf("routing %v to %s: this machine has that route already (--netns keeps them apart)", destination(r), d.place.Name)
		}
	}
	return nil
}

// route sends the prefixes into the interface, in place of those before. It fails if the traffic to the
// federation's own nodes would then go round in a circle.
func (d *device) route(prefixes []netip.Prefix, t *federation.Topology) error {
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
		if err := d.netlink.RouteDel(d.routeTo(prefix)); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("taking the route to %v from %s: %w", prefix, d.place.Name, err)
		}
	}
	if d.place.Namespace != "" {
		return nil
	}
	for _, node := range t.Nodes() {
		address := t.Node(node).Address.Addr()
		// An error means that no route leads there, so none of ours does.
		if routes, err := d.netlink.RouteGet(address.AsSlice()); err == nil && routes[0].LinkIndex == d.link.Attrs().Index {
			return fmt.Errorf("the routes of %s would swallow the way to %s at %v; add a route to it first, or use --netns", d.place.Name, t.NodeName(node), address)
		}
	}
	return nil
}

// pools returns the addresses that phones can have, but for those of some ground cores.
func pools(t *federation.Topology, but ...session.CoreID) *netipx.IPSetBuilder {
	var set netipx.IPSetBuilder
	for _, id := range t.Grounds {
		if slices.Contains(but, id) {
			continue
		}
		pool := t.Core(id).Pool
		last := session.AddressOf(pool.First) + session.Address(pool.Size-1)
		set.AddRange(netipx.IPRangeFrom(pool.First, last.Addr()))
	}
	return &set
}

func prefixes(builder *netipx.IPSetBuilder) []netip.Prefix { return built(builder).Prefixes() }

func built(builder *netipx.IPSetBuilder) *netipx.IPSet {
	set, _ := builder.IPSet() // fails only for an invalid range, which neither a checked topology nor the kernel holds
	return set
}
