package addresses

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Calls are silent from the loss of a carrier until the takeover, so the interfaces' flags are read every carrierEvery. That takes no lock.
	carrierEvery = 10 * time.Millisecond
	// Their addresses are read every subnetEvery.
	subnetEvery = 200 * time.Millisecond
)

// watch keeps lame up to date. `ifdown` deletes a VLAN, a bond or a bridge, and no socket of the old one hears the one that `ifup` makes.
func (l *link) watch(replaced func()) {
	var misplaced string
	look := func() {
		lame := l.carrierFault()
		if lame == "" {
			lame = misplaced
		}
		l.lame.Store(&lame)
	}
	look()
	stop, stopped := make(chan struct{}), make(chan struct{})
	l.stopWatching = func() {
		close(stop)
		<-stopped
	}
	go func() {
		defer close(stopped)
		carrier, subnet := time.NewTicker(carrierEvery), time.NewTicker(subnetEvery)
		defer carrier.Stop()
		defer subnet.Stop()
		for isReplaced := false; ; look() {
			select {
			case <-stop:
				return
			case <-carrier.C:
			case <-subnet.C:
				if misplaced, isReplaced = l.subnetFault(); isReplaced && replaced != nil {
					replaced()
				}
			}
		}
	}()
}

func (l *link) carrierFault() string {
	for _, f := range l.floating {
		request, _ := unix.NewIfreq("") // that name fits
		request.SetUint32(uint32(f.device.Index))
		if unix.IoctlIfreq(l.forwarder, unix.SIOCGIFNAME, request) != nil || unix.IoctlIfreq(l.forwarder, unix.SIOCGIFFLAGS, request) != nil {
			return f.device.Name + " has been deleted"
		}
		if request.Uint16()&unix.IFF_RUNNING == 0 {
			return f.device.Name + " has no carrier"
		}
	}
	return ""
}

// subnetFault also reports whether each address has an interface, and one of those is new.
func (l *link) subnetFault() (fault string, isReplaced bool) {
	for _, f := range l.floating {
		switch device, err := l.deviceOf(f.address); {
		case !f.onLink:
		case err != nil: // such as that an interface has gone just now
			return "", false
		case device == nil:
			return fmt.Sprintf("no interface is on the link of %v", f.address), false
		case device.Index != f.device.Index || device.Name != f.device.Name:
			fault, isReplaced = f.device.Name+" has been replaced", true
		}
	}
	return fault, isReplaced
}
