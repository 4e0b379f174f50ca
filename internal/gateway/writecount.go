package gateway

import (
	"sync/atomic"

	"baton/internal/protocol/frame"
)

// A kill takes effect as a system call returns, which is between a write to the interface and anything that could count it.
// So the writer raises the slate after each write, and has the kernel itself record the last one: see package tun.

// WriteCount is the count on the slate that a packet's write raises. The zero WriteCount counts nothing.
type WriteCount struct {
	taken *atomic.Uint64
	name  WriteMark // with no bytes
}

// WriteMark names a slot, and what its count comes to with one write. It is never zero. From its highest bits:
//
//	slot:22 life:18 bytes:24
//
// The life and the bytes are only their lowest bits. No write counts for 16 MiB, even with the headers of all the segments that it joins.
type WriteMark uint64

const (
	markBytesBits, markLifeBits = 24, 18
	markBytesMask               = 1<<markBytesBits - 1
)

func markName(n slot, life frame.Life) WriteMark {
	return (WriteMark(n)<<markLifeBits | WriteMark(life)%(1<<markLifeBits)) << markBytesBits
}

// Mark returns the mark of a write of so many bytes that is about to be made.
func (c WriteCount) Mark(bytes uint64) WriteMark {
	return c.name | WriteMark(c.taken.Load()+bytes)&markBytesMask
}

// Add follows a write that the interface took.
func (c WriteCount) Add(bytes uint64) { c.taken.Add(bytes) }

// countWrite raises a slot to a mark, unless it is there already or has since been used for another count.
func (s *slate) countWrite(mark WriteMark) {
	n := slot(mark >> (markBytesBits + markLifeBits))
	if n == 0 || n > s.slots() || markName(n, s.life(n)) != mark&^markBytesMask {
		return
	}
	s.taken(n).Add((uint64(mark) - s.taken(n).Load()) & markBytesMask)
}
