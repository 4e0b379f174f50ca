package driver

import (
	"sync/atomic"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/forward"
	"baton/internal/model/session"
)

const (
	// ordersPerTurn keeps frames from waiting long behind a storm's changes.
	ordersPerTurn = 1024 / session.Slices
	// maxStrays bounds what waits for a slice, or for the mesh, after it has reached another loop. More is dropped.
	maxStrays = 1 << 14
)

// slice is one of the node's four packet paths, with all that waits for it. One loop runs it at a time.
// Other goroutines may use only its mailboxes and its atomic fields.
type slice struct {
	index  session.Slice
	runner atomic.Pointer[runner] // that runs it, or is about to
	orders mailbox[*orders]
	strays mailbox[stray]

	forwardUntil atomic.Int64 // a mono.Time
	figures      figures

	path        *forward.Path
	retired     bool
	taken       []*orders
	waiting     []*orders // those of taken that are not carried out yet
	takenStrays []stray
}

// stray is something that has reached another loop than the one that it is for.
type stray struct {
	parcel *forward.Parcel // or else it is a datagram of the mesh
	udp.Datagram
	readAt mono.Time
}

func (s *stray) at(now mono.Time) udp.Datagram {
	d := s.Datagram
	d.Waited += now.Sub(s.readAt)
	return d
}

// queue takes orders from another goroutine.
func (s *slice) queue(batches ...*orders) {
	s.orders.put(batches...)
	s.runner.Load().wake()
}

// order has the slice's loop call run.
func (s *slice) order(run func(*slice)) { s.queue(&orders{list: []order{{run: run}}}) }

// collect takes what waits. It comes before the turn's clock is read, so that nothing is handled at a time before it arose.
func (s *slice) collect() {
	if len(s.waiting) == 0 {
		s.taken = s.orders.take(s.taken)
		s.waiting = s.taken
	}
	s.takenStrays = s.strays.take(s.takenStrays)
}

// obey carries out a turn's share of the orders.
func (s *slice) obey(tap Tap) {
	for done := 0; done < ordersPerTurn && len(s.waiting) > 0; s.waiting = s.waiting[1:] {
		done += len(s.waiting[0].list)
		s.waiting[0].carryOut(s, tap)
	}
}

func (s *slice) forwards(now mono.Time) bool { return now < mono.Time(s.forwardUntil.Load()) }

func (s *slice) setForwardUntil(until mono.Time) {
	if s.retired {
		return
	}
	r := s.runner.Load()
	was := s.forwards(r.now)
	s.path.Serving.SetForwardUntil(until)
	s.forwardUntil.Store(int64(until))
	if was != s.forwards(r.now) {
		r.node.Packets.wake() // to tell the peers
	}
}

// retire stops forwarding for good, and has the control loop call saving once it has been given the slice's byte counts.
func (s *slice) retire(saving task) {
	s.setForwardUntil(0)
	s.retired = true
	s.path.Serving.SaveAll()
	r := s.runner.Load()
	r.submit(saving, r.now)
}
