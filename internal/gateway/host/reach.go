package host

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/tun"
)

// reach follows whether a gateway's machine has its way to the data network. For each of the gateway's prefixes it needs a
// route with a carrier, as wide as any that it has had: a machine that loses its default route still has one to its neighbours.
// It judges all other addresses too, since the anchors may go by a later file than the gateway.
//
// Reading the routes can take seconds. So each reading leaves a survey, whose samples show at once a way that has been lost since.
type reach struct {
	device   *tun.Device
	pools    []netip.Prefix
	prefixes func() []netip.Prefix
	tell     func(*stranding) // nil if the machine reaches every address
	outdated chan struct{}    // a sample has had another answer

	mu      sync.Mutex
	widest  map[netip.Prefix]int // the length of the shortest route that each has had
	down    error                // what is wrong with the interface itself
	survey  *survey
	failed  []bool // of its samples and then of its needs, when verdict was reached
	verdict *stranding
}

// stranding is why a gateway cannot do its work, which is nil if it lacks only some addresses, and what it can still reach.
type stranding struct {
	cause error
	lacks []peer.Stretch // it would not be ready for a prefix within one of these
	left  *netipx.IPSet
}

// unready reports whether the gateway's phones should go to other nodes. s may be nil.
func (s *stranding) unready() bool { return s != nil && s.cause != nil }

// restPerReading keeps the reading of many routes to a tenth of a processor.
const restPerReading = 9

// start reads the routes once, and then again and again until the device is closed.
func (r *reach) start() error {
	handle, err := handleIn(r.device.Place.Namespace)
	if err != nil {
		return err
	}
	r.widest, r.outdated = map[netip.Prefix]int{}, make(chan struct{}, 1)
	rest, err := r.read(handle)
	if err != nil {
		handle.Close()
		return fmt.Errorf("reading this machine's routes: %w", err)
	}
	r.device.Mending.Go(func() {
		defer handle.Close()
		for {
			select {
			case <-r.device.Closing:
				return
			case <-time.After(rest):
			case <-r.outdated:
			}
			rest, _ = r.read(handle) // one that fails says nothing of the way, and the last survey stands
		}
	})
	return nil
}

func handleIn(namespace string) (*netlink.Handle, error) {
	if namespace == "" {
		return netlink.NewHandle(unix.NETLINK_ROUTE)
	}
	ns, err := netns.GetFromName(namespace)
	if err != nil {
		return nil, err
	}
	handle, err := netlink.NewHandleAt(ns, unix.NETLINK_ROUTE)
	return handle, errors.Join(err, ns.Close())
}

func (r *reach) read(handle *netlink.Handle) (rest time.Duration, err error) {
	began := time.Now()
	k, err := readRouting(handle, r.device, r.pools)
	if err != nil {
		return tun.MendEvery, err
	}
	s := k.survey(r.prefixes())
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range s.needs {
		widest, had := r.widest[n.prefix]
		switch {
		case n.deadCovers:
			widest = n.prefix.Bits()
		case !had:
			widest = noRoute - 1
		}
		r.widest[n.prefix] = min(widest, n.live)
	}
	r.survey, r.failed = s, nil
	r.judge()
	// A small table is read in a moment, unless the machine is busy, and that is no reason to wait.
	return max(tun.MendEvery, restPerReading*min(time.Since(began), time.Duration(len(k.routes))*mostPerRoute)), nil
}

// mostPerRoute is several times what a route takes to read and survey.
const mostPerRoute = 20 * time.Microsecond

// look puts the samples to the kernel. down is what is wrong with the interface itself, if anything.
func (r *reach) look(down error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.down = down
	r.judge()
}

func (r *reach) judge() {
	if r.down != nil {
		r.tell(&stranding{fmt.Errorf("%s: %w", r.device.Place.Name, r.down), lacking(nil), &netipx.IPSet{}})
		return
	}
	failed := []bool{}
	for _, p := range r.survey.samples {
		failed = append(failed, r.fails(p))
	}
	for _, n := range r.survey.needs {
		failed = append(failed, n.live > r.widest[n.prefix] || r.fails(n.whole))
	}
	first, changed := r.failed == nil, !slices.Equal(failed, r.failed)
	if first || changed {
		r.failed, r.verdict = failed, r.survey.verdict(failed)
	}
	if r.tell(r.verdict); changed && !first && len(r.outdated) == 0 {
		r.outdated <- struct{}{}
	}
}

// fails asks at both ends, since a route that is newer than the survey may have taken one.
func (r *reach) fails(p sample) bool {
	lost := func(to netip.Addr) bool {
		dead, err := r.device.RouteFor(to, r.pools)
		return dead || leadsNowhere(err) && !r.survey.trusted.Contains(to)
	}
	return len(p) > 0 && lost(p[0].From()) && lost(p[len(p)-1].To())
}

func (s *survey) verdict(failed []bool) *stranding {
	var set netipx.IPSetBuilder
	set.AddSet(s.ways)
	for i, p := range s.samples {
		for j := 0; failed[i] && j < len(p); j++ {
			set.RemoveRange(p[j])
		}
	}
	v := &stranding{lacks: lacking(tun.Built(&set))}
	for i, n := range s.needs {
		if failed[len(s.samples)+i] {
			v.cause = errors.Join(v.cause, fmt.Errorf("this machine has no route to %v, or that route's link has no carrier, or it forwards no phone's packet there (see net.ipv4.ip_forward and `ip rule`)", n.prefix))
		}
	}
	for _, address := range s.own {
		set.AddPrefix(address)
	}
	if v.left = tun.Built(&set); v.cause == nil && len(v.lacks) == 0 {
		return nil
	}
	return v
}

// lacking returns the first stretches that are not among the ways, as many as a gateway reports.
func lacking(ways *netipx.IPSet) (stretches []peer.Stretch) {
	var set netipx.IPSetBuilder
	set.AddPrefix(everywhere)
	set.RemoveSet(ways)
	ranges := tun.Built(&set).Ranges()
	for _, r := range ranges[:min(len(ranges), peer.MaxStretches)] {
		stretches = append(stretches, peer.Stretch{First: session.AddressOf(r.From()), Last: session.AddressOf(r.To())})
	}
	return stretches
}
