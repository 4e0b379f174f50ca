package nr

import "time"

// turnedAway reports whether the UE's gNB refuses it a connection, as it does from Overload Start to Overload Stop (TS 38.413 8.7.7).
// The UE then calls again after the wait of RRCReject, which is 1 to 16 s (TS 38.331 5.3.15). An answer to a page is never refused, nor is an emergency.
func (u *UE) turnedAway(again func()) bool {
	if u.rrc != nil || u.emergency || !u.cell.overloaded {
		return false
	}
	var drawn [1]byte
	_, _ = u.network.Rand.Read(drawn[:]) // neither a seeded source nor the system's fails
	u.cell.TurnedAway++
	u.retry(time.Duration(1+drawn[0]%16)*time.Second, again)
	return true
}
