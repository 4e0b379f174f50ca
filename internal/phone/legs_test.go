package phone

import "testing"

// Bug 4108. An idle phone changes replicas too, and has no flows.
func TestAPhoneThatHasCarriedNoPacketMayKeepToOneReplica(t *testing.T) {
	p := &phone{env: &env{now: 2, pressedAt: 1}}
	if !p.keepsToOneReplica(new(shardView)) {
		t.Error("it keeps two legs at a pressed edge")
	}
}
