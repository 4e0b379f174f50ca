package edge

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/triage"
	"baton/internal/edge/n2"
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
	// To end calls is itself work, and shows only after endingTakes.
	endingTakes = 500 * time.Millisecond
	// Calls from before it are ended too only if their own packets have been dropped in swampedFor measures.
	swampedFor = 3
	// packetsPercent is how much of the loop's time the packets of a full budget take. Sending them and signalling need the rest.
	packetsPercent = 60
	// Packets can have fullPercent of the time, once a storm's signalling has passed.
	fullPercent = 80
	// A packet that is shed costs shedCostsPercent of one that is carried, with its share of its call's reports and of each turn.
	// That counts only while the calls are alike. Senior ones are spared by the worst case, in which it costs nothing.
	shedCostsPercent = 50
	// A budget rises by at most risePercent in a measure, and ends once no call has been refused for budgetLasts.
	// It does not rise while signalling has waited signallingLags, or for as long after a loss, or while manyWaking UEs wait.
	risePercent    = 3
	signallingLags = 250 * time.Millisecond
	manyWaking     = 32
	budgetLasts    = 10 * time.Second
	// The calls that began within surgeTakes before a shortage, or earlier in the same surge, are taken for its cause.
	// The others are senior.
	surgeTakes = 2 * time.Second
	// Once a shortage beside senior calls has lasted swampedFor measures, the calls may grow only by growthPercent while it is proved.
	growthPercent = 20
	// A handover is not put off within lastTryTakes of its window's end. The gNB has yet to ask again, and the UE to leave.
	lastTryTakes = 2 * time.Second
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
	calls       int       // or zero for any number
	ceiling     int       // stands in for that during a shortage, or zero
	promised    int       // places, to calls that are being handed over
	elsewhere   places    // of the edge's other lanes, when they last met
	endedAt     mono.Time // when it last ended calls
	refusedAt   mono.Time
	surgedAt    mono.Time     // calls from then and before are senior
	outnumbered bool          // the senior calls were, when packets were last dropped
	untold      []refusedCall // whose gateways are told in the next Flush

	since    mono.Time
	current  load      // since then
	shortage load      // of the measures that have dropped packets
	shortAt  int       // so many calls it had at the first
	shedAt   mono.Time // the end of the last
	short    int       // how many more of those than of others there have lately been
}

// places counts calls.
type places struct{ taken, promised int }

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

// lastingPercent returns how much would be lost even if signalling and stalls left the packets their time.
// It takes a packet that is shed to cost so many per cent of one that is carried.
func (l load) lastingPercent(shedCosts float64) int {
	lost := l.lostPercent()
	if spare := float64(l.over) * fullPercent / 100 / float64(max(l.took, l.over/100)); spare > 1 && lost < totalPercent {
		fixed := 100 * shedCosts / (100 - shedCosts) // what all cost in any case, as a per cent of the packets
		return max(100-int((float64(100-lost)+fixed)*spare-fixed), 0)
	}
	return lost
}

// isShort reports whether fewer calls would have fared better. To end some would not cure a flood of data.
func (l load) isShort() bool {
	return l.shed > 0 && 2*l.voice > l.carried && (l.lastingPercent(0) > 0 || l.swamped > 0) || l.lostPercent() >= totalPercent
}

// fitting returns how many calls would fit, if so many have made this load.
func (l load) fitting(calls int) int {
	return int(float64(calls) * float64(l.over) * packetsPercent / 100 / float64(max(l.took, l.over/100)))
}

