package edge

import (
	"slices"

	"baton/internal/edge/n2"
)

// A UE may leave in the middle of its rescue, and go back to an edge that has not heard of that. That edge gives it a new 5G-TMSI,
// which the rescuer does not know. So a UE that has yet to take its new key is also looked for by its MAC alone.

// maxUnclaimed bounds the MACs that one stranger costs.
const maxUnclaimed = 64

func (u *ue) awaitsNewKey() bool { return u.registered && (u.shared || u.former != nil) }

// noteUnclaimed adds an idle UE to the latest that await a new key, if it does.
func (e *Edge) noteUnclaimed(u *ue) {
	if u.awaitsNewKey() && !slices.Contains(e.unclaimed, u) {
		e.unclaimed = append(e.unclaimed[max(len(e.unclaimed)+1-maxUnclaimed, 0):], u)
	}
}

// reclaim gives a name to the one of those that verifies a message which was sent under it. Earlier messages verify no more, or one that
// still waits at another edge would bring back the name that the UE had then.
func (e *Edge) reclaim(name n2.TMSI, pdu []byte) {
	e.unclaimed = slices.DeleteFunc(e.unclaimed, func(u *ue) bool { return !u.awaitsNewKey() })
	if len(e.unclaimed) == 0 || name == 0 || e.sender(name, pdu) != nil {
		return
	}
	i := slices.IndexFunc(e.unclaimed, func(u *ue) bool { return !u.unauthenticated() && u.opensWith(pdu) }) // a null MAC names nobody
	if i < 0 {
		return
	}
	u := e.unclaimed[i]
	keys := u.verifier(pdu)
	keys.open(pdu)
	keys.uplink-- // its own count is left for the edge that acts on it
	for _, old := range u.names() {
		remove(e.byTMSI, old, u)
	}
	u.tmsi, u.formerTMSI = name, name
	e.byTMSI[name] = append(e.byTMSI[name], u)
	e.touch(u)
}
