package billing

import "baton/internal/model/session"

const (
	// MaxArrears covers a minute's lease at 200 Mbit/s, counted by both the phone and its replicas.
	MaxArrears = 4 << 30
	// recordWeight is what a submitted record counts for, which allows 65,536 of them.
	recordWeight = 64 << 10
)

// Arrears is the bytes that former owners have added to a bill, less those that an owner has added since.
//
// A core that was cut off reports after it has lost the session, maybe days after, and must be believed. But
// its warrant never expires, so the arrears are limited: all former owners together can bill no more than
// MaxArrears beyond what owners bill. An honest core's usage comes late only now and then, and stays far below that.
type Arrears uint64

// Admit returns how many of some more bytes may be billed.
func (a *Arrears) Admit(bytes uint64, byOwner bool) uint64 {
	if byOwner {
		*a -= min(*a, Arrears(bytes))
		return bytes
	}
	bytes = min(bytes, uint64(MaxArrears-*a))
	*a += Arrears(bytes)
	return bytes
}

// AdmitRecord reports whether a whole record may be billed.
func (a *Arrears) AdmitRecord(u *session.Usage, byOwner bool) bool {
	if u.UplinkBytes > MaxCount || u.DownlinkBytes > MaxCount {
		return false
	}
	weight := max(u.UplinkBytes+u.DownlinkBytes, recordWeight)
	if !byOwner && weight > uint64(MaxArrears-*a) {
		return false
	}
	a.Admit(weight, byOwner)
	return true
}
