package cpu

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// Bells is a Bell for each of up to 16 goroutines, any of which one system call wakes. On a full machine the first that is woken
// takes the ringer's processor, so with a call for each they would begin one after the other. The zero Bells is ready.
type Bells struct{ state atomic.Uint32 } // a bit for each that has been rung, and mostBells higher, for each that is awaited

const mostBells = 16

// Ring makes the present or the next Wait return for so many bells, from the first on.
func (b *Bells) Ring(first, count int) {
	rung := uint32(1<<count-1) << first
	if awaited := b.state.Or(rung) >> mostBells & rung; awaited != 0 {
		_, _, _ = syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&b.state)), futexWakeBitset, mostBells, 0, 0, uintptr(awaited))
	}
}

// Wait returns once a bell has been rung.
func (b *Bells) Wait(bell int) {
	rung, awaited := uint32(1)<<bell, uint32(1)<<(bell+mostBells)
	for state := b.state.Load(); state&rung == 0; state = b.state.Load() {
		if b.state.CompareAndSwap(state, state|awaited) {
			sleepOn(&b.state, futexWaitBitset, state|awaited, nil, rung)
		}
	}
	b.state.And(^(rung | awaited))
}

// Linger stays awake until a bell is rung, for so long at most, and returns how long that was. Its Ring then needs no system call.
// Meanwhile any other thread or goroutine that wants the processor has it.
func (b *Bells) Linger(bell int, most time.Duration) (took time.Duration) {
	for began := time.Now(); took < most && b.state.Load()&(1<<bell) == 0; took = time.Since(began) {
		_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0)
		Stay()
	}
	return took
}
