package leg

import (
	"time"

	"baton/internal/base/mono"
)

const (
	// QuietAfter is how long a leg's replica may give no sign that it hears the phone before it is probed, and how often it is then.
	QuietAfter = 45 * time.Millisecond
	// answerWithin allows for a replica at a far site.
	answerWithin = 55 * time.Millisecond
)

// Watch follows whether one leg's replica and the phone hear each other. A Score cannot tell: it compares
// the legs' copies, and where second copies are shed a sound replica brings as few as a dead one.
// The zero Watch has heard nothing and asked nothing.
type Watch struct {
	heardAt  mono.Time
	askedAt  mono.Time // the first probe since then, or zero
	probedAt mono.Time // the latest
}

// Heard notes a record in which the replica says that it hears the phone.
func (w *Watch) Heard(at mono.Time) {
	w.heardAt = max(w.heardAt, at)
	if at >= w.askedAt {
		w.askedAt = 0
	}
}

// Quiet reports whether the replica has not been heard lately.
func (w *Watch) Quiet(now mono.Time) bool { return now.Sub(w.heardAt) >= QuietAfter }

// Probe reports whether a probe is due, and if so takes it as sent.
func (w *Watch) Probe(now mono.Time) bool {
	if !w.Quiet(now) || now.Sub(w.probedAt) < QuietAfter {
		return false
	}
	w.Probed(now)
	return true
}

// Probed notes a probe.
func (w *Watch) Probed(now mono.Time) {
	if w.askedAt == 0 || now.Sub(w.probedAt) > 2*QuietAfter { // one lost probe of long ago proves nothing
		w.askedAt = now
	}
	w.probedAt = now
}

// Failed reports whether the replica has left its probes unanswered while the other leg's has been heard.
// If neither has, the fault may as well be in the phone's own radio.
func (w *Watch) Failed(now mono.Time, other *Watch) bool {
	return w.askedAt != 0 && now.Sub(w.askedAt) >= answerWithin && now.Sub(w.probedAt) <= 2*QuietAfter && other.heardAt > w.askedAt
}
