package edge

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
)

// An edge that has to drop stale packets spares the calls that it had before the shortage, for as long as it can. If that lasts, it keeps to a budget of calls, as a shard does.
// It ends its newest calls, and refuses those that begin or arrive while it has no room. Their UEs keep their sessions and
// their data, and each call tries again about 2 s later. An emergency call is never refused.
//
// A refused call's uplink is dropped here. Its downlink is stopped at its gateway, so that it costs the edge nothing.
const (
	measureOver = 100 * time.Millisecond
	// A host that stalls drops packets too, so a shortage counts only after shortFor measures.
	shortFor = 8
	// That haste is for the sake of senior calls. If none is senior, or nearly all are, they share the loss for sharedFor measures: a call outlives lost frames.
	sharedFor = 30
	// Under lightPercent of lost packets is better than an ended call for as long as a storm lasts, which is lightFor measures.
	lightPercent = 30
	lightFor     = 100
	// No call outlives the loss of totalPercent.
	totalPercent = 90
	// A new budget is keptPercent of what the edge has just carried.
	keptPercent = 90
	// Calls from before it are ended too only if their own packets have been dropped in swampedFor measures.
	swampedFor = 3
	// packetsPercent is how much of the loop's time the packets of a full budget take. Sending them and signalling need the rest.
	packetsPercent = 60
	// A budget rises by at most risePercent in a measure, and ends once no call has been refused for budgetLasts.
	// It does not rise while signalling has waited signallingLags.
	risePercent    = 3
	signallingLags = 250 * time.Millisecond
	budgetLasts    = 10 * time.Second
	// The calls that began within surgeTakes before a shortage, or earlier in the same surge, are taken for its cause.
	// The others' packets may wait seniorPatience times as long.
	surgeTakes     = 2 * time.Second
	seniorPatience = 2
	// A call has a frame each way in every carryEvery, though that is stale.
	carryEvery = 100 * time.Millisecond
	// UselessAfter is too long a wait for the packets of any call.
	UselessAfter = time.Second
	// While they send under one part in outnumberedBy of the uplink, to drop theirs would cure nothing. They then wait twice as long again, and none is ended.
	outnumberedBy = 4
	framesPerS    = 50
	// refuseEvery is how often a refused call's gateway is told, while its voice keeps coming.
	refuseEvery = 80 * time.Millisecond
	renewEvery  = triage.RedialAfter * 3 / 4 // while its uplink does
	retellAfter = 5 * refuseEvery            // if it comes stale
)

// budget is how many calls the edge has time for.
type budget struct {
	calls            int // or zero for any number
	elsewhere        int // how many calls the edge's other lanes had when they last met
	refusedAt        mono.Time
	surgedAt         mono.Time     // calls from then and before are senior
	waited, patience time.Duration // of the stale datagram that is being read
	outnumbered      bool          // the senior calls were, when packets were last dropped
	untold           []refusedCall // whose gateways are told in the next Flush

	since    mono.Time
	current  load // since then
	shortage load // of the measures that have dropped packets
	short    int  // how many more of those than of others there have lately been
}

type refusedCall struct {
	ue  *ue
	far session.Address
}

// load is what packets have cost over some time.
type load struct {
	over, took           time.Duration
	swamped              int    // measures in which even the senior calls have lost packets
	carried, voice, shed uint64 // packets. voice is part of carried.
	uplink               uint64 // all that came from gNBs, with the packets of refused calls
}

func (l load) plus(m load) load {
	return load{l.over + m.over, l.took + m.took, l.swamped + m.swamped, l.carried + m.carried, l.voice + m.voice, l.shed + m.shed, l.uplink + m.uplink}
}

func (l load) lostPercent() int { return int(100 * l.shed / max(l.carried+l.shed, 1)) }

// fitting returns how many calls would fit, if so many have made this load.
func (l load) fitting(calls int) int {
	return int(float64(calls) * float64(l.over) * packetsPercent / 100 / float64(max(l.took, l.over/100)))
}

