//go:build known

package tunnel

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
)

func TestKnownAPhoneWhoseInterfaceIsDeletedInAFloodPaysOnlyForWhatThatTook(t *testing.T) {
	n := newNetwork(t, "iperf3").connect()
	n.iperf("5201", "--reverse", "--time", "60").says("Kbits/sec", 1)
	n.handset.run("ip", "link", "delete", "baton0")
	var wrong error
	if over := n.overbilled(0); over != 0 {
		wrong = fmt.Errorf("%d bytes too many are billed", over)
	}
	known.Bug(t, 358, wrong)
}
