package timeline

import (
	"math"
	"slices"

	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Cause is why a call was silent, as the API names it.
type Cause string

// The causes.
const (
	CoreDown    Cause = "core_down"
	Radio       Cause = "radio"
	NoCover     Cause = "no_cover"
	CutOff      Cause = "cut_off"
	Handover    Cause = "handover"
	NoCredit    Cause = "no_credit"
	Barred      Cause = "barred"
	Overload    Cause = "overload"
	Surrendered Cause = "surrendered"
	Gateway     Cause = "gateway"
	Access      Cause = "access"
	Loss        Cause = "loss"
	Unheard     Cause = "unheard"
	EdgeDown    Cause = "edge_down"
	Unknown     Cause = "unknown"
	Muted       Cause = "muted" // which is no drop
)

const (
	// Two witnesses' dates for one silence differ by up to slackMs.
	slackMs = 250
	// A home learns that the credit has run out within creditMs, and a bar takes effect within barMs.
	creditMs = 15_000
	barMs    = 5_000
	// A detach is dated within detachMs of its phone's last frame.
	detachMs = 1000
	// mutedMs is how long a phone's report of a pause stands for its later ones.
	mutedMs = 20_000

	// MarginMs is how far beyond a span the events must go, for its drops to be told rightly.
	MarginMs = 60_000
)

// Drop is one silence of a call, as all its witnesses saw it.
type Drop struct {
	event.Event // the best witness's, with the time and the length of the whole
	Cause       Cause
	Culprit     session.CoreID // the core that the cause speaks of
	// Unwitnessed says that its edge or gNB was lost during the call, and that nobody saw what became of that. It may just have been hung up.
	Unwitnessed bool
}

// Drops finds the silences in events that Merge has returned.
func Drops(events []event.Event) (drops []Drop) {
	var outages []event.Event
	for len(events) > 0 {
		n := 1
		for n < len(events) && events[n].IMSI == events[0].IMSI {
			n++
		}
		if events[0].IMSI == (session.IMSI{}) { // outages have none, and so come first
			outages = events[:n]
		}
		drops = append(drops, evidence{events[:n], outages}.drops()...)
		events = events[n:]
	}
	return drops
}

// evidence is one subscriber's events, and the cores' outages.
type evidence struct{ own, outages []event.Event }

func (v evidence) drops() (drops []Drop) {
	for _, e := range v.own {
		if e.Kind != event.Silence || v.hadLeft(&e) || e.Symptom == session.SymptomUnarrived && !v.registeredAgain(&e) {
			continue
		}
		e.Symptom = symptomOf(&e)
		if len(drops) == 0 || e.UnixMs > drops[len(drops)-1].EndUnixMs()+slackMs {
			drops = append(drops, Drop{Event: e, Unwitnessed: isOfLostWitness(&e)})
			continue
		}
		drops[len(drops)-1].join(e)
	}
	drops = slices.DeleteFunc(drops, func(d Drop) bool { return v.followsDetach(d) || isOnlyACause(&d.Event) })
	for i := range drops {
		drops[i].Cause, drops[i].Culprit = v.cause(&drops[i].Event)
	}
	return drops
}

// A phone reports these in forms that every release can pass on: the first two as a lasting session.SymptomDownlinkLost,
// and the last as a session.SymptomUESilent that has a Target.
const (
	symptomFarEndSilent session.Symptom = math.MaxUint8 - iota
	symptomGatewaySilent
	symptomGNBLost
)

func symptomOf(silence *event.Event) session.Symptom {
	switch {
	case silence.Symptom == session.SymptomUESilent && silence.Other != 0:
		return symptomGNBLost
	case silence.Symptom != session.SymptomDownlinkLost || !silence.Lasting:
		return silence.Symptom
	case silence.Other != 0:
		return symptomGatewaySilent
	}
	return symptomFarEndSilent
}

// isOnlyACause reports whether somebody knows what would explain a drop, but nobody has seen a silence that is long enough.
func isOnlyACause(silence *event.Event) bool {
	return !silence.Lasting && silence.LengthMs < event.Milliseconds(session.DropsAfter)
}

// isOfLostWitness reports whether a report says only that a call was going on until its edge or gNB was lost.
func isOfLostWitness(silence *event.Event) bool {
	return silence.Lasting && (silence.Symptom == session.SymptomEdgeDown || silence.Symptom == symptomGNBLost)
}

// hadLeft reports whether a source has missed a UE that was just then handed over. It may not have heard so.
func (v evidence) hadLeft(loss *event.Event) bool {
	return loss.MayBeOfDeparted() && v.hasNear(loss, slackMs, slackMs, func(e *event.Event) bool {
		return e.Kind == event.Moved && e.Other == loss.Core && e.Core != loss.Core && e.Core != 0
	})
}

// registeredAgain reports whether the session of a call that has left a core was given up with no other core having served it.
func (v evidence) registeredAgain(left *event.Event) bool {
	gaveUp := false
	moved := v.hasNear(left, slackMs, MarginMs, func(e *event.Event) bool {
		isNext := e.Kind == event.Moved && !gaveUp
		gaveUp = gaveUp || isNext && (e.How == admin.ByParking || e.How == admin.ByAttach)
		return isNext && !gaveUp && e.Core != left.Core || e.Kind == event.Stayed && e.Core != left.Core
	})
	return gaveUp && !moved
}

// followsDetach reports whether all that was seen is a far end that talked on to a phone which had left.
func (v evidence) followsDetach(d Drop) bool {
	stopped := v.hasNear(&d.Event, barMs, slackMs, (*event.Event).Bars) ||
		v.hasNear(&d.Event, detachMs, detachMs, func(e *event.Event) bool { return e.Kind == event.CreditOut })
	return d.Symptom == session.SymptomUnheard && !stopped && v.hasNear(&d.Event, detachMs, detachMs, func(e *event.Event) bool { return e.Detached })
}

// hasNear reports whether the subscriber has some event about the time when a silence began.
func (v evidence) hasNear(silence *event.Event, beforeMs, afterMs int64, is func(*event.Event) bool) bool {
	span := event.Span{From: silence.UnixMs - beforeMs, Until: silence.UnixMs + afterMs}
	first, _ := slices.BinarySearchFunc(v.own, span.From, func(e event.Event, from int64) int { return int(e.UnixMs - from) })
	for i := first; i < len(v.own) && span.Has(v.own[i].UnixMs); i++ {
		if is(&v.own[i]) {
			return true
		}
	}
	return false
}

// join adds a later report of the same silence.
func (d *Drop) join(e event.Event) {
	isWitness := !isOfLostWitness(&e) && !isOnlyACause(&e)
	d.Unwitnessed = !isWitness && (d.Unwitnessed || isOfLostWitness(&e) && isOnlyACause(&d.Event))
	from, until, lasting := d.UnixMs, d.EndUnixMs(), d.Lasting
	if e.EndUnixMs() > until {
		until, lasting = e.EndUnixMs(), e.Lasting
	}
	if weight(e.Symptom) > weight(d.Symptom) {
		d.Event = e
	}
	d.UnixMs, d.LengthMs, d.Lasting = from, uint32(until-from), lasting
}

// weight says how much a symptom tells.
func weight(s session.Symptom) int {
	vague := []session.Symptom{
		symptomFarEndSilent, session.SymptomUnheard, session.SymptomMuted, symptomGatewaySilent, session.SymptomUplinkLost, session.SymptomDownlinkLost,
		session.SymptomUnexplained,
	}
	if i := slices.Index(vague, s); i >= 0 {
		return i
	}
	if s == session.SymptomEdgeDown || s == session.SymptomEdgeRestarted { // whatever else a stalled edge has seen follows from that
		return len(vague) + 2
	}
	if s == symptomGNBLost {
		return len(vague) + 1
	}
	return len(vague)
}

// plainCauses has the symptoms that need no other evidence.
var plainCauses = map[session.Symptom]Cause{
	session.SymptomNoCover: NoCover, session.SymptomNoAnchor: CutOff, session.SymptomNoCredit: NoCredit, session.SymptomBarred: Barred,
	session.SymptomNoRoom: Overload, session.SymptomSurrendered: Surrendered, session.SymptomMuted: Muted,
	session.SymptomUESilent: Access, symptomGNBLost: Access, session.SymptomGatewayLost: Gateway, session.SymptomFaded: Radio,
	session.SymptomEdgeDown: EdgeDown, session.SymptomEdgeRestarted: EdgeDown, session.SymptomUnarrived: Handover,
}

func (v evidence) cause(silence *event.Event) (Cause, session.CoreID) {
	symptom, core := silence.Symptom, silence.Core
	switch down := v.wasUnheard(core, silence); {
	case plainCauses[symptom] != "":
		return plainCauses[symptom], core
	case down && (symptom == session.SymptomDownlinkLost || symptom == symptomGatewaySilent || symptom == symptomFarEndSilent): // its phone still heard it
		return CutOff, core
	case down:
		return CoreDown, core
	case symptom == session.SymptomHandover && v.wasUnheard(silence.Other, silence):
		return CoreDown, silence.Other
	case symptom == session.SymptomHandover:
		return Handover, core
	case symptom == session.SymptomCoreSilent:
		return Radio, core
	case symptom == session.SymptomUnexplained:
		return Unknown, core
	case symptom == symptomGatewaySilent:
		return Gateway, core
	case symptom == symptomFarEndSilent:
		return Unheard, core
	}
	return v.causeWithoutPhone(silence), core
}

// causeWithoutPhone goes by what else happened at the time, where the phone has seen no cause or has not said.
func (v evidence) causeWithoutPhone(silence *event.Event) Cause {
	switch {
	case v.hasNear(silence, barMs, slackMs, (*event.Event).Bars):
		return Barred
	case silence.Symptom == session.SymptomUnheard && v.hasNear(silence, creditMs, creditMs, func(e *event.Event) bool { return e.Kind == event.CreditOut }):
		return NoCredit
	case silence.Symptom != session.SymptomUnheard:
		return Loss
	case !silence.Lasting && v.hasNear(silence, mutedMs+slackMs, 0, func(e *event.Event) bool { return e.Symptom == session.SymptomMuted }):
		return Muted
	}
	return Unheard
}

// wasUnheard reports whether a home had stopped hearing a core when a silence began.
func (v evidence) wasUnheard(core session.CoreID, silence *event.Event) bool {
	return slices.ContainsFunc(v.outages, func(o event.Event) bool {
		return o.Kind == event.Outage && o.Core == core && o.LengthMs > 0 && o.UnixMs <= silence.UnixMs+slackMs && silence.UnixMs <= o.EndUnixMs()
	})
}
