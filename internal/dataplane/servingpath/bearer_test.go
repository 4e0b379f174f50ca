package servingpath

import (
	"testing"
	"unsafe"
)

// The allocator rounds each up to a size, and gives one of over 512 bytes a header of eight.
func TestABearerAndItsTrafficFillWholeCacheLines(t *testing.T) {
	if b, traffic := unsafe.Sizeof(bearer{}), unsafe.Sizeof(traffic{})+8; b > 2*64 || traffic > 12*64 {
		t.Errorf("they take %d and %d bytes", b, traffic)
	}
}
