package leg

import (
	"time"

	"baton/internal/base/mono"
)

const (
	// QuietAfter is how long a leg's replica may give no sign that it hears the phone before it is probed, and how often it is then.
	QuietAfter = 45 * time.Millisecond
	// answerSlack is how late an answer may be. It allows for a replica at a far site.
	answerSlack = 45 * time.Millisecond
	// busySlack is added to both for a replica that answers other phones. It is slow and not dead, and probes would slow it more.
	busySlack = 400 * time.Millisecond
	// Probes and replacements that change nothing come ever more slowly, doubling at most this often.
	maxDoublings = 7
)

// Watch is the phone's one measure of a leg: when its replica last showed that it hears the phone. Each copy of a frame
// shows that, so a sound leg costs nothing. A leg that brings no copies is probed, because they may only have been shed,
// and is replaced if it does not answer. The zero Watch has heard nothing and asked nothing.
type Watch struct {
	heardAt  mono.Time
	askedAt  mono.Time // the first probe since then, or zero
	probedAt mono.Time // the latest
	answers  uint8     // to probes, since its last copy
	failures uint8     // replicas in a row that have not been heard on this leg
	replaced bool
}

// Heard notes a record in which the replica says that it hears the phone.
func (w *Watch) Heard(now mono.Time) {
	if w.askedAt != 0 {
		w.answers = min(w.answers+1, maxDoublings)
	}
	w.heardAt, w.askedAt, w.failures = now, 0, 0
}

// Brought notes that such a record was a copy of a voice frame.
func (w *Watch) Brought(now mono.Time) { *w = Watch{heardAt: now} }

// HeardAt returns the time of the latest such record.
func (w *Watch) HeardAt() mono.Time { return w.heardAt }

// Quiet reports whether the replica has not been heard lately.
func (w *Watch) Quiet(now mono.Time) bool { return now.Sub(w.heardAt) >= QuietAfter }

// Probe reports whether a probe is due, and if so takes it as sent. A leg that the call does not
// depend on, and that answers but brings nothing, is asked ever less often.
func (w *Watch) Probe(now mono.Time, busy, needed bool) bool {
	rest := QuietAfter
	if !needed {
		rest <<= w.answers
	}
	if busy {
		rest += busySlack
	}
	if now.Sub(w.heardAt) < rest || now.Sub(w.probedAt) < QuietAfter {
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

// Failed reports whether the replica has left its probes unanswered, while another was heard at otherAt.
// If none has been, the fault may as well be in the phone's own radio.
func (w *Watch) Failed(now mono.Time, busy bool, roundTrip time.Duration, otherAt mono.Time) bool {
	patience := (roundTrip + answerSlack) << w.failures
	if busy {
		patience += busySlack
	}
	return w.askedAt != 0 && now.Sub(w.askedAt) >= patience && now.Sub(w.probedAt) <= 2*QuietAfter && otherAt > w.askedAt
}

// Replaced starts afresh with another replica.
func (w *Watch) Replaced() {
	var failures uint8
	if w.heardAt == 0 {
		failures = min(w.failures+1, maxDoublings)
	}
	*w = Watch{failures: failures, replaced: true}
}

// Unconfirmed reports whether the replica has replaced another, and has not been heard since.
func (w *Watch) Unconfirmed() bool { return w.replaced && w.heardAt == 0 }
