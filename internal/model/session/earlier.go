package session

// A phone's counts run on across a handover, and its new core may reach the home before the old one does. So the phone also reports
// where each count stood when it left an epoch, ahead of the count itself. The home books the rise up to there to that epoch's owner.

const (
	// earlierKind is set in the Kind of such a reading.
	earlierKind CountKind = 1 << 6
	// Its Receiver is the count's own, which is mostly zero, followed by so many bits of the epoch.
	epochBits = 16
)

// EpochBits is enough of an epoch to tell it from a session's other recent ones.
type EpochBits uint16

// runsOn reports whether the phone itself adds to counts of that kind, under one epoch after another.
func (k CountKind) runsOn() bool { return k == Received || k == SentToPhones || k == TakenByPhones }

// IsEarlier reports whether counts of that kind come from AsOf.
func (k CountKind) IsEarlier() bool { return k&earlierKind != 0 && (k &^ earlierKind).runsOn() }

// AsOf returns a count which says that n was the reading at the end of an epoch. It reports false if n can have none.
func (n Count) AsOf(e Epoch) (Count, bool) {
	possible := n.Kind.runsOn() && n.Receiver>>(64-epochBits) == 0
	n.Kind |= earlierKind
	n.Receiver = n.Receiver<<epochBits | uint64(EpochBits(e))
	return n, possible
}

// Earlier is the inverse of AsOf.
func (n Count) Earlier() (Count, EpochBits) {
	e := EpochBits(n.Receiver)
	n.Kind &^= earlierKind
	n.Receiver >>= epochBits
	return n, e
}