func (e *Edge) isSenior(u *ue) bool {
	return u != nil && u.voice.inCall && u.voice.since <= e.budget.surgedAt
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
	if measure.shed > 0 {
		b.shedAt = now
	}
	if now.Sub(b.endedAt) < endingTakes {
		return
	}
	if measure.isShort() {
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
	switch alike, lost := areAlike(calls, seniors), b.shortage.lastingPercent(0); {
	case b.calls != 0 && lost > 50 && b.shortage.swamped >= swampedFor: // a budget needs no second proof
		return swampedFor
	case lost < lightPercent && (alike || b.shortage.swamped < 2*swampedFor):
		return lightFor
	case alike && b.calls == 0 && b.shortage.swamped < 2*swampedFor && b.shortage.lastingPercent(shedCostsPercent) < lightPercent:
		return lightFor
	case b.calls == 0 && alike && b.shortage.lostPercent() < totalPercent:
		return sharedFor
	}
	return shortFor
}

func areAlike(calls, seniors int) bool { return seniors == 0 || seniors > calls*9/10 }

func (e *Edge) fallShort(measure load) {
	b := &e.budget
	if b.calls == 0 && b.short == 0 {
		b.surgedAt = triage.SurgeBegan(b.surgedAt, e.callBeginnings())
	}
	if b.short++; b.short == 1 {
		b.shortAt = e.callCount()
	}
	b.shortage = b.shortage.plus(measure)
	calls, seniors := e.callCount(), e.seniorCalls()
	b.outnumbered = float64(outnumberedBy*seniors*framesPerS)*b.shortage.over.Seconds() < float64(b.shortage.uplink)
	if b.ceiling == 0 && b.short >= swampedFor && !areAlike(calls, seniors) {
		b.ceiling = b.shortAt + b.shortAt*growthPercent/100
	}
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
	lost := b.shortage.lastingPercent(0)
	if b.shortage.swamped >= 2*swampedFor && !areAlike(calls, seniors) { // the senior calls cannot wait for the storm to pass
		lost = b.shortage.lostPercent()
	}
	b.calls = max(calls*(100-lost)*keptPercent/(100*100), least, 1)
	b.short, b.shortage, b.ceiling, b.refusedAt, b.endedAt = 0, load{}, 0, e.now, e.now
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
	b.shortage, b.ceiling = load{}, 0
	if b.calls == 0 || e.now.Sub(b.refusedAt) >= budgetLasts {
		b.calls = 0
		return
	}
	if e.Waited(e.now) >= signallingLags || e.whole != nil && e.whole.Waking() >= manyWaking || e.now.Sub(b.shedAt) < signallingLags {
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
	case e.hasNoPlace(u):
		e.refuseCall(u)
		return false
	}
	return true
}

// CallsRefused counts each try of a call that has had no place.
func (s *Lanes) CallsRefused() (count uint64) {
	count = s.front.counters[CallsRefused]
	for _, l := range s.lanes {
		count += l.counters[CallsRefused]
	}
	return count
}

// defersArrival reports whether a call is to stay with its source for now, which covers it for some time yet.
// A ceiling may be only a stall's, and a call that moved without a place would drop.
func (e *Edge) defersArrival(u *ue, coveredFor time.Duration) bool {
	return e.budget.calls == 0 && e.hasNoPlace(u) && coveredFor > lastTryTakes
}

// promisePlace is admitsCall for a call that another edge wants to hand over. That edge stops the downlink of one that is refused,
// before any of it has come here.
func (e *Edge) promisePlace(u *ue) {
	if e.hasNoPlace(u) {
		e.refuseCall(u)
		u.voice.toldAt = e.now
		e.proxy.MoveWithoutCall(u.phone)
		return
	}
	u.voice.promised = true
	e.budget.promised++
}

func (e *Edge) endPromise(u *ue) {
	if u.voice.promised {
		u.voice.promised = false
		e.budget.promised--
	}
}

// needsPlace reports whether a UE is in a call that an edge may refuse.
func (e *Edge) needsPlace(u *ue) bool { return u.voice.inCall && !e.isEmergencyCall(u, u.voice.peer) }

func (e *Edge) refuseCall(u *ue) {
	e.counters[CallsRefused]++
	e.budget.refusedAt = e.now
	e.holdCall(u)
}

// holdCall stops a call until it may try again.
func (e *Edge) holdCall(u *ue) {
	e.setInCall(u, false)
	u.voice.heldUntil = e.now.Add(triage.RedialAfter*3/4 + e.within(triage.RedialAfter/2))
	if u.voice.peer != 0 { // its downlink may be dropped unread
		e.stopDownlink(u, u.voice.peer)
	}
}

// isRefused reports whether a UE's call has no place, and would get none if it tried again.
func (e *Edge) isRefused(u *ue) bool {
	v := &u.voice
	return e.now < v.heldUntil || v.heldUntil != 0 && !v.inCall && e.hasNoPlace(u)
}

// hasNoPlace lets a call that has been promised one go ahead of the others.
func (e *Edge) hasNoPlace(u *ue) bool {
	b := &e.budget
	taken, most := len(e.callers)+b.elsewhere.taken, cmp.Or(b.calls, b.ceiling)
	if !u.voice.promised {
		taken += b.promised + b.elsewhere.promised
	}
	return most != 0 && taken >= most
}

func (e *Edge) isDueRenewal(u *ue) bool { return e.now.Sub(u.voice.toldAt) >= renewEvery }

// renewRefusal follows a refused call's uplink, read or not. A gateway that tried again would send until the edge had reached that in its queue.
func (e *Edge) renewRefusal(u *ue, teid n2.TEID, far session.Address) {
	if e.isDueRenewal(u) {
		e.budget.refusedAt = e.now
		e.stopDownlink(u, far)
	}
	e.shutUplink(teid, doorNote{min(e.now.Add(refusedOpensEvery), u.voice.heldUntil, u.voice.toldAt.Add(renewEvery)), far, refused})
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
		if !e.proxy.RefuseVoice(e.now, c.ue.phone, c.far) { // it is between two cores
			c.ue.voice.toldAt = e.now.Add(refuseEvery - renewEvery)
		}
	}
	clear(e.budget.untold)
	e.budget.untold = e.budget.untold[:0]
}
