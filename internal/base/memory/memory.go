// Package memory helps loops that wait mostly for main memory.
//
// A call's state is used once in 20 ms, so on a busy machine it has always
// left the caches by then, and a frame costs a chain of misses. Prefetching the
// state of a whole batch, one link of the chain at a time, lets those misses overlap.
package memory

import (
	"reflect"
	"unsafe"
)

// Prefetch asks the processor for at most the first size bytes of *p, and does not wait. p may be nil.
func Prefetch[T any](p *T, size uintptr) {
	if p != nil {
		prefetch(unsafe.Pointer(p), min(size, unsafe.Sizeof(*p)))
	}
}

// PrefetchAll asks for the whole of *p.
func PrefetchAll[T any](p *T) { Prefetch(p, unsafe.Sizeof(*p)) }

// PrefetchBytes asks for the whole of b.
func PrefetchBytes(b []byte) { prefetch(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) }

// Span is a part of an object.
type Span struct{ From, Bytes uintptr }

// PrefetchBehind asks for some parts of what v points to. v is nil or a pointer. It leaves out any that lies beyond its end.
func PrefetchBehind(v any, parts ...Span) {
	if v == nil {
		return
	}
	p := reflect.ValueOf(v)
	start, size := p.UnsafePointer(), p.Type().Elem().Size()
	for _, part := range parts {
		if part.From+part.Bytes <= size {
			prefetch(unsafe.Add(start, part.From), part.Bytes)
		}
	}
}
