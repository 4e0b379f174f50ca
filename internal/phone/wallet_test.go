package phone

import "testing"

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
