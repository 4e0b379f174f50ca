package edge_test

import (
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/texts/sms"
	"baton/internal/texts/text"
)

// Bug 4199. The UE's acknowledgement waits at its edge, whose core is heard all the while.
func TestADeliveredSMSDoesNotExpireBehindACutOffEdge(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	a, b := r.texter(r.b1), r.texter(r.a1)
	b.Intercept = func(m *sms.Message) bool {
		if m.Kind == sms.Data {
			r.cutOff(r.a.id)
		}
		return false
	}
	a.SendText(b.number, "code", "it is ", text.Terms{Validity: 5 * second})
	r.requireLetters(a, 6*time.Minute, "it is unconfirmed")
	r.require(len(b.got) == 1, "the receiver has %q", b.got)
}

func TestAnSMSExpiresIfItsEdgeSaysThatItsUEHasNotHadIt(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	a, b := r.texter(r.b1), r.texter(r.a1)
	r.sleep(b.phone)
	r.outOfCover(b.phone)
	a.SendText(b.number, "code", "it is ", text.Terms{Validity: 5 * second})
	r.requireLetters(a, 6*time.Minute, "it is expired")
	r.require(len(b.got) == 0, "the receiver has %q", b.got)
}
