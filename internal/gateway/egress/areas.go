package egress

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"baton/internal/tun"
)

// area is a prefix that may fare otherwise than the addresses around it.
type area struct {
	netip.Prefix
	// promising says that some route or rule may lead it out, so a firewall's mark may open it where the kernel's answer is no.
	promising bool
}

// areas is where to ask: the prefixes that the machine's routes and rules mention. It says nothing of what they do.
type areas struct {
	widest  []area // in that order
	more    bool   // there are more than mostAreas
	sources []netip.Prefix
}

const (
	mostAreas = 64
	// A machine may have a million routes. Reading them is kept to a tenth of a processor, by a rest of
	// restPerRoute for each, which is nine times what one takes.
	restPerRoute = 40 * time.Microsecond
)

// followAreas reads the areas once, and then again and again until the device is closed.
func (e *Egress) followAreas() error {
	device := e.kernel.device
	var handle *netlink.Handle
	err := device.Place.Inside(func() (err error) {
		handle, err = netlink.NewHandle(unix.NETLINK_ROUTE)
		return err
	})
	if err != nil {
		return err
	}
	routes, err := e.readAreas(handle)
	if err != nil {
		handle.Close()
		return err
	}
	device.Mending.Go(func() {
		defer handle.Close()
		for {
			select {
			case <-device.Closing:
				return
			case <-time.After(max(tun.MendEvery, time.Duration(routes)*restPerRoute)):
			}
			routes, _ = e.readAreas(handle) // after a failure the last ones stand
		}
	})
	return nil
}

func (e *Egress) readAreas(handle *netlink.Handle) (routes int, err error) {
	var (
		found  areas
		byBits [33][]area
	)
	add := func(p netip.Prefix, promising bool) {
		list := &byBits[p.Bits()]
		switch i := slices.IndexFunc(*list, func(a area) bool { return a.Prefix == p }); {
		case i >= 0:
			(*list)[i].promising = (*list)[i].promising || promising
		case len(*list) <= mostAreas && (holding(martian, p.Addr()) < 0 || holding(martian, p.Addr()) > p.Bits()):
			*list = append(*list, area{p, promising})
		}
	}
	rules, err := handle.RuleList(netlink.FAMILY_V4)
	if err != nil && !errors.Is(err, unix.EOPNOTSUPP) && !errors.Is(err, unix.EAFNOSUPPORT) { // a kernel may be built without rules
		return 0, err
	}
	for _, r := range rules {
		if r.Dst != nil {
			add(tun.Destination(netlink.Route{Dst: r.Dst}), r.Table != 0)
		}
		if r.Src != nil {
			found.sources = append(found.sources, tun.Destination(netlink.Route{Dst: r.Src}))
		}
	}
	err = handle.RouteListFilteredIter(netlink.FAMILY_V4, &netlink.Route{}, netlink.RT_FILTER_TABLE, func(r netlink.Route) bool {
		routes++
		switch link := uint32(r.LinkIndex); r.Type {
		case unix.RTN_BROADCAST:
		case unix.RTN_LOCAL:
			if e.kernel.serves(fate{toMachine, link}) {
				add(tun.Destination(r), false)
			}
		default:
			if link != e.kernel.own {
				add(tun.Destination(r), r.Type == unix.RTN_UNICAST)
			}
		}
		select {
		case <-e.kernel.device.Closing:
			return false
		default:
			return true
		}
	})
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return routes, err
	}
	found.widest = slices.Concat(byBits[:]...)
	found.more = len(found.widest) > mostAreas
	if found.more {
		found.widest = found.widest[:mostAreas]
	}
	e.areas.Store(&found)
	return routes, nil
}

// with returns the areas and some prefixes besides, the widest first.
func (a *areas) with(prefixes []netip.Prefix) []area {
	all := slices.Clone(a.widest)
	for _, p := range prefixes {
		if !slices.ContainsFunc(all, func(a area) bool { return a.Prefix == p.Masked() }) {
			all = append(all, area{Prefix: p.Masked()})
		}
	}
	slices.SortStableFunc(all, func(a, b area) int { return cmp.Compare(a.Bits(), b.Bits()) })
	return all
}
