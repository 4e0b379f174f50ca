package session

import "baton/internal/base/wire"

// SCSCF names one of the IMS's registrars: see federation.DiameterPeer.SCSCF. Zero is none.
type SCSCF uint32

// IMSState is how a subscriber stands with its S-CSCF (TS 29.228 6.5).
type IMSState uint8

// The states.
const (
	IMSUnassigned  IMSState = iota
	IMSAssigned             // an S-CSCF has challenged it, or keeps its profile while it is not registered
	IMSRegistered           //
	IMSTerminating          // the S-CSCF has yet to be told to drop it
)

// IMSRegistration is what the HSS stores of a subscriber.
type IMSRegistration struct {
	// NumberKey is the Key of the MSISDN that the S-CSCF knows it by. That outlasts the subscriber's own, until the S-CSCF has been told.
	NumberKey uint64
	SCSCF     SCSCF
	State     IMSState
}

// Assigned reports whether some S-CSCF may know the subscriber.
func (r IMSRegistration) Assigned() bool { return r.State != IMSUnassigned }

// Number returns the MSISDN of NumberKey.
func (r IMSRegistration) Number() (n MSISDN) {
	for i := range n {
		if digit := byte(r.NumberKey >> (4 * (len(n) - 1 - i)) & 0xf); digit != 0 {
			n[i] = '0' + digit - 1
		}
	}
	return n
}

// Code implements wire.Coder.
func (r *IMSRegistration) Code(c *wire.Codec) {
	wire.Int(c, &r.State)
	if r.Assigned() {
		wire.Int(c, &r.SCSCF)
		wire.Int(c, &r.NumberKey)
	}
}
