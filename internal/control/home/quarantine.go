package home

import (
	"net/netip"

	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A deleted subscriber's session stays parked, since its phone may keep the address. But a row has only one session, so that ends when
// the IMSI's next holder attaches. The address then waits here for as long as a parking lasts.

// quarantined is such an address. No session has it, and it has not been retired yet.
type quarantined struct {
	returnedAddress
	minute uint64
}

func (q *quarantined) code(c *wire.Codec) {
	q.Code(c)
	wire.Int(c, &q.minute)
}

func (as *addresses) putInQuarantine(a session.Address, lastUser session.ID) {
	as.quarantine = append(as.quarantine, quarantined{returnedAddress{a, lastUser}, as.minute})
}

// endQuarantines retires the addresses that have waited for long enough, or all at a home that is to be removed.
func (as *addresses) endQuarantines(left quota.Left, all bool) {
	for ; left.Any() && len(as.quarantine) > 0 && (all || as.quarantine[0].minute+parkedMinutes < as.minute); left.Change() {
		as.retire(as.quarantine[0].address, as.quarantine[0].lastUser)
		as.quarantine = as.quarantine[1:]
	}
}

func (as *addresses) listQuarantined() (list []netip.Addr) {
	for _, q := range as.quarantine[:min(len(as.quarantine), restingListed)] {
		list = append(list, q.address.Addr())
	}
	return list
}
