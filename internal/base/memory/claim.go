package memory

import "golang.org/x/sys/unix"

// claimable returns how much address space the heap may claim in advance: mostHeapBytes,
// or less on a machine that would not grant four times as much. Go dies if a claim is refused.
func claimable() int {
	size := mostHeapBytes
	for ; size > hugePageBytes; size /= 2 {
		trial, err := unix.Mmap(-1, 0, 4*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err == nil {
			_ = unix.Munmap(trial) // it was just mapped
			break
		}
	}
	return size
}
