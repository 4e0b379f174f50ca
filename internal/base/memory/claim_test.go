package memory

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAClaimOverUsedPagesIsNotMadeResident(t *testing.T) {
	claim(LargeHeap)
	runtime.GC()
	space := claim(LargeHeap)
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	if resident := usage.Maxrss >> 10; resident > 256 || len(space) < hugePageBytes {
		t.Errorf("a claim of %d MiB left %d MiB resident", len(space)>>20, resident)
	}
}
