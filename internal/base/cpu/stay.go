package cpu

import (
	"sync/atomic"
	_ "unsafe" // for go:linkname
)

// locked is whether RunFirst has kept a goroutine of this process to its thread.
var locked atomic.Bool

// Stay lets a goroutine that never blocks in Go's scheduler stay on its thread. Call it every few milliseconds, after a wait.
//
// Go interrupts a goroutine that has not passed through the scheduler for 10 ms. That takes a signal, wakes two threads, and may move
// the goroutine away from its caches. Stay passes through the scheduler and wakes nobody, which runtime.Gosched does not offer.
// It does nothing after RunFirst, where each pass would hand the processor to another thread and back. See journal/towards-the-roofline.md.
func Stay() {
	if !locked.Load() {
		goyield()
	}
}

// The runtime keeps this function for other packages: see go.dev/issue/67401.
//
//go:linkname goyield runtime.goyield
func goyield()
