package tun

import (
	"errors"
	"log"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

// MendEvery is how often an interface's routes are looked at. The kernel drops them when it goes down, and tells nobody.
const MendEvery = 250 * time.Millisecond

// KeepMended puts back the address and the routes whenever the interface is up without them, until it is closed.
// It tells looked each time what is wrong with the interface, if anything.
func (d *Device) KeepMended(log *log.Logger, looked func(error)) {
	d.Mending.Go(func() { d.mendUntilClosed(log, looked) })
}

func (d *Device) mendUntilClosed(log *log.Logger, looked func(error)) {
	ticker := time.NewTicker(MendEvery)
	defer ticker.Stop()
	for trouble := ""; ; {
		select {
		case <-d.Closing:
			return
		case <-ticker.C:
		}
		mended, err := d.mend()
		switch {
		case err != nil && err.Error() != trouble:
			trouble = err.Error()
			log.Printf("%s carries nothing: %v", d.Place.Name, err)
		case err == nil && mended:
			trouble = ""
			log.Printf("%s had lost its address or routes, and has them again", d.Place.Name)
		}
		looked(err)
	}
}

func (d *Device) mend() (mended bool, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	link, err := d.Netlink.LinkByIndex(d.Link.Attrs().Index)
	if err != nil {
		return false, err
	}
	if link.Attrs().Flags&net.FlagUp == 0 {
		return false, errors.New("it is down")
	}
	// The kernel refuses what is there. A list of the machine's addresses would fail whenever another changes.
	if d.address.IsValid() {
		err := d.putAddress(d.address)
		mended = err == nil
		if !mended && !errors.Is(err, unix.EEXIST) {
			return false, err
		}
	}
	if !slices.ContainsFunc(d.routes, func(prefix netip.Prefix) bool { return !d.chosenFor(prefix) }) {
		return mended, nil
	}
	present, err := d.Netlink.RouteList(link, netlink.FAMILY_V4)
	if errors.Is(err, netlink.ErrDumpInterrupted) { // that says nothing of the interface
		return mended, nil
	}
	if err != nil {
		return mended, err
	}
	for _, prefix := range d.routes {
		if slices.ContainsFunc(present, func(r netlink.Route) bool { return Destination(r) == prefix.Masked() }) {
			continue
		}
		if err := d.putRoute(prefix); err != nil {
			return mended, err
		}
		mended = true
	}
	return mended, nil
}

// chosenFor reports whether the kernel takes the interface's route for a prefix. That proves it to be there, and spares listing all of the machine's.
func (d *Device) chosenFor(prefix netip.Prefix) bool {
	chosen, err := d.Netlink.RouteGetWithOptions(prefix.Addr().AsSlice(), &netlink.RouteGetOptions{FIBMatch: true})
	return err == nil && len(chosen) > 0 && chosen[0].LinkIndex == d.Link.Attrs().Index && Destination(chosen[0]) == prefix.Masked()
}

func Destination(r netlink.Route) netip.Prefix {
	if r.Dst == nil {
		return netip.PrefixFrom(netip.IPv4Unspecified(), 0)
	}
	prefix, _ := netipx.FromStdIPNet(r.Dst) // an invalid one equals none of ours
	return prefix
}
