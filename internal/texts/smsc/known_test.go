package smsc

import (
	"errors"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/texts/text"
)

func TestNoTextGoesOutThatACoreSavedAfterItsSIMWasReplaced(t *testing.T) {
	const replacedMs = 1 << 40
	h := newHomes(t)
	h.a.BeginEntry(replacedMs)
	h.a.Rekeyed(imsi(ann), h.session)
	h.unixMs = replacedMs + 5000
	h.hand(7, 1, text.Part{Body: "a"})
	h.run(time.Second)
	var wrong error
	if len(h.b.waitingFor(text.Subscriber(imsi(bob)))) > 0 {
		wrong = errors.New("the old SIM's text is delivered")
	}
	known.Bug(t, 1564, wrong)
}
