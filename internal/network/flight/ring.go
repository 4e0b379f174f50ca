package flight

import (
	"encoding/binary"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

const (
	// slots is how many events a ring keeps.
	slots       = 8192
	kindBytes   = 8
	reasonBytes = 40
	ringBytes   = int(unsafe.Sizeof(memory{}))
)

// memory is the layout of a ring. A change of it needs a new fileSuffix.
type memory struct {
	written atomic.Uint64 // events, ever
	alive   atomic.Int64
	owner   [4096 - 16]byte // the path of the federation file, padded with zeros
	slots   [slots]slot
}

// slot holds one event under a sequence lock: its seal is zero while it is written, and then the event's number plus one.
// So neither a reader in another process, nor one that comes after a kill, takes half of an event for a whole one.
type slot struct {
	seal                            atomic.Uint64
	at, lasted, nodes, value, count atomic.Uint64
	kind                            [kindBytes / 8]atomic.Uint64
	reason                          [reasonBytes / 8]atomic.Uint64
}

// ring has one writer at a time, and any number of readers.
type ring struct{ *memory }

func ringIn(b []byte) ring { return ring{(*memory)(unsafe.Pointer(unsafe.SliceData(b[:ringBytes])))} }

func (r ring) aliveAt() mono.Time { return mono.Time(r.alive.Load()) }

func (r ring) setAlive(now mono.Time) { r.alive.Store(int64(now)) }

func (r ring) holds(number uint64) bool { return r.slots[number%slots].seal.Load() == number+1 }

func (r ring) setCount(number, count uint64) { r.slots[number%slots].count.Store(count) }

// add writes an event over the oldest, and returns its number.
func (r ring) add(e *Event) uint64 {
	number := r.written.Load()
	s := &r.slots[number%slots]
	s.seal.Store(0)
	s.at.Store(uint64(e.At))
	s.lasted.Store(uint64(e.Lasted))
	s.nodes.Store(uint64(e.Peer)<<32 | uint64(e.Other))
	s.value.Store(e.Value)
	s.count.Store(e.Count)
	storeText(s.kind[:], string(e.Kind))
	storeText(s.reason[:], e.Reason)
	s.seal.Store(number + 1)
	r.written.Store(number + 1)
	return number
}

func (r ring) read(from uint64) Recording {
	out := Recording{Next: r.written.Load(), AliveAt: r.aliveAt()}
	from = min(from, out.Next)
	for number := max(from, out.Next-min(out.Next, slots)); number < out.Next; number++ {
		s := &r.slots[number%slots]
		nodes := s.nodes.Load()
		e := Event{
			At: mono.Time(s.at.Load()), Lasted: time.Duration(s.lasted.Load()), Kind: Kind(loadText(s.kind[:])), Reason: loadText(s.reason[:]),
			Peer: session.NodeID(nodes >> 32), Other: session.NodeID(nodes), Value: s.value.Load(), Count: s.count.Load(),
		}
		if r.holds(number) { // it was sealed before Next was read, so it has not changed meanwhile
			out.Events = append(out.Events, e)
		}
	}
	out.Overwritten = out.Next - from - uint64(len(out.Events))
	return out
}

func storeText(words []atomic.Uint64, text string) {
	var padded [reasonBytes]byte
	copy(padded[:], text)
	for i := range words {
		words[i].Store(binary.LittleEndian.Uint64(padded[8*i:]))
	}
}

func loadText(words []atomic.Uint64) string {
	padded := make([]byte, 0, reasonBytes)
	for i := range words {
		padded = binary.LittleEndian.AppendUint64(padded, words[i].Load())
	}
	return unpadded(padded)
}

func unpadded(b []byte) string { return strings.TrimRight(string(b), "\x00") }
