package session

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

// Held is a session as a serving core holds it.
type Held struct {
	Phase Phase
	Context
	Ticket     Ticket  // of this epoch; while Staged, only its lock
	Digest     Tag     // of Ticket
	Source     ShardID // that is to release it to this core, if any
	Grant      Grant
	NextTicket Ticket // of Grant; zero in a release that leaves the decision to the home
	Carrier    uint8  // the replica that passed on the phone's request for the release
	Reported   bool   // the release, to the home
	Spare      *Held  // a later, dormant grant to this same core. It is shared, and so never changed.
}

// Route is what an anchor knows of a session.
type Route struct {
	ID        ID
	Address   Address
	Epoch     Epoch   // the fence
	Owner     ShardID // zero while parked
	Barred    bool
	TicketKey TicketKey
}
