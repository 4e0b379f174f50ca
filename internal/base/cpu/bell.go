package cpu

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// Bell lets one goroutine sleep until others have work for it. The zero Bell is ready.
//
// A channel would wake two threads: one to run the goroutine, and one more to look for other work. A Bell's
// goroutine sleeps in the kernel on its own thread, so only that is woken. See journal/towards-the-roofline.md.
type Bell struct{ state atomic.Uint32 }

const (
	quiet = iota
	rung
	awaited
)

// The operations of futex(2), within one process.
const futexWait, futexWake, futexWaitBitset, futexWakeBitset = 128, 129, 137, 138

// Ring makes the present or the next Wait return.
func (b *Bell) Ring() {
	if b.state.Swap(rung) == awaited {
		_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&b.state)), futexWake, 1)
	}
}

// Wait returns after a Ring or the timeout, or sooner.
func (b *Bell) Wait(timeout time.Duration) {
	if timeout > 0 && b.state.CompareAndSwap(quiet, awaited) {
		ts := syscall.NsecToTimespec(int64(timeout))
		sleepOn(&b.state, futexWait, awaited, &ts, 0)
	}
	b.state.Swap(quiet) // a load too, so that the caller sees the work of any Ring that this erases
}

// sleepOn gives up the processor at once. After an ordinary system call Go's monitor would take it, and then poll every 20 µs.
//
//go:nosplit
//go:norace
func sleepOn(state *atomic.Uint32, operation uintptr, while uint32, ts *syscall.Timespec, bits uint32) {
	entersyscallblock()
	_, _, _ = syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(state)), operation, uintptr(while), uintptr(unsafe.Pointer(ts)), 0, uintptr(bits))
	exitsyscall()
}

// The runtime keeps these two for other packages: see go.dev/issue/67401.
//
//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
