package billing

const (
	// notableArrears covers a minute's lease at 500 Mbit/s.
	notableArrears = 4 << 30
	// RecordWeight is what a submitted record counts for, so that 65,536 of them are notable.
	RecordWeight = 64 << 10
)

// Arrears is the bytes that former owners have added to a subscriber's bill, less those that an owner has added since.
//
// It limits nothing: a core that was cut off reports after it has lost the session, maybe days after, and must be
// believed. But an honest core's usage comes late only now and then, so this shows the operator one that may be lying.
type Arrears uint64

// Note follows the billing of some bytes.
func (a *Arrears) Note(bytes uint64, byOwner bool) {
	if byOwner {
		*a -= min(*a, Arrears(bytes))
	} else {
		*a = min(*a+Arrears(bytes), MaxCount)
	}
}

// Notable reports whether the operator should be told.
func (a Arrears) Notable() bool { return a >= notableArrears }