func (e *Edge) isSenior(u *ue) bool {
	return u != nil && u.voice.inCall && u.voice.since <= e.budget.surgedAt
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

// spares reports whether a stale packet of a call is carried all the same. carriedAt is when the last was, in that direction.
// A call outlives the loss of most of its frames, and not a silence.
func (e *Edge) spares(u *ue, carriedAt mono.Time, waited, patience time.Duration) bool {
	if !u.voice.inCall || waited >= UselessAfter {
		return false
	}
	inTime, isDue := !e.budget.swamps(waited, patience), e.now.Sub(carriedAt) >= carryEvery
	if e.isSenior(u) {
		return inTime || isDue
	}
	return inTime && isDue
}

// sparesDownlink reports whether a stale packet for a phone is to be read. A few of a refused call's are, or its gateway would never be told.
func (e *Edge) sparesDownlink(slot int) bool {
	if slot >= len(e.receivers) || e.receivers[slot] == nil {
		return false
	}
	u, b := e.receivers[slot], &e.budget
	spared := e.spares(u, u.voice.listened, b.waited, b.patience)
	if e.isRefused(u) {
		spared = e.now.Sub(max(u.voice.toldAt, u.voice.listened)) >= retellAfter
	}
	if spared && !e.isSenior(u) { // it may not be delivered, and then all that follow would be read
		u.voice.listened = e.now
	}
	return spared
}

func (b *budget) noteQueue(batch []udp.Datagram, patience time.Duration) {
	if len(batch) > 0 && b.swamps(batch[0].Waited, patience) {
		b.current.swamped = 1
	}
}

// PacketsTook says how long a turn has spent in FromCore and FromGNBs. An edge that is never told has no budget.
func (e *Edge) PacketsTook(now mono.Time, took time.Duration) {
	e.now = now
	b := &e.budget
	b.current.took += min(took, measureOver)
	if now.Sub(b.since) < measureOver {
		return
	}
	if b.calls == 0 && b.short == 0 {
		b.surgedAt = now.Add(-surgeTakes)
		b.outnumbered = false
	}
	measure := b.current
	measure.over = min(now.Sub(b.since), 2*measureOver)
	b.since, b.current = now, load{}
	if measure.shed > 0 && 2*measure.voice > measure.carried || measure.lostPercent() >= totalPercent { // to end calls would not cure a flood of data
		e.fallShort(measure)
	} else {
		e.keepUp(measure)
	}
	if b.calls != 0 && now.Sub(b.refusedAt) < triage.RedialAfter {
		e.pressAll(now) // no call has a second leg while another has none
	}
}

// proofTakes returns how many measures the shortage must last before calls are ended.
func (b *budget) proofTakes(calls, seniors int) int {
	switch alike := seniors == 0 || seniors > calls*9/10; {
	case b.calls != 0 && b.shortage.shed > b.shortage.carried: // a budget needs no second proof
		return swampedFor
	case b.shortage.lostPercent() < lightPercent && (alike || b.shortage.swamped < swampedFor):
		return lightFor
	case b.calls == 0 && alike && b.shortage.lostPercent() < totalPercent:
		return sharedFor
	}
	return shortFor
}

func (e *Edge) fallShort(measure load) {
	b := &e.budget
	if b.calls == 0 && b.short == 0 {
		b.surgedAt = triage.SurgeBegan(b.surgedAt, e.callBeginnings())
	}
	b.short++
	b.shortage = b.shortage.plus(measure)
	calls, seniors := e.callCount(), e.seniorCalls()
	b.outnumbered = float64(outnumberedBy*seniors*framesPerS)*b.shortage.over.Seconds() < float64(b.shortage.uplink)
	if b.short < b.proofTakes(calls, seniors) {
		return
	}
	least := max(seniors, calls/2)
	switch {
	case b.outnumbered:
	case b.shortage.swamped < swampedFor: // the senior calls are in time
	case b.calls == 0:
		least = calls / 2
	default: // most of the load may be the refused calls'
		least = min(least, calls*3/4)
	}
	b.calls = max(calls*(100-b.shortage.lostPercent())*keptPercent/(100*100), least, 1)
	b.short, b.shortage, b.refusedAt = 0, load{}, e.now
	newestFirst := slices.SortedFunc(e.allCallers, func(u, v caller) int {
		return cmp.Or(cmp.Compare(v.voice.since, u.voice.since), cmp.Compare(v.address, u.address))
	})
	for _, u := range newestFirst {
		if calls > b.calls && !e.isEmergencyCall(u.ue, u.voice.peer) {
			e.borrow(u.lane).refuseCall(u.ue)
			calls--
		}
	}
}

func (e *Edge) callBeginnings() (times []mono.Time) {
	for u := range e.allCallers {
		times = append(times, u.voice.since)
	}
	return times
}

// seniorCalls counts emergency calls too.
func (e *Edge) seniorCalls() (calls int) {
	for u := range e.allCallers {
		if e.isSenior(u.ue) || e.isEmergencyCall(u.ue, u.voice.peer) {
			calls++
		}
	}
	return calls
}

func (e *Edge) keepUp(measure load) {
	b := &e.budget
	b.short = max(b.short-1, 0)
	if b.short > 0 {
		return
	}
	b.shortage = load{}
	if b.calls == 0 || e.now.Sub(b.refusedAt) >= budgetLasts {
		b.calls = 0
		return
	}
	if e.Waited(e.now) >= signallingLags {
		return
	}
	b.calls = max(b.calls, min(measure.fitting(e.callCount()), b.calls+b.calls*risePercent/100+1))
}

func (e *Edge) isEmergencyCall(u *ue, far session.Address) bool {
	return u.voice.on.Has(session.SOS) || e.topology.ExemptionOf(far) == session.Emergency
}

// admitsCall reports whether there is a place for a UE's call with an address, which is zero if that is not known yet.
func (e *Edge) admitsCall(u *ue, far session.Address) bool {
	switch {
	case e.isEmergencyCall(u, far):
		u.voice.heldUntil = 0
	case e.now < u.voice.heldUntil:
		return false
	case e.hasNoPlace():
		e.refuseCall(u)
		return false
	}
	return true
}

func (e *Edge) refuseCall(u *ue) {
	e.counters[CallsRefused]++
	e.setInCall(u, false)
	e.budget.refusedAt = e.now
	u.voice.heldUntil = e.now.Add(triage.RedialAfter*3/4 + e.within(triage.RedialAfter/2))
	if u.voice.peer != 0 { // its downlink may be dropped unread
		e.stopDownlink(u, u.voice.peer)
	}
}

// isRefused reports whether a UE's call has no place, and would get none if it tried again.
func (e *Edge) isRefused(u *ue) bool {
	v := &u.voice
	return e.now < v.heldUntil || v.heldUntil != 0 && !v.inCall && e.hasNoPlace()
}

func (e *Edge) hasNoPlace() bool {
	return e.budget.calls != 0 && len(e.callers)+e.budget.elsewhere >= e.budget.calls
}

func (e *Edge) isDueRenewal(u *ue) bool { return e.now.Sub(u.voice.toldAt) >= renewEvery }

// renewRefusal follows a refused call's uplink, read or not. A gateway that tried again would send until the edge had reached that in its queue.
func (e *Edge) renewRefusal(u *ue, packet session.Packet) {
	if e.isDueRenewal(u) && isVoice(packet) {
		e.budget.refusedAt = e.now
		e.stopDownlink(u, packet.Destination())
	}
}

// stopDownlink follows a voice packet for a UE whose call has no place. It is called from within the proxy.
func (e *Edge) stopDownlink(u *ue, far session.Address) {
	if e.now.Sub(u.voice.toldAt) >= refuseEvery {
		u.voice.toldAt = e.now
		e.budget.untold = append(e.budget.untold, refusedCall{u, far})
	}
}

func (e *Edge) tellGateways() {
	for _, c := range e.budget.untold {
		e.proxy.RefuseVoice(e.now, c.ue.phone, c.far)
	}
	clear(e.budget.untold)
	e.budget.untold = e.budget.untold[:0]
}
