package memory

import "unsafe"

//go:noescape
func prefetch(p unsafe.Pointer, size uintptr)

//go:noescape
func prefetchLines(p unsafe.Pointer, lines uint64)

//go:noescape
func prefetchEach(pointers unsafe.Pointer, count int, size uintptr)

//go:noescape
func prefetchToWrite(p unsafe.Pointer, size uintptr)
