// This file is added to the standard library's package time by stepped.sh, which has Now add wallStep to the wall clock.
// So one process's clock can be set, as if it had a machine of its own. Its monotonic clock is left alone.

package time

import (
	"sync/atomic"
	"syscall"
	"unsafe"
)

// stepText is a mapping of the file that $WALL_STEP names, or nil. That holds a sign and seven digits of seconds.
var stepText *uint64

func init() {
	path, set := syscall.Getenv("WALL_STEP")
	if !set {
		return
	}
	file, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		panic("WALL_STEP: " + err.Error())
	}
	mapped, err := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic("WALL_STEP: " + err.Error())
	}
	stepText = (*uint64)(unsafe.Pointer(&mapped[0]))
}

func wallStep() (seconds int64) {
	if stepText == nil {
		return 0
	}
	word := atomic.LoadUint64(stepText)
	text := (*[8]byte)(unsafe.Pointer(&word))
	for _, digit := range text[1:] {
		seconds = 10*seconds + int64(digit-'0')
	}
	if text[0] == '-' {
		return -seconds
	}
	return seconds
}
