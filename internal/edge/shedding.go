package edge

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
)

// A call outlives the loss of most of its frames, and not a silence. A queue that stands is worse than lost frames, since every step
// of a handover waits in it. So an edge that is behind drops the packets that have waited, unread, and its host halves that patience
// until the queue is short. budget.go ends calls only if that lasts.
//
//	a stale packet of                    is carried
//	an emergency call                    always
//	a call that is being handed over     within twice the unhalved patience
//	a call from another UE              the same
//	a senior call                        within twice the patience, or four times while those are outnumbered
//	any call                             once in carriesEvery, but a junior one only within the unhalved patience while there is a ceiling
//	any other UE                         once in carryEvery, within the unhalved patience
const (
	carryEvery = 100 * time.Millisecond
	// A frame that goes to a replica which has just died is not repeated. So senior calls have more, once the others are being refused.
	// So has a call between two UEs, which waits at an edge twice, and is silent for both their handovers.
	carryOftenEvery = 40 * time.Millisecond
	// While a call is due a frame, one of its other records is read in nextReadAfter. Those never keep a frame out: it may be the only one of a pause.
	nextReadAfter  = 15 * time.Millisecond
	seniorPatience = 2
	// UselessAfter is too long a wait for the packets of any call.
	UselessAfter = time.Second
)

// rank is which packets go first.
type rank uint8

const (
	refused rank = iota
	junior
	senior
	fragile // it has silences of another cause too
)

// shedding is what a lane needs for that.
type shedding struct {
	haste            int           // how often the patience is halved
	waited, patience time.Duration // of the stale datagram that is being read
}

// SetHaste has the edge halve the patience that it is given so many times, and likewise the signalling of a turn.
func (s *Lanes) SetHaste(haste int) {
	for _, l := range s.lanes {
		l.shedding.haste = haste
		l.proxy.SetHaste(haste)
	}
}

// rankOf is for a UE that is in a call.
func (e *Edge) rankOf(u *ue) rank {
	switch {
	case u.departure != nil && u.departure.began != 0:
		return fragile
	case e.isSenior(u):
		return senior
	}
	return junior
}

// rankOfDownlink keeps a call between two UEs from being thinned twice, which could double its silences.
func (e *Edge) rankOfDownlink(u *ue) rank {
	if e.callsUE(u) {
		return fragile
	}
	return e.rankOf(u)
}

func (e *Edge) callsUE(u *ue) bool { return e.topology.AnchorOf(u.voice.peer) != 0 }

func (e *Edge) carriesEvery(u *ue, r rank) time.Duration {
	if r == senior && e.budget.calls != 0 || u.voice.inCall && e.callsUE(u) {
		return carryOftenEvery
	}
	return carryEvery
}

func (e *Edge) isLate(waited, patience time.Duration) bool {
	return waited > patience>>e.shedding.haste
}

// outlasts reports whether every packet of a rank is carried after such a wait.
func (e *Edge) outlasts(r rank, waited, patience time.Duration) bool {
	switch r {
	case fragile:
		return !e.budget.swamps(waited, patience)
	case senior:
		return !e.budget.swamps(waited, patience>>e.shedding.haste)
	default:
		return !e.isLate(waited, patience)
	}
}

// swamps reports whether a wait is too long for the senior calls' packets too.
func (b *budget) swamps(waited, patience time.Duration) bool {
	if waited >= UselessAfter {
		return true
	}
	if b.outnumbered {
		waited /= seniorPatience
	}
	return waited/seniorPatience >= patience
}

// spares reports whether a stale packet is carried all the same. carriedAt is when the UE's last was, in that direction.
func (e *Edge) spares(u *ue, r rank, carriedAt mono.Time, waited, patience time.Duration) bool {
	isDue := e.now.Sub(carriedAt) >= e.carriesEvery(u, r)
	if !u.voice.inCall {
		return waited <= patience && (isDue || u.inHandover())
	}
	if r == junior && e.budget.ceiling != 0 && waited > patience { // even that much would keep the senior calls waiting
		return false
	}
	return isDue && waited < UselessAfter || e.outlasts(r, waited, patience)
}

// sparesUplink lets the first frame of a call through, which is then admitted or refused.
func (e *Edge) sparesUplink(c *connection, d *udp.Datagram, patience time.Duration) bool {
	switch u, waited := c.ue, d.Waited; {
	case u == nil:
		return waited <= patience
	case u.voice.inCall:
		return e.spares(u, e.rankOf(u), u.voice.spoke, waited, patience)
	default:
		m, _ := gtpu.Parse(d.Data)
		return isVoice(m.Payload) && waited < UselessAfter || e.spares(u, junior, u.voice.sparedUp, waited, patience)
	}
}

// thinUplink follows a stale packet, whether it was spared or not.
func (e *Edge) thinUplink(u *ue, teid n2.TEID) {
	if v := &u.voice; v.inCall && !e.isEmergencyCall(u, v.peer) {
		r := e.rankOf(u)
		e.shutUplink(teid, doorNote{v.spoke.Add(e.carriesEvery(u, r)), v.peer, r})
	}
}

// sparesDownlink reports whether a stale packet for a phone is to be read. A few of a refused call's are, or its gateway would never be told.
func (e *Edge) sparesDownlink(slot int, isFrame bool) (spared bool) {
	s := &e.shedding
	if slot >= len(e.receivers) || e.receivers[slot] == nil {
		return s.waited <= s.patience
	}
	u := e.receivers[slot]
	switch v := &u.voice; {
	case e.isRefused(u):
		spared = e.now.Sub(max(v.toldAt, v.sparedDown)) >= retellAfter
		e.shutDownlink(u, doorNote{until: e.now.Add(carryEvery), rank: refused})
	case v.inCall:
		r := e.rankOfDownlink(u)
		lastAt := v.listened
		if !isFrame {
			lastAt = max(lastAt, v.sparedDown.Add(nextReadAfter-e.carriesEvery(u, r)))
		}
		if spared = e.spares(u, r, lastAt, s.waited, s.patience); !spared {
			e.shutDownlink(u, doorNote{until: v.listened.Add(e.carriesEvery(u, r)), rank: r})
		}
	default:
		spared = e.spares(u, junior, v.sparedDown, s.waited, s.patience)
	}
	if spared {
		u.voice.sparedDown = e.now
	}
	return spared
}

// thinDownlink follows the delivery of a frame, within the proxy.
func (e *Edge) thinDownlink(u *ue) {
	if u.voice.sparedDown == e.now && u.voice.inCall {
		r := e.rankOfDownlink(u)
		e.shutDownlink(u, doorNote{until: e.now.Add(e.carriesEvery(u, r)), rank: r})
	}
}
