package session

// Queue grades the queue of one direction of a link.
type Queue uint8

// The grades.
const (
	NoQueue    Queue = iota
	FaintQueue       // it is just more than the link's jitter
	ShortQueue       // it harms no call
	LongQueue        // it may soon be full
	FullQueue        // it loses frames, or holds them until they are too late to be heard
)

// Passage is what the mesh has measured of one direction of a link.
type Passage struct {
	Queue Queue
	// Drains says that the queue has been getting shorter, by more than jitter or a drifting delay explains.
	Drains bool
	// BytesPerS is the rate at which the sender's frames come out of the queue, or zero if that is not known.
	BytesPerS float64
}
