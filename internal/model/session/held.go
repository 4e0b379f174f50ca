package session

import "cmp"

// Phase is where a session stands at one core. Within an epoch it only moves forward.
type Phase uint8

// The phases.
const (
	Staged      Phase = iota // a dormant grant
	Serving                  // the owner
	Released                 // to Grant
	Surrendered              // to nobody
)

func (p Phase) String() string { return [...]string{"staged", "serving", "released", "surrendered"}[p] }

// Held is a session as a serving core holds it. The log's state and the packet path share one,
// on different goroutines. So none is written once it has been handed on: a change is made to a Clone.
type Held struct {
	Phase    Phase
	Carrier  uint8   // the replica that passed on the phone's request for the release
	Reported bool    // the release, to the home
	Source   ShardID // that is to release it to this core, if any
	Home     ShardID // whose lease it is served under, unless this is zero: see Lessor
	Context
	Ticket     Ticket // of this epoch; while Staged, only its lock
	Digest     Tag    // of Ticket
	Grant      Grant
	NextTicket Ticket // of Grant; zero in a release that leaves the decision to the home
	Spare      *Held  // a later, dormant grant to this same core
}

// Lessor returns the home whose lease the session is served under.
func (h *Held) Lessor() ShardID { return cmp.Or(h.Home, h.ID.Home()) }

// Clone returns a copy that may be written.
func (h *Held) Clone() *Held { return new(*h) }

// Route is what an anchor knows of a session.
type Route struct {
	ID        ID
	Address   Address
	Epoch     Epoch   // the fence
	Owner     ShardID // zero while parked
	Barred    bool
	TicketKey TicketKey
}

// Yields reports whether a route gives way to that epoch and owner. The fence never falls, and an epoch that is parked stays so.
func (r *Route) Yields(e Epoch, owner ShardID) bool { return e > r.Epoch || e == r.Epoch && owner == 0 }
