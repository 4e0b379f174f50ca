package egress

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"baton/internal/tun"
)

// kernel answers questions about a packet's way through the namespace of the gateway's interface. Any goroutine may ask.
type kernel struct {
	device *tun.Device
	own    uint32 // the interface's index
	trap   *trap

	mu     sync.Mutex // guards the trap's reports of probes, and what follows
	routes *socket
	probed uint16 // the IP identification of the last probe
	// lagged says that a probe has been reported after its write had returned. So the machine queues packets on their
	// way, as with receive packet steering, and a probe that is not reported at once proves nothing.
	lagged bool
}

func openKernel(device *tun.Device) (*kernel, error) {
	k := &kernel{device: device, own: uint32(device.Link.Attrs().Index)}
	err := device.Place.Inside(func() (err error) {
		k.routes, err = openSocket(unix.NETLINK_ROUTE)
		if err != nil {
			return err
		}
		k.trap, err = openTrap(device.Place.Name, k.own)
		if err != nil {
			return errors.Join(fmt.Errorf("setting up its table of nftables, for which the kernel needs nf_tables, nft_log, nft_limit and nfnetlink_log: %w", err), k.routes.close())
		}
		return nil
	})
	return k, err
}

func (k *kernel) close() error { return errors.Join(k.trap.close(), k.routes.close()) }

// probe gives the kernel the headers of a packet, as if a phone had sent them, and returns the packet's fate and the flow as it
// was then, after any translation. The trap takes the probe before it can leave or be delivered. One that never gets there is filtered.
func (k *kernel) probe(ip []byte) (fate, flowKey) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.probed++
	k.device.Inject(probeFor(ip, k.probed))
	return k.reported()
}

// reported reads the trap's reports of probes, and returns that of the last one.
func (k *kernel) reported() (fate, flowKey) {
	f, as := fate{outcome: filtered}, flowKey{}
	for s := range sightings(k.trap.probes) {
		if be.Uint16(s.packet[idAt:]) != k.probed {
			k.lagged = true
			continue
		}
		f, as = k.fateOf(s), keyOf(s.packet)
	}
	return f, as
}

func (k *kernel) fateOf(s sighting) fate {
	switch s.link {
	case 0:
		return fate{outcome: toMachine}
	case k.own:
		return fate{backToPhones, s.link}
	}
	if _, running := k.routes.link(s.link); !running {
		return fate{noCarrier, s.link}
	}
	return fate{out, s.link}
}

// lags reports whether any probe has been reported late.
func (k *kernel) lags() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.probed++ // so that whatever is reported now is late
	k.reported()
	return k.lagged
}
