// Package memory helps loops that wait mostly for main memory.
//
// A call's state is used once in 20 ms, so on a busy machine it has always
// left the caches by then, and a frame costs a chain of misses. Prefetching the
// state of a whole batch, one link of the chain at a time, lets those misses overlap.
package memory

import "unsafe"

// Prefetch asks the processor for at most the first size bytes of *p, and does not wait. p may be nil.
func Prefetch[T any](p *T, size uintptr) {
	if p != nil {
		prefetch(unsafe.Pointer(p), min(size, unsafe.Sizeof(*p)))
	}
}

// PrefetchPart asks for the bytes of *p between two offsets. p must not be nil.
// Passing Prefetch the address of a field would wait, since Go first reads from p to see that it is not nil.
func PrefetchPart[T any](p *T, from, to uintptr) {
	prefetch(unsafe.Add(unsafe.Pointer(p), from), to-from)
}

// PrefetchAll asks for the whole of *p.
func PrefetchAll[T any](p *T) { Prefetch(p, unsafe.Sizeof(*p)) }

// PrefetchBytes asks for the whole of b.
func PrefetchBytes(b []byte) { prefetch(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) }

// PrefetchSlice asks for the elements of s.
func PrefetchSlice[T any](s []T) {
	if len(s) > 0 {
		prefetch(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// PrefetchRoom asks for n elements of the room of s, from so many after its end, in order to write them. Other processors give up their copies.
func PrefetchRoom[T any](s []T, after, n int) {
	if from := len(s) + after; from < cap(s) {
		prefetchToWrite(unsafe.Pointer(&s[:cap(s)][from]), uintptr(min(n, cap(s)-from))*unsafe.Sizeof(s[0]))
	}
}

// PrefetchEach asks for the first size bytes, at least one, that each pointer points to. Any may be nil.
func PrefetchEach[T any](pointers []*T, size uintptr) {
	prefetchEach(unsafe.Pointer(unsafe.SliceData(pointers)), len(pointers), size)
}

// PrefetchBehind asks for some cache lines, a bit for each, of what an interface's pointer points to. The interface may be nil.
func PrefetchBehind[I any](v *I, lines uint64) {
	if p := (*[2]unsafe.Pointer)(unsafe.Pointer(v))[1]; p != nil {
		prefetchLines(p, lines)
	}
}
