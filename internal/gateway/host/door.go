package host

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/gateway"
	"baton/internal/gateway/egress"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
	"baton/internal/tun"
)

const (
	// publishEvery is how old a gateway's counters may be.
	publishEvery = time.Second
	// explainEvery is how often the log names an address that phones are denied.
	explainEvery = time.Hour
)

// Health is what a running gateway says of itself. Any goroutine may read it.
type Health struct {
	way      atomic.Pointer[egress.Status]
	hearing  atomic.Pointer[hearing]
	counters atomic.Pointer[map[string]uint64]
}

// Ready returns why the gateway cannot carry its phones' packets, or nil.
func (h *Health) Ready() error {
	if s := h.way.Load(); s != nil && s.Cause != nil {
		return s.Cause
	}
	switch heard := h.hearing.Load(); {
	case heard == nil:
		return errNoGround
	case heard.behind || heard.none():
		return heard.whyNone()
	}
	return nil
}

// Counters adds the gateway's counters.
func (h *Health) Counters(into map[string]uint64) {
	if counters := h.counters.Load(); counters != nil {
		for name, n := range *counters {
			into[name] += n
		}
	}
}

// door is a running Gateway: the loop's endpoint, and the judge of what may go out.
type door struct {
	*gateway.Gateway
	config   Gateway
	loop     *tun.Loop
	health   *Health
	topology atomic.Pointer[federation.Topology] // the device's goroutine reads it too
	heard    chan struct{}                       // Health.hearing has changed

	files *gossip.Follower
	peer  *gossip.Peer
	state *gossip.State // that the Gateway has

	device      *tun.Device
	routing     sync.Mutex                   // orders the changes to its routes
	neededUntil map[session.CoreID]mono.Time // see needRoute

	egress    *egress.Egress
	forbidden table.Table[session.Address, bool] // the federation's own addresses

	unroutable, denied, prying uint64
	publishAt, explainAt       mono.Time
}

// deliver queues a phone's packet for the interface, unless it could get nowhere or must not.
func (d *door) deliver(now mono.Time, carried session.Epoch, packet []byte) {
	ip := session.Packet(packet)
	if d.forbidden.Get(ip.Destination()) {
		d.prying++
		d.loop.Filling.Refuse()
		return
	}
	phone, _ := d.topology.Load().Allocated(ip.Source())
	d.needRoute(now, phone)
	switch d.egress.Admit(now, ip) {
	case egress.Forward, egress.Deliver:
		d.loop.Deliver(now, carried, ip)
	case egress.Denied:
		d.deny(now, ip)
		d.loop.Filling.Refuse()
	case egress.Unroutable:
		d.unroutable++
		d.loop.Filling.Refuse()
	}
}

func (d *door) deny(now mono.Time, ip session.Packet) {
	d.denied++
	if now >= d.explainAt {
		d.explainAt = now.Add(explainEvery)
		d.config.Log.Printf("it drops a phone's packet for %v: private, link-local and this machine's own addresses are closed, unless a route or --reach names them", ip.Destination())
	}
}

// written follows the loop's writes to the interface.
func (d *door) written(now mono.Time, taken []bool) {
	d.egress.Written()
	d.Written(now, taken)
}

func (d *door) SendPacket(now mono.Time, ip []byte) {
	if !egress.AnswersProbe(ip) {
		d.Gateway.SendPacket(now, ip)
	}
}

// policy returns where phones may send under a federation file.
func (g Gateway) policy(t *federation.Topology) *egress.Policy {
	p := &egress.Policy{Topology: t, Routes: t.Core(g.Credentials.Node.Core()).Routes, Reach: slices.Clone(g.Reach)}
	name := func(a netip.Addr) { p.Reach = append(p.Reach, netip.PrefixFrom(a, a.BitLen())) }
	if g.Address.IsValid() {
		name(g.Address)
	}
	if g.ReachFederation {
		for _, id := range t.Nodes() {
			for _, a := range t.Node(id).Addresses() {
				name(a)
			}
		}
	}
	return p
}

func (d *door) goBy(t *federation.Topology) {
	d.topology.Store(t)
	d.forbidden = table.Table[session.Address, bool]{}
	for _, id := range t.Nodes() {
		for _, a := range t.Node(id).Addresses() {
			d.forbidden.Put(session.AddressOf(a), !d.config.ReachFederation)
		}
	}
}

func (d *door) SetTopology(t *federation.Topology) {
	d.goBy(t)
	d.egress.SetPolicy(d.config.policy(t))
	d.Gateway.SetTopology(t)
}

// followFiles gives the Gateway what the Follower has taken.
func (d *door) followFiles() {
	if s := d.files.State(); s != d.state {
		if s.Topology.Revision > d.state.Topology.Revision {
			d.config.Log.Printf("it goes by revision %d of the federation file", s.Topology.Revision)
		}
		d.state = s
		d.SetTopology(s.Topology)
		d.peer.SetState(*s)
	}
}

func (d *door) Flush(now mono.Time) mono.Time {
	d.followFiles()
	way := d.health.way.Load()
	d.SetLacks(way.Lacks)
	d.SetStranded(way.Cause != nil)
	if now >= d.publishAt {
		d.publishAt = now.Add(publishEvery)
		t := d.loop.Totals()
		counters := map[string]uint64{
			"interface_read_bytes": t.SentBytes, "interface_written_bytes": t.ReceivedBytes, "interface_writes_failed": t.FailedWrites,
			"dropped_unsendable": t.Unsendable, "dropped_no_route": d.unroutable, "dropped_denied": d.denied, "dropped_to_federation": d.prying,
		}
		d.Counters(counters)
		d.loop.Socket.Counters(counters)
		d.health.counters.Store(&counters)
	}
	return min(d.Gateway.Flush(now), d.listen(now), d.publishAt)
}

// look follows the way out, on one of the device's goroutines. down is what is wrong with the interface, if anything.
func (d *door) look(down error) {
	d.egress.Look(down)
	d.tell(d.egress.Status())
}

// tell has the packet loop, the log and /readyz follow a change in the way out.
func (d *door) tell(s *egress.Status) {
	var was error
	if before := d.health.way.Swap(s); before != nil {
		was = before.Cause
	}
	switch {
	case was == nil && s.Cause != nil:
		d.config.Log.Printf("it is not ready, and its phones go to other nodes: %v", s.Cause)
	case was != nil && s.Cause == nil:
		d.config.Log.Print("it is ready again")
	default:
		return
	}
	d.loop.Socket.Wake()
}
