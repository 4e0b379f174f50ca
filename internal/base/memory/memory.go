// Package memory helps loops that wait mostly for main memory.
//
// A call's state is touched once in 20 ms, so on a busy machine it has always
// left the caches by then, and a frame costs a chain of misses. Touching the
// state of a whole batch first lets those misses overlap.
package memory

import (
	"reflect"
	"unsafe"
)

const lineBytes = 64

// Toucher reads memory only to bring it into the cache. The zero Toucher is ready.
type Toucher struct{ sum byte }

func (t *Toucher) lines(p unsafe.Pointer, size uintptr) {
	sum := *(*byte)(unsafe.Add(p, size-1))
	for offset := uintptr(0); offset < size; offset += lineBytes {
		sum += *(*byte)(unsafe.Add(p, offset))
	}
	t.sum += sum
}

// Touch reads at most the first size bytes of *p, which is not nil.
func Touch[T any](t *Toucher, p *T, size uintptr) {
	t.lines(unsafe.Pointer(p), min(size, unsafe.Sizeof(*p)))
}

// Behind reads at those offsets in what v points to, as far as they lie within it. v is nil or a pointer.
func (t *Toucher) Behind(v any, offsets ...uintptr) {
	if v == nil {
		return
	}
	p := reflect.ValueOf(v)
	start, size := p.UnsafePointer(), p.Type().Elem().Size()
	for _, offset := range offsets {
		if offset < size {
			t.sum += *(*byte)(unsafe.Add(start, offset))
		}
	}
}
