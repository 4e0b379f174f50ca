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
		f := newFarSide(5000)
		w := wallet{profile: session.Profile{Prepaid: true, AllowanceBytes: 5000, Grace: grace}}
		w.credit.Add(&w.profile, 5000)
		if w.covers(1) || w.saysNoCredit(f.phone) == grace {
			t.Errorf("with grace %v, out of credit is %v", grace, w.saysNoCredit(f.phone))
		}
	}
}

// Bug 946. An edge gives no PDU session to a UE that is out of credit, so it could not use the crumbs.
func TestARelayedPhoneIsNotOutOfCreditWhileCrumbsAreLeft(t *testing.T) {
	for _, isRelayed := range []bool{false, true} {
		f := newFarSide(3000)
		if isRelayed {
			f.phone.relayed, f.phone.address = &relayed{}, 0 // with no address it asks for no checkpoint
		}
		if !f.send(1300) || !f.send(1200) || f.send(1300) || f.phone.wallet.saysNoCredit(f.phone) == isRelayed {
			t.Fatalf("relayed %v: with two packets open, its wallet is %+v", isRelayed, f.phone.wallet)
		}
		f.hear(f.answer(2500))
		if w := &f.phone.wallet; !w.covers(3000) || w.saysNoCredit(f.phone) == isRelayed {
			t.Errorf("relayed %v: its wallet is %+v", isRelayed, w)
		}
	}
}
