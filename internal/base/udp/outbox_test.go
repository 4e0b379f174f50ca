package udp

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/shm"
)

// sendNumbers is one life of a sender. Each turn numbers its datagrams, and then keeps the last number, as an edge keeps its books.
func sendNumbers(t *testing.T, dir string, to netip.AddrPort, turns int) {
	books, memory := openMemory(t, dir, "books"), openMemory(t, dir, "outbox")
	conn, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	number := native.Uint64(books.Bytes())
	o := NewOutbox(conn, memory, func(l Label, _ []byte) bool { return l[0] <= number }, func() {})
	courier := NewCourier(o, loopback(t))
	defer courier.Close()
	defer courier.Finish()
	for range turns {
		for i := range 300 {
			number++
			size := []int{8 + i%7, 1200}[i/290] // many messages, and a run whose path is tested
			o.SendLabelled(to, binary.BigEndian.AppendUint64(make([]byte, 0, size), number)[:size], Label{number})
		}
		native.PutUint64(books.Bytes(), number)
		courier.Take(number, nil)
		if rand.N(2) == 0 {
			courier.Finish()
		}
		courier.Wake()
	}
}

func openMemory(t *testing.T, dir, name string) *shm.File {
	f, err := shm.Open(filepath.Join(dir, name), 1<<20)
	if err != nil || len(f.Bytes()) == 0 && !f.Grow() {
		t.Fatalf("no memory: %v", err)
	}
	return f
}

func TestAnOutboxSendsWhatWasCountedOnceThoughItsProcessIsKilled(t *testing.T) {
	const turnsInALife = 2
	if dir := os.Getenv("OUTBOX_DIR"); dir != "" {
		sendNumbers(t, dir, netip.MustParseAddrPort(os.Getenv("OUTBOX_TO")), turnsInALife)
		return
	}
	receiver, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	if short := receiver.CheckBuffer(); short != nil {
		t.Skip(short)
	}
	t.Setenv("TMPDIR", "/dev/shm")
	dir, copies := t.TempDir(), map[uint64]int{}
	read := func(until mono.Time) (some bool) {
		for _, d := range receiver.Read(0, until) {
			copies[binary.BigEndian.Uint64(d.Data)]++
			some = true
		}
		return some
	}
	for range 60 {
		life := exec.Command(os.Args[0], "-test.run", t.Name())
		life.Env = append(os.Environ(), "OUTBOX_DIR="+dir, "OUTBOX_TO="+receiver.local.String())
		life.Stdout, life.Stderr = os.Stdout, os.Stderr
		if err := life.Start(); err != nil {
			t.Fatal(err)
		}
		read(mono.Now().Add(10 * time.Second))
		time.Sleep(rand.N(300 * time.Microsecond))
		_ = life.Process.Kill() // it may have ended by itself
		_ = life.Wait()
		for read(0) {
		}
	}
	sendNumbers(t, dir, receiver.local, 0)
	for read(mono.Now().Add(100 * time.Millisecond)) {
	}
	books, err := os.ReadFile(filepath.Join(dir, "books"))
	if err != nil || len(copies) == 0 || uint64(len(copies)) != native.Uint64(books) {
		t.Fatalf("%d datagrams came, and %d were counted: %v", len(copies), native.Uint64(books), err)
	}
	for number, n := range copies {
		if n != 1 {
			t.Fatalf("datagram %d came %d times", number, n)
		}
	}
}
