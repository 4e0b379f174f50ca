package memory

import (
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// claim takes address space from the heap and touches next to none of it. A make would
// clear it all, and so make it resident, whenever it began in pages used before.
// A Builder's room is never cleared.
func claim(most int) []byte {
	var room strings.Builder
	room.Grow(claimable(most))
	room.WriteByte(0) // an empty string need not point anywhere
	return unsafe.Slice(unsafe.StringData(room.String()), room.Cap())
}

// claimable returns how much address space the heap may claim in advance: size,
// or less on a machine that would not grant four times as much. Go dies if a claim is refused.
func claimable(size int) int {
	for ; size > hugePageBytes; size /= 2 {
		trial, err := unix.Mmap(-1, 0, 4*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err == nil {
			_ = unix.Munmap(trial) // it was just mapped
			break
		}
	}
	return size
}
