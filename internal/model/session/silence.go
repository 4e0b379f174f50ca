package session

import "time"

// DropsAfter is the longest silence that a call survives.
const DropsAfter = 300 * time.Millisecond

// InCallFor is how long after its last voice frame a phone counts as in a call. A caller who pauses sends one every 160 ms.
const InCallFor = 200 * time.Millisecond

// PausedAfter is how long a direction of a call has had no frame when it counts as paused. That allows for one which only the slower leg brings.
const PausedAfter = 42 * time.Millisecond

// Symptom is what the witness of a call's silence saw of its cause.
type Symptom uint8

// The symptoms. Their numbers are part of the wire format.
const (
	SymptomNone Symptom = iota

	// A phone sees these.

	SymptomDownlinkLost // frames did not come, though its core seemed well. If it lasts, the call's gateway or its other phone is silent.
	SymptomHandover     // it was on its way to another core
	SymptomCoreSilent   // its core did not answer
	SymptomNoCover      // its core's cover had ended
	SymptomNoAnchor     // its core said that it had no way to the anchor
	SymptomNoCredit
	SymptomBarred
	SymptomNoRoom      // some hop was overloaded, and the call was held back
	SymptomSurrendered // its core had given the session up
	SymptomMuted       // its user gave it no voice
	SymptomUESilent    // likewise at an edge, where the gNB's radio may have lost it. With a Target, the edge has lost the gNB.

	// A gateway sees these.

	SymptomUplinkLost  // the frames' numbers have a gap
	SymptomUnheard     // no frame came while the far end talked
	SymptomGatewayLost // the call had to change gateway node

	// These came with level 6. Phones see the first two, and serving cores all but the first.

	SymptomEdgeRestarted  // the phone's edge has restarted or stalled. The silence may have begun earlier than it says.
	SymptomUnexplained    // the phone did not hear its core, or has been rescued by another edge, and nobody saw why
	SymptomFaded          // the phone did not hear its core, which ran throughout
	SymptomEdgeDown       // the core did not hear the phone's edge
	SymptomUnserved       // likewise, in a call or not
	SymptomEdgeUnanswered // a SymptomCoreSilent of an edge's phone, which has no radio to its core. No log has it.

	// A phone sees these of its data, which need be no call.

	SymptomDataUnsent     // its receiver lacks some
	SymptomDataUnreceived // some has not come

	SymptomUnarrived // a source edge has not heard that any core serves a call which has left it
)

// OfPhone reports whether phones report that symptom.
func (s Symptom) OfPhone() bool {
	return s > SymptomNone && s < SymptomUplinkLost || s == SymptomEdgeRestarted || s == SymptomUnexplained || s == SymptomUnarrived || s.OfData()
}

// OfData reports whether that symptom is of lost data, and not of a silence.
func (s Symptom) OfData() bool { return s == SymptomDataUnsent || s == SymptomDataUnreceived }

// OfLostEdge reports whether a core reports that symptom by itself.
func (s Symptom) OfLostEdge() bool { return s == SymptomEdgeDown || s == SymptomUnserved }

// LostAfter is how long one end of a call talks on unanswered before that counts as a drop, since the silence may never end.
// It is longer than one takes to hang up.
const LostAfter = 5 * time.Second
