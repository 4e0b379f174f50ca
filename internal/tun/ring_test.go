package tun

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"baton/internal/gateway"
)

// Bug 954.
func TestTheKernelRecordsTheLastWriteThatWasTaken(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, RingBytes(2), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	d := &Device{Lanes: []*lane{{}, {}}}
	if err := d.RecordWritesIn(memory); err != nil {
		t.Skip(err)
	}
	from, to, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	r, packet := d.Lanes[1].ring, d.Lanes[1].room[:100]
	require := func(when string, want ...gateway.WriteMark) {
		t.Helper()
		if got := LastWrites(memory); !slices.Equal(got, want) {
			t.Errorf("%s, the last writes are %v, want %v", when, got, want)
		}
	}
	require("at first")
	for mark := gateway.WriteMark(1); mark <= 3; mark++ {
		taken := r.write(int(to.Fd()), packet, mark)
		if !taken {
			t.Fatal("a write is refused")
		}
		require("after a write", mark)
		r.forgetWrite()
		require("once it is counted")
	}
	if n, err := from.Read(make([]byte, 1000)); n != 3*len(packet) || from.Close() != nil {
		t.Fatalf("%d bytes came: %v", n, err)
	}
	if r.write(int(to.Fd()), packet, 4) {
		t.Error("a pipe with no reader takes a write")
	}
	require("after a refusal")
}
