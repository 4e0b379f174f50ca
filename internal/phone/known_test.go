package phone

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
)

// The forger has seen the phone's packet, so it knows the port as well as the address.
func TestAForgerThatKnowsAnAnsweredPortCannotDrainAPhone(t *testing.T) {
	flood := func(forged bool) error {
		v, host := newVictim(), hostAt(farHost)
		if forged {
			v.answer(host)
		}
		if paid, _ := v.flood(host, true); paid > v.most {
			return fmt.Errorf("it has paid for %d bytes, and its plan allows %d", paid, v.most)
		}
		return nil
	}
	if wrong := flood(false); wrong != nil {
		t.Fatalf("from its own address, %v", wrong)
	}
	known.Bug(t, 401, flood(true))
}
