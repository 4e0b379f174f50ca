package phone

import (
	"testing"

	"baton/internal/model/session"
)

func TestAPhoneTakesOverAHigherSpendAndNeverALower(t *testing.T) {
	f := newFarSide(5000)
	f.status(1, 5000, 2500)
	if !f.send(2000) || f.send(1000) {
		t.Fatal("it does not stop at the first packet that does not fit")
	}
	f.take(f.packets[0])
	f.hear(f.answers[0])
	f.status(1, 9000, 0)
	if !f.send(4500) || f.send(20) {
		t.Error("a core that knows less has lowered its spend")
	}
}

// Bug 900. An edge would end the PDU session of a UE that is out of credit.
func TestAPhoneThatOutrunsItsGraceOnlyPauses(t *testing.T) {
	for _, grace := range []bool{false, true} {
		w := wallet{profile: session.Profile{Prepaid: true, AllowanceBytes: 5000, Grace: grace}}
		w.credit.Add(&w.profile, 5000)
		if w.covers(1) || w.outOfCredit() == grace {
			t.Errorf("with grace %v, out of credit is %v", grace, w.outOfCredit())
		}
	}
}
