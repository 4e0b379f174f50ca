package phone

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
	"baton/internal/dataplane/pathtest"
)

func TestAHostCannotDrainAPhoneByPingingItFirst(t *testing.T) {
	flood := func(pinged bool) error {
		v, host := newVictim(), hostAt(farHost)
		if pinged {
			reply := pathtest.UDP(pathtest.Address(0), host.address, 0, 0, 84, false)
			reply[9], reply[20] = 1, 0 // ICMP, echo reply
			v.phone.flows.filter.mayAnswer(v.phone, reply, host.receiver())
		}
		if paid, _ := v.flood(host, false); paid > v.most {
			return fmt.Errorf("it has paid for %d bytes, and its plan allows %d", paid, v.most)
		}
		return nil
	}
	if wrong := flood(false); wrong != nil {
		t.Fatalf("with no ping, %v", wrong)
	}
	known.Bug(t, 401, flood(true))
}
