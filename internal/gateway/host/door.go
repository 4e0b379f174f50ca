package host

import (
	"log"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/gateway"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/tun"
)

// publishEvery is how old a gateway's counters may be.
const publishEvery = time.Second

// Health is what a running gateway says of itself. Any goroutine may read it.
type Health struct {
	stranded atomic.Pointer[stranding]
	hearing  atomic.Pointer[hearing]
	counters atomic.Pointer[map[string]uint64]
}

// Ready returns why the gateway cannot carry its phones' packets, or nil.
func (h *Health) Ready() error {
	if s := h.stranded.Load(); s.unready() {
		return s.cause
	}
	if heard := h.hearing.Load(); heard == nil || heard.none() {
		return errNoGround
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
	loop     *tun.Loop
	health   *Health
	topology atomic.Pointer[federation.Topology] // the device's goroutine reads it too
	heard    chan struct{}                       // Health.hearing has changed

	device      *tun.Device
	routing     sync.Mutex                   // orders the changes to its routes
	neededUntil map[session.CoreID]mono.Time // see needRoute

	stranded  *stranding // as the protocol was last told
	open      bool       // to the federation's own addresses
	forbidden table.Table[session.Address, bool]

	unroutable, prying uint64
	publishAt          mono.Time
}

// deliver queues a phone's packet for the interface, unless it could get nowhere or must not.
func (d *door) deliver(now mono.Time, carried session.Epoch, ip []byte) {
	switch to := session.Packet(ip).Destination(); {
	case d.forbidden.Get(to):
		d.prying++
		d.loop.Filling.Refuse()
	case d.stranded != nil && !d.stranded.left.Contains(to.Addr()):
		d.unroutable++
		d.loop.Filling.Refuse()
	default:
		d.needRoute(now, session.Packet(ip).Source())
		d.loop.Deliver(now, carried, ip)
	}
}

func (d *door) goBy(t *federation.Topology) {
	d.topology.Store(t)
	d.forbidden = table.Table[session.Address, bool]{}
	for _, id := range t.Nodes() {
		for _, a := range t.Node(id).Addresses() {
			d.forbidden.Put(session.AddressOf(a), !d.open)
		}
	}
}

func (d *door) SetTopology(t *federation.Topology) {
	d.goBy(t)
	d.Gateway.SetTopology(t)
}

func (d *door) Flush(now mono.Time) mono.Time {
	if d.stranded = d.health.stranded.Load(); d.stranded == nil {
		d.SetLacks(nil)
	} else {
		d.SetLacks(d.stranded.lacks)
	}
	d.SetStranded(d.stranded.unready())
	if now >= d.publishAt {
		d.publishAt = now.Add(publishEvery)
		t := d.loop.Totals()
		counters := map[string]uint64{
			"interface_read_bytes": t.SentBytes, "interface_written_bytes": t.ReceivedBytes, "interface_writes_failed": t.FailedWrites,
			"dropped_unsendable": t.Unsendable, "dropped_no_route": d.unroutable, "dropped_to_federation": d.prying,
		}
		d.Counters(counters)
		d.loop.Socket.Counters(counters)
		d.health.counters.Store(&counters)
	}
	return min(d.Gateway.Flush(now), d.listen(now), d.publishAt)
}

// looked takes what reach has found of the way out, on one of the device's goroutines.
func (d *door) looked(s *stranding, story *log.Logger) {
	was := d.health.stranded.Swap(s)
	switch {
	case !was.unready() && s.unready():
		story.Printf("it is not ready, and its phones go to other nodes: %v", s.cause)
	case was.unready() && !s.unready():
		story.Print("it is ready again")
	default:
		return
	}
	d.loop.Socket.Wake()
}
