package edge_test

import (
	"errors"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/federation"
	"baton/internal/texts/sms"
	"baton/internal/texts/text"
)

func TestKnownADeliveredSMSDoesNotExpireBehindACutOffEdge(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	a, b := r.texter(r.b1), r.texter(r.a1)
	b.Intercept = func(m *sms.Message) bool {
		if m.Kind == sms.Data {
			r.cutOff(r.a.id)
		}
		return false
	}
	a.SendText(b.number, "code", "it is ", text.Terms{Validity: 5 * second})
	r.Await(6*60*second, "a report", func() bool { return len(a.got) > 0 })
	r.require(len(b.got) == 1, "the receiver has %q", b.got)
	var wrong error
	switch a.got[0] {
	case "it is expired":
		wrong = errors.New("a delivered SMS is reported as expired")
	case "it is unconfirmed":
	default:
		t.Fatalf("its report is %q", a.got[0])
	}
	known.Bug(t, 4199, wrong)
}
