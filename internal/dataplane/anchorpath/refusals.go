package anchorpath

import (
	"maps"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/admission"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// inFlightFor is how long after a refusal the call's last frames may still come from the shard that made it.
const inFlightFor = 300 * time.Millisecond

// refusals is the calls that serving shards have no whole place for. Their voice stops here, before it costs a feeder anything.
type refusals struct {
	of      map[callAt]refusal
	sweptAt mono.Time
}

// callAt is a call at one serving shard.
type callAt struct {
	address session.Address
	shard   session.ShardID
}

// refusal is a serving shard's last word of a call that it has no whole place for.
type refusal struct {
	says     frame.Admission
	at       mono.Time
	passedAt mono.Time // when a frame of a thinned call last went on
}

// takePlace takes the word of a session's owner, or of the target of its handover.
func (p *Path) takePlace(from session.ShardID, f *frame.Frame) {
	r := p.routes.at(f.Address)
	switch {
	case r == nil || f.Admission == frame.Reserve:
	case f.Admission == frame.Admitted:
		delete(p.refusals.of, callAt{r.Address, from})
	default:
		p.refusals.sweep(p.links.Now)
		p.refusals.of[callAt{r.Address, from}] = refusal{says: f.Admission, at: p.links.Now, passedAt: admission.FirstThinned(p.links.Now, r.Address)}
		r.refused = true
	}
}

// refusalOf returns a shard's word of the call of a route, or none if that has lapsed.
func (p *Path) refusalOf(r *route, shard session.ShardID) refusal {
	if w := p.refusals.of[callAt{r.Address, shard}]; p.links.Now.Sub(w.at) < admission.RefusalLasts {
		return w
	}
	return refusal{}
}

// withholds reports whether a voice frame is to be kept from the owner of a route. If the call is refused, it tells the frame's sender.
func (p *Path) withholds(from session.NodeID, r *route, f *frame.Frame) bool {
	w := p.refusalOf(r, r.Owner)
	if w.says == frame.Refused && f.Leg == 0 && (f.Packet.Unproved() || triage.WorthRefusing(&f.Packet)) {
		p.answer(from, r, f, &frame.Full{})
	}
	if w.says != frame.Thinned || f.Leg != 0 || p.links.Now.Sub(w.at) >= admission.ThinningLasts {
		return w.says == frame.Refused
	}
	if p.links.Now.Sub(w.passedAt) < admission.ThinnedEvery {
		return true
	}
	w.passedAt = p.links.Now
	p.refusals.of[callAt{r.Address, r.Owner}] = w
	return false
}

// sendCopy copies a frame to the target of its route's handover, if that has a place for the call. The source passes on
// what is not marked as copied, and waits for the mark before it lets the phone go. A call that is refused needs neither.
func (p *Path) sendCopy(r *route, f *frame.Frame) {
	var word refusal
	if r.refused && !f.Packet.Emergency() {
		word = p.refusalOf(r, r.copyTo)
	}
	if word.at == 0 {
		p.links.Copying = true
		p.sendDown(r.copyTo, r.copyLegs, f)
		p.links.Copying = false
	}
	f.Copied = !r.copyUnasked && word.says != frame.Deferred
}

// takeVoiceAsAdmission follows a route's uplink voice, which its owner would not carry with no place. Its word of that may have been lost.
func (p *Path) takeVoiceAsAdmission(r *route) {
	if w := p.refusalOf(r, r.Owner); w.says == frame.Refused && p.links.Now.Sub(w.at) > inFlightFor {
		delete(p.refusals.of, callAt{r.Address, r.Owner})
	}
}

// sweep forgets the refusals that have lapsed, if it has not lately.
func (t *refusals) sweep(now mono.Time) {
	if now.Sub(t.sweptAt) < admission.RefusalLasts {
		return
	}
	t.sweptAt = now
	maps.DeleteFunc(t.of, func(_ callAt, w refusal) bool { return now.Sub(w.at) >= admission.RefusalLasts })
}
