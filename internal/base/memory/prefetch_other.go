//go:build !amd64

package memory

import "unsafe"

func prefetch(unsafe.Pointer, uintptr) {}

func prefetchLines(unsafe.Pointer, uint64) {}

func prefetchEach(unsafe.Pointer, int, uintptr) {}

func prefetchToWrite(unsafe.Pointer, uintptr) {}
