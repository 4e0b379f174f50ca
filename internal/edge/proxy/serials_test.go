package proxy

import (
	"math"
	"testing"

	"baton/internal/edge/records"
)

// Bug 4045.
func TestSerialsThatComeRoundPassOverLivingUEs(t *testing.T) {
	store := records.Open(new(records.Heap))
	for _, living := range []uint64{1, 2, math.MaxUint32} {
		store.Put(records.ProxyUE, living, []byte{0, 0, 0})
	}
	p := &Proxy{records: store, serial: math.MaxUint32}
	if next := p.nextSerial(); next != 3 {
		t.Errorf("the next is %d", next)
	}
	store.Commit()
	successor := &Proxy{records: store}
	successor.resumeSerials()
	if next := successor.nextSerial(); next != 4 || !successor.isOlder(math.MaxUint32, 2) {
		t.Errorf("a successor goes on with %d", next)
	}
}
