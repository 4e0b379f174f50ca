package host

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
	"baton/internal/network/gossip"
	"baton/internal/tun"
)

// A gateway's routes to the pools are what draws the downlink to it: routing daemons announce them. So it has
// a route only to the pools that it can send to. A node with no peer keeps them all, since nobody could do better.

// startPatience is how long a gateway that starts waits for every ground core, before it says which it lacks.
const startPatience = 2 * time.Second

// neededFor is how long a route stays that was put back for a packet, which has to reach the kernel.
const neededFor = 100 * time.Millisecond

var errNoGround = errors.New("no ground node answers it: they are down or out of reach, or of another release or federation")

// hearing is which ground cores a gateway has lost.
type hearing struct {
	topology *federation.Topology
	lost     []session.CoreID
	alone    bool
	behind   bool // it hears the ground, and has yet to get the file in force
}

// whyNone returns why it has lost them all.
func (h *hearing) whyNone() error {
	if h.behind {
		return gossip.ErrNotCaughtUp
	}
	return errNoGround
}

func (h *hearing) none() bool { return len(h.lost) == len(h.topology.RunningGrounds) }

func (h *hearing) routes() []netip.Prefix {
	if h.alone {
		return tun.Prefixes(tun.PoolsAndDerived(h.topology))
	}
	return tun.Prefixes(tun.PoolsAndDerived(h.topology, h.lost...))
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
	lost = slices.DeleteFunc(lost, func(core session.CoreID) bool { return now < d.neededUntil[core] })
	t, was := d.topology.Load(), d.health.hearing.Load()
	behind := !d.peer.CaughtUp() && d.HearsGround(now)
	if was != nil && was.topology == t && slices.Equal(was.lost, lost) && was.behind == behind {
		return next
	}
	d.hear(&hearing{t, slices.Clone(lost), !d.HasPeers(), behind})
	return next
}

// hear puts back at once any route that the next packet may need, and leaves the rest to attract.
func (d *door) hear(h *hearing) {
	was := d.health.hearing.Swap(h)
	if was != nil && slices.ContainsFunc(was.lost, func(core session.CoreID) bool { return !slices.Contains(h.lost, core) }) {
		_, _ = d.route() // attract tries again, and reports a failure
	}
	select {
	case d.heard <- struct{}{}:
	default:
	}
}

// needRoute precedes a phone's packet. A kernel that checks reverse paths drops one whose pool has no route, after it has been billed.
// The protocol lets out only what an anchor that hears this node has sent, so the route is worth having again.
func (d *door) needRoute(now mono.Time, phone session.Address) {
	h := d.health.hearing.Load()
	if len(h.lost) == 0 {
		return
	}
	core := h.topology.AnchorOf(phone).Core()
	if i := slices.Index(h.lost, core); i >= 0 {
		d.neededUntil[core] = now.Add(neededFor)
		d.hear(&hearing{h.topology, slices.Delete(slices.Clone(h.lost), i, i+1), h.alone, h.behind})
	}
}

// route gives the interface the routes that go with the latest hearing, which it returns.
func (d *door) route() (*hearing, error) {
	d.routing.Lock()
	defer d.routing.Unlock()
	h := d.health.hearing.Load()
	return h, d.device.Route(h.routes(), h.topology)
}

// attract keeps the interface's routes in step with what the gateway hears, until the device is closed. It calls up once, when the gateway first can work.
func (d *door) attract(story *log.Logger, up func()) {
	starting, told := time.After(startPatience), ""
	for {
		select {
		case <-d.device.Closing:
			return
		case <-d.heard:
		case <-starting:
			starting = nil
		}
		h, err := d.route()
		if err != nil {
			story.Print(err)
		}
		if starting != nil && len(h.lost) > 0 {
			continue
		}
		starting = nil
		if up != nil && !h.none() {
			up()
			up = nil
		}
		switch lost := h.lostNames(); {
		case lost == told:
		case h.none():
			story.Printf("it carries nothing, since %v", h.whyNone())
		case lost != "":
			story.Printf("it carries nothing for %s, where no node answers it", lost)
		default:
			story.Print("it hears every ground core")
		}
		told = h.lostNames()
	}
}
