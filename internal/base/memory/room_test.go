package memory

import "testing"

func TestAppendNeverCopiesALargeSlice(t *testing.T) {
	var s []uint64
	for i := range uint64(1 << 20) {
		if s = MakeRoom(s); len(s) == cap(s) && 8*len(s) > 4*PieceBytes {
			t.Fatalf("no room after %d elements", len(s))
		}
		s = append(s, i)
	}
	for i, v := range s {
		if v != uint64(i) {
			t.Fatalf("element %d is %d", i, v)
		}
	}
}
