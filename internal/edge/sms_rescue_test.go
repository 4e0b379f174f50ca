package edge_test

import (
	"errors"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/texts/sms"
	"baton/internal/texts/text"
)

// The UE's acknowledgement waits at an edge that is cut off, and another rescues the UE.
func TestAnSMSDoesNotComeAgainAfterARescue(t *testing.T) {
	r := newRigOfThree(t)
	a, b := r.texter(r.c1), r.texter(r.a1)
	r.announce(r.a, r.b, 0, time.Minute, 10*second)
	r.wait(5 * second)
	b.Intercept = func(m *sms.Message) bool {
		if m.Kind == sms.Data {
			r.cutOff(r.a.id)
		}
		return false
	}
	a.SendText(b.number, "code", "", text.Terms{})
	r.wait(2 * second)
	b.Camp(r.b1.GNB)
	r.sendUp(b.phone, false)
	r.wait(20 * second)
	r.require(b.Serving() && b.Sessions == 1 && (len(b.got) == 1 || len(b.got) == 2), "it has %q, and is %v", b.got, b.phone)
	var wrong error
	if len(b.got) == 2 {
		wrong = errors.New("the UE has the SMS twice")
	}
	known.Bug(t, 4199, wrong)
}
