package tunnel

import (
	"errors"
	"log"
	"net/netip"
	"slices"
	"strings"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// A gateway's routes to the pools are what draws the downlink to it: routing daemons announce them. So it has
// a route only to the pools that it can send to. A node with no peer keeps them all, since nobody could do better.

// startPatience is how long a gateway that starts waits for every ground core, before it says which it lacks.
const startPatience = 2 * time.Second

var errNoGround = errors.New("no ground node answers it: they are down or out of reach, or of another release or federation")

// hearing is which ground cores a gateway has lost.
type hearing struct {
	topology *federation.Topology
	lost     []session.CoreID
	alone    bool
}

func (h *hearing) none() bool { return len(h.lost) == len(h.topology.Grounds) }

func (h *hearing) routes() []netip.Prefix {
	if h.alone {
		return prefixes(pools(h.topology))
	}
	return prefixes(pools(h.topology, h.lost...))
}

func (h *hearing) lostNames() string {
	var names []string
	for _, core := range h.lost {
		names = append(names, h.topology.Core(core).Name)
	}
	return strings.Join(names, ", ")
}

// listen tells attract of any change, and returns when to call it again.
func (d *door) listen(now mono.Time) mono.Time {
	lost, next := d.CutOffFrom(now)
	if t, was := d.topology.Load(), d.health.hearing.Load(); was == nil || was.topology != t || !slices.Equal(was.lost, lost) {
		d.health.hearing.Store(&hearing{t, slices.Clone(lost), !d.HasPeers()})
		select {
		case d.heard <- struct{}{}:
		default:
		}
	}
	return next
}

// attract keeps the interface's routes in step with what the gateway hears, until the device is closed. It calls up once, when the gateway first can work.
func (d *door) attract(device *device, story *log.Logger, up func()) {
	starting, told := time.After(startPatience), ""
	for {
		select {
		case <-device.closing:
			return
		case <-d.heard:
		case <-starting:
			starting = nil
		}
		h := d.health.hearing.Load()
		if err := device.route(h.routes(), h.topology); err != nil {
			story.Print(err)
		}
		if starting != nil && len(h.lost) > 0 {
			continue
		}
		if starting = nil; up != nil && !h.none() {
			up()
			up = nil
		}
		switch lost := h.lostNames(); {
		case lost == told:
		case h.none():
			story.Printf("it carries nothing, since %v", errNoGround)
		case lost != "":
			story.Printf("it carries nothing for %s, where no node answers it", lost)
		default:
			story.Print("it hears every ground core")
		}
		told = h.lostNames()
	}
}
