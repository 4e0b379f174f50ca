package nr

// Event is something that has happened to a UE. Its fields already show the outcome.
type Event int

// The events.
const (
	SessionAccepted Event = iota // it has an Address
	SessionDenied                // its session was rejected or released, for SMCause
	Rejected                     // its registration or service request was, for MMCause
	Dismissed                    // the network has deregistered it
	Accepted                     // its registration or service request was
	PageAnswered                 // the same, for a request that a page caused. It follows Accepted.
	Commanded                    // it has left its gNB in a handover
	HandedOver                   // it has reached the target
)

func (u *UE) report(e Event) {
	if u.OnEvent != nil {
		u.OnEvent(e)
	}
}
